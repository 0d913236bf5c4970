"""Python imports this module at startup when its directory is on PYTHONPATH."""

from tests.faults.injection.hooks import install_hooks

install_hooks()
