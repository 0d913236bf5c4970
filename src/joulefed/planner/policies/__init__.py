"""Selection policies, one per file."""
