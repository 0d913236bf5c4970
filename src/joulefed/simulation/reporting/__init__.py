"""Measures, bounds and reports of a simulated run."""
