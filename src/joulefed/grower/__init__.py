"""A farm's own tasks: enrolling its sensors, and applying the model to its files."""
