"""What the checkpoints of ended rounds tell an operator. It runs on the operator's machine."""
