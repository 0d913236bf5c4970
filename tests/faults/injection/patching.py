"""Replacement of the product's methods and constants inside its own processes."""

import functools
from collections.abc import Callable


def replace_attribute(owner: object, name: str, value: object) -> None:
    """Set the attribute `name` of `owner`, or raise AttributeError if it does not exist."""
    getattr(owner, name)
    setattr(owner, name, value)


def wrap_method(owner: type) -> Callable[[Callable], None]:
    """Replace the method of `owner` that has the decorated function's name, which must exist.

    The function receives the original method before the call's own arguments.
    """

    def install_wrapper(wrapper: Callable) -> None:
        original = getattr(owner, wrapper.__name__)

        @functools.wraps(original)
        def call_wrapper(*arguments, **options):
            return wrapper(original, *arguments, **options)

        setattr(owner, wrapper.__name__, call_wrapper)

    return install_wrapper
