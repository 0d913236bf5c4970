"""The loops of a worker process: standby, owner and leader."""
