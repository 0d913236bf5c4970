"""What the `incremental` policy predicts during a round."""
