"""Child processes that run a user's trainer, so that its faults cannot stop their parent."""
