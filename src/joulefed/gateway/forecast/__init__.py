"""The risk of each plot."""
