"""Replicated coordinator for energy-budgeted federated learning on sensor fleets."""

__version__ = "0.5.0"
