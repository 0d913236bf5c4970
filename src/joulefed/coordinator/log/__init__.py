"""A partition's log: its stored formats, its writer and its replay."""
