"""Trainers, their data formats and federated averaging. Nothing here does I/O."""
