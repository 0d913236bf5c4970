"""What the owner of a partition learns and predicts. No promise depends on it, so it may be lost or old."""
