# Log lines corrupt the output of `--json`

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a warning preceded the JSON object. We reproduced the same with a trainer that prints at import.
- **Cause:** structlog writes to standard output by default, and a trainer is also imported in the command's own process.
- **Fix:** `--json` and `--csv` keep a duplicate of descriptor 1 for the result, and point descriptor 1 at standard error. That covers C libraries and child processes too.
- **What failed first:** we rejected configuring structlog in every command: it does not cover trainers, and short commands avoid its import.
- **Cost:** with these options, a file written to `/dev/stdout` goes to standard error.
- **Test:** `tests/cli/test_output.py::test_log_line_enters_neither_json_nor_csv`, `tests/cli/test_output.py::test_trainer_prints_to_standard_error`
