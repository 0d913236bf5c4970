"""Metadata stores, the local blob store and blob replication."""
