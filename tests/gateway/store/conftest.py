from tests.deployment.sensors.conftest import run_command as run_command
