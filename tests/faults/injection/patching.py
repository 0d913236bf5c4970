"""Replacement of the product's methods inside its own processes."""

import functools
from collections.abc import Callable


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
