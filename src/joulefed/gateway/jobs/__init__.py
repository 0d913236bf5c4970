"""The sensors' jobs on one gateway."""
