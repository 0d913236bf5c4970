"""The check that a restarted replica passes before it votes."""
