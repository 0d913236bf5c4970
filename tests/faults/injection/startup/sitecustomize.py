"""Python imports this module at startup when its directory is on PYTHONPATH."""

import tests.support.startup.sitecustomize  # noqa: F401 (this module hides it)
from tests.faults.injection.hooks import install_hooks

install_hooks()
