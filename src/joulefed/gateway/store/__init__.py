"""A gateway's files."""
