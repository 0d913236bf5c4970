"""The farm gateway: serves sensors over CoAP, runs offloaded jobs, and relays to the coordinator."""
