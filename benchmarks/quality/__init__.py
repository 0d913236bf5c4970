"""Farms whose plots differ, for the benchmarks of privacy and model quality."""
