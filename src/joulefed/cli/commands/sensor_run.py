"""`joulefed sensor run`."""

from joulefed.cli.daemon import run_until_signal
from joulefed.cli.output import ConfigOption
from joulefed.config import load_config
from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.runtime.logs import configure_logging
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.device import Sensor
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.transport import SensorTransport


def run_command(config_path: ConfigOption) -> None:
    """Run the reference sensor on a CSV file of readings."""
    config = load_config(config_path, FileSensorConfig)
    configure_logging(sensor_id=config.sensor_id)
    run_until_signal(_run_sensor(config))


async def _run_sensor(config: FileSensorConfig) -> None:
    trainer = load_isolated_trainer(config.model)
    hardware = FileHardware(config, trainer)
    async with SensorTransport() as transport:
        await Sensor(config, hardware, transport, trainer).run()
