"""The replicated facts of a partition: all that the budget promise rests on, and no heuristic."""
