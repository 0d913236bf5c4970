from tests.deployment.sensors.conftest import run_command as run_command
from tests.support.browser import page  # noqa: F401
