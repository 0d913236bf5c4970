"""Certificates, configuration bundles, backups and preflight checks."""
