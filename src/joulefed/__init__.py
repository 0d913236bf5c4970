"""Replicated coordinator for energy-budgeted federated learning on sensor fleets."""
