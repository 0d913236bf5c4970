"""A gateway's logic for a round, without I/O. Start with `core.py`."""
