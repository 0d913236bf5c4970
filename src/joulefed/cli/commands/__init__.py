"""One module per command. `model_export.run_command` implements `joulefed model export`."""
