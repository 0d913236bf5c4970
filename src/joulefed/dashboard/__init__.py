"""The operator's live view of a cluster, served on localhost."""
