"""Replay of the stored log against the promises."""
