"""The state machines of a partition and of a round. No I/O."""
