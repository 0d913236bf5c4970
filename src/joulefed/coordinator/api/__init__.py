"""A worker's TLS server."""
