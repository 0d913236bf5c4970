"""The order in which people expect ids."""

import re


def compute_natural_key(name: str) -> list[str | int]:
    """Return a sort key that puts "s2" before "s10"."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split("([0-9]+)", name))]
