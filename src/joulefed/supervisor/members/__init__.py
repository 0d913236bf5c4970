"""Adding and removing replicas while rounds go on."""
