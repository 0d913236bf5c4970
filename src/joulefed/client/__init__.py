"""Clients of the coordinator: one for gateways and one for operators."""
