"""Pure planning over column arrays: no I/O and no clock."""
