"""A farm of real gateway daemons and reference sensors that takes part in a schedule's rounds."""
