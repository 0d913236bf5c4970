"""Installing a gateway's bundle as a systemd service."""

import os
import pwd
import shutil
import subprocess
from pathlib import Path

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from msgspec.structs import asdict, replace

from joulefed.config import TlsFiles, convert_fields, encode_config, load_config
from joulefed.csv_files.energy import update_storage
from joulefed.deployment.sensors.scouting_files import describe_withheld_results
from joulefed.deployment.service_files import write_systemd_unit
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.gateway.certificate import find_certificate_fault
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.isolation.loading import load_trainer
from joulefed.learning.blocks import BLOCK_DTYPE, VALUE_DTYPE, count_slice_blocks
from joulefed.learning.trainer import Trainer
from joulefed.membership_cache import CACHE_FILE_NAME, MembershipCache
from joulefed.protocol.identity import Role
from joulefed.protocol.sensor_energy import EnergyStorage
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file
from joulefed.runtime.state_files import read_state_file
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.tls import create_client_context

# As in templates/daemon.service.
USER_NAME = "joulefed"
EXECUTABLE = Path("/opt/joulefed/bin/joulefed")
UNIT_NAME = "joulefed-gateway.service"
CONFIG_FILE_NAME = "gateway.toml"
SETTINGS_FILE_NAME = "bundle-sensors.json"  # Tells a change in a bundle from a change on the gateway.


class _SensorSettings(msgspec.Struct):
    energy: EnergyStorage = EnergyStorage()
    is_mqtt: bool = False


def check_machine() -> None:
    """Raise InputError unless this process can install a service that would start."""
    if os.geteuid() != 0:
        raise InputError("installing a service needs root: repeat the command with sudo")
    if shutil.which("systemctl") is None:
        raise InputError("this machine has no systemd: start `joulefed gateway run` in another way")
    if not EXECUTABLE.exists() or all(user.pw_name != USER_NAME for user in pwd.getpwall()):
        raise InputError(
            f"the service needs {EXECUTABLE} and the user {USER_NAME}: see docs/how-to/deploy.md"
        )


def install_bundle(bundle_directory: Path, root: Path, replace_sensors: bool, notes: list[str]) -> Path:
    """Copy the bundle and its unit below `root`, and return the installed directory."""
    bundle_directory, directory = bundle_directory.resolve(), root.absolute() / "var/lib/joulefed/gateway"
    bundle = load_config(bundle_directory / CONFIG_FILE_NAME, GatewayConfig)
    create_client_context(bundle.tls)  # Refuses a missing file, and a key of another certificate.
    if fault := find_certificate_fault(bundle.tls):
        notes.append(f"the bundle's {fault.error}: {fault.fix}")
    # This also creates the file, which an import under sudo would otherwise own.
    with FarmStore(bundle.data_directory) as store:
        sensors = store.list_sensors()
    if is_installed := directory.exists():
        _update_installation(bundle, sensors, directory / CONFIG_FILE_NAME, replace_sensors, notes)
        if (bundle_directory / CONFIG_FILE_NAME).read_bytes() != (directory / CONFIG_FILE_NAME).read_bytes():
            notes.append(
                f"kept the settings in {directory / CONFIG_FILE_NAME}, which differ from the bundle's"
            )
    elif directory.resolve().is_relative_to(bundle_directory):
        raise InputError(f"{directory} would be inside the bundle {bundle_directory}")
    else:
        _copy_directory(bundle_directory, directory)
    if replace_sensors or not is_installed:
        settings = {sensor.sensor_id: _SensorSettings(sensor.energy, sensor.is_mqtt) for sensor in sensors}
        write_output_file(directory / SETTINGS_FILE_NAME, msgspec.json.encode(settings), True)
    (unit_directory := root / "etc/systemd/system").mkdir(parents=True, exist_ok=True)
    write_systemd_unit(unit_directory, Role.GATEWAY)
    return directory


def start_service(directory: Path) -> None:
    for command in (
        ("chown", "-R", f"{USER_NAME}:", str(directory)),
        ("systemctl", "enable", UNIT_NAME),  # Also reloads the unit.
        ("systemctl", "restart", UNIT_NAME),
    ):
        if (result := subprocess.run(command, capture_output=True, text=True)).returncode:
            raise JoulefedError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")


def _copy_directory(source: Path, target: Path) -> None:
    """Copy privately and durably. After an interruption, `target` is absent or complete."""
    temporary = target.with_suffix(".partial")
    shutil.rmtree(temporary, ignore_errors=True)
    shutil.copytree(source, temporary)
    for path in (temporary, *temporary.rglob("*")):
        path.chmod(0o700 if path.is_dir() else 0o600)  # A USB drive may have no modes.
        sync_path(path)
    temporary.rename(target)
    sync_path(target.parent)


def _update_installation(
    bundle: GatewayConfig,
    sensors: list[SensorRecord],
    config_path: Path,
    replace_sensors: bool,
    notes: list[str],
) -> None:
    """Take the bundle's credentials, model and member list. The farm's data and settings exist only here."""
    installed = load_config(config_path, GatewayConfig)
    if (installed.farm_id, installed.gateway_id) != (bundle.farm_id, bundle.gateway_id):
        raise InputError(
            f"{config_path.parent} holds gateway {installed.gateway_id!r} of farm {installed.farm_id!r}: "
            "stop its service and move that directory away first"
        )
    keeps_credentials = _has_newer_credentials(installed.tls, bundle.tls)
    joins_cluster = not keeps_credentials or _has_same_authority(installed.tls, bundle.tls)
    with FarmStore(installed.data_directory) as target:
        if replace_sensors:
            merged = _merge_settings(sensors, target, config_path.with_name(SETTINGS_FILE_NAME), notes)
            _replace_sensors(bundle, merged, target)
            notes += describe_withheld_results(installed, target)
        elif sensors and sensors != target.list_sensors():
            notes.append("kept the enrolled sensors: --replace-sensors takes the bundle's, which differ")
        if joins_cluster and installed.model.list_differences(bundle.model):
            _replace_model(installed, bundle, config_path, target, replace_sensors, notes)
    if keeps_credentials:
        notes.append(f"kept {installed.tls.certificate}, which is newer than the bundle's")
    else:
        if not _has_same_authority(installed.tls, bundle.tls):
            (installed.tls.certificate.parent / CACHE_FILE_NAME).unlink(missing_ok=True)
        for name in ("authority", "key", "certificate"):
            write_output_file(getattr(installed.tls, name), getattr(bundle.tls, name).read_bytes(), True)
        MembershipCache(installed).replace_seeds(MembershipCache(bundle).membership)
    if _has_same_authority(installed.tls, bundle.tls):
        MembershipCache(installed).adopt_membership(MembershipCache(bundle).membership)


def _replace_model(
    installed: GatewayConfig,
    bundle: GatewayConfig,
    config_path: Path,
    store: FarmStore,
    has_new_slices: bool,
    notes: list[str],
) -> None:
    """Write the bundle's `[model]`, last, so that a repeated installation completes an interrupted one."""
    with translate_errors(InputError, f"{config_path} does not suit the bundle's model"):
        config = convert_fields(asdict(installed) | {"model": bundle.model}, GatewayConfig)
    if not has_new_slices and (sensors := store.list_sensors()):
        trainer = load_trainer(bundle.model)
        store.add_sensors(_choose_slice(sensor, trainer, installed, bundle) for sensor in sensors)
    former_path = config_path.with_suffix(".former.toml")
    write_output_file(former_path, config_path.read_bytes(), True)
    write_output_file(config_path, encode_config(config, config_path), True)
    notes.append(
        f"took the bundle's [model], and kept the earlier settings as {former_path}. Repeat `joulefed sensor "
        "import`: a sensor that checks in by itself sits out until its file or firmware has that model"
    )


def _choose_slice(
    sensor: SensorRecord, trainer: Trainer, installed: GatewayConfig, bundle: GatewayConfig
) -> SensorRecord:
    """The gateway stores no other attributes, such as `variety`. The next import of sensors adds those."""
    attributes = {"sensor_id": sensor.sensor_id, "plot_id": sensor.plot_id, "farm_id": bundle.farm_id}
    slice_bytes = (
        len(sensor.blocks) // BLOCK_DTYPE.itemsize * installed.model.block_size * VALUE_DTYPE.itemsize
    )
    blocks = trainer.choose_blocks(attributes, count_slice_blocks(bundle.model.layout, slice_bytes))
    return replace(sensor, blocks=np.asarray(blocks).astype(BLOCK_DTYPE).tobytes())


def _has_same_authority(installed: TlsFiles, bundle: TlsFiles) -> bool:
    return installed.authority.exists() and installed.authority.read_bytes() == bundle.authority.read_bytes()


def _has_newer_credentials(installed: TlsFiles, bundle: TlsFiles) -> bool:
    try:
        create_client_context(installed)
        certificate, root = (
            load_certificates(installed.certificate)[0],
            load_certificates(installed.authority)[-1],
        )
        certificate.verify_directly_issued_by(root)
    except (InputError, InvalidSignature, ValueError):  # Damage, or an interrupted installation.
        return False
    offered, offered_root = load_certificates(bundle.certificate)[0], load_certificates(bundle.authority)[-1]
    if root == offered_root and certificate.not_valid_before_utc != offered.not_valid_before_utc:
        return certificate.not_valid_before_utc > offered.not_valid_before_utc  # The order of its keys.
    return (
        certificate.not_valid_after_utc > offered.not_valid_after_utc
        and root.not_valid_after_utc >= offered_root.not_valid_after_utc
    )


def _merge_settings(
    sensors: list[SensorRecord], target: FarmStore, settings_path: Path, notes: list[str]
) -> list[SensorRecord]:
    """Return `sensors` with the installed value of each setting that the bundle has not changed."""
    earlier_settings = read_state_file(settings_path, dict[str, _SensorSettings]) or {}
    installed_sensors = {sensor.sensor_id: sensor for sensor in target.list_sensors()}
    merged = []
    for sensor in sensors:
        installed = installed_sensors.get(sensor.sensor_id, sensor)
        earlier = earlier_settings.get(sensor.sensor_id, _SensorSettings())
        changes = dict(asdict(sensor.energy).items() - asdict(earlier.energy).items())
        with translate_errors(
            msgspec.ValidationError, f"the bundle's and the gateway's sensor {sensor.sensor_id!r} conflict"
        ):
            energy = update_storage(installed.energy, changes)
        is_mqtt = installed.is_mqtt if sensor.is_mqtt == earlier.is_mqtt else sensor.is_mqtt
        merged.append(replace(sensor, energy=energy, is_mqtt=is_mqtt))
    if kept_ids := [sensor.sensor_id for sensor in set(merged) - set(sensors)]:
        notes.append(
            f"kept the energy or MQTT settings of {len(kept_ids)} sensor(s), such as {min(kept_ids)!r}, "
            "which the bundle lacks: change them with `joulefed sensor import` on the gateway"
        )
    return merged


def _replace_sensors(bundle: GatewayConfig, sensors: list[SensorRecord], target: FarmStore) -> None:
    """Refuse a bundle that would bring back a retired key, or those of a replaced gateway."""
    if not sensors:
        raise InputError("the bundle has no sensors: run `joulefed sensor import` for it first")
    installed_sensors, retired_keys = target.list_sensors(), target.read_retired_keys()
    generation = max((sensor.key_generation for sensor in installed_sensors), default=0)
    if (bundle_generation := min(sensor.key_generation for sensor in sensors)) < generation:
        raise InputError(
            f"the bundle's key_generation={bundle_generation} is below the gateway's {generation}: "
            f"run `joulefed sensor import --key-generation {generation}` for the bundle first"
        )
    if retired_ids := [sensor.sensor_id for sensor in sensors if sensor.key_digest in retired_keys]:
        raise InputError(
            f"the bundle has the keys of {len(retired_ids)} retired sensor(s), such as {retired_ids[0]!r}: "
            "repeat `joulefed sensor retire` or `sensor replace` for the bundle first"
        )
    with FarmStore(bundle.data_directory) as source:
        retired_keys, periods = source.read_retired_keys(), source.read_label_periods()
    target.remove_sensors(
        sensor.sensor_id for sensor in installed_sensors if sensor.key_digest in retired_keys
    )
    omitted_ids = {sensor.sensor_id for sensor in installed_sensors} - {
        sensor.sensor_id for sensor in sensors
    }
    target.remove_sensors(omitted_ids, retire_keys=False)
    target.add_sensors(sensors, periods)
