"""The choice of jobs: price each option, rank them (greedy), and admit them against the queues (repair)."""
