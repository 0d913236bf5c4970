"""Scenarios, and the physical world that they describe."""
