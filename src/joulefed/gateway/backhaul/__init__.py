"""A gateway's requests to the coordinator."""
