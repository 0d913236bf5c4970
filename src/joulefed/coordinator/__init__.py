"""The partition worker: state machines, group commit, the round leader and the HTTP API."""
