"""Provisioning of sensors."""
