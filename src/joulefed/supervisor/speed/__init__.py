"""Finding that this replica is far slower than the others, so that they take over its work."""
