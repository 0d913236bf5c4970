"""Issuing and withdrawing sensors' keys and slices on one gateway.

A sensor's file is written before the gateway's record, so an interrupted operation can be repeated.
"""

import hashlib
import secrets
from collections.abc import Collection, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.csv_files.energy import GAUGE_COLUMNS, StorageChanges, update_storage
from joulefed.csv_files.ids import resolve_spellings
from joulefed.csv_files.readings import has_other_farms
from joulefed.csv_files.spreadsheet import MAX_ID_LENGTH
from joulefed.deployment.sensors.scouting_files import describe_withheld_results
from joulefed.deployment.sensors.sensor_files import SensorFiles
from joulefed.deployment.sensors.sensor_rows import SensorRow
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import GatewayConfig, format_coap_uri
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord, index_plot_ids
from joulefed.isolation.loading import has_built_in_slices, load_trainer
from joulefed.learning.blocks import BLOCK_DTYPE, VALUE_DTYPE, count_slice_blocks, parse_blocks
from joulefed.learning.trainer import Trainer
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM
from joulefed.protocol.sensor_energy import EnergyStorage
from joulefed.protocol.sensor_keys import SECRET_BYTES, Algorithm, derive_master_secret
from joulefed.sensor.config import FileSensorConfig, GatewayAddress


class Enrollment:
    """One operation on the sensors of `gateway`, whose database is `store`."""

    def __init__(
        self,
        gateway: GatewayConfig,
        store: FarmStore,
        sensor_directory: Path,
        revoked_gateway_ids: Collection[str] = (),
    ) -> None:
        self.files = SensorFiles(sensor_directory, gateway.farm_id)
        self.notes: list[str] = []
        self._gateway = gateway
        self._revoked_gateway_ids = revoked_gateway_ids
        self._store = store
        store.remove_plot_blocks(gateway.model)
        self._records = {record.sensor_id: record for record in store.list_sensors()}
        self.known_ids = {*self._records, *self.files.list_ids()}  # Also those of the farm's other gateways.
        self.plot_ids = {record.plot_id for record in self._records.values()}

    @cached_property
    def _has_built_in_slices(self) -> bool:
        return has_built_in_slices(self._gateway.model)

    def resolve_ids(self, sensor_ids: Sequence[str]) -> list[str]:
        """Return `sensor_ids`, each in its enrolled spelling if it has one."""
        spellings = resolve_spellings(sensor_ids, self.known_ids)
        return [spellings[sensor_id] for sensor_id in sensor_ids]

    def import_sensors(
        self,
        rows: Sequence[SensorRow],
        uri: str | None,
        key_generation: int | None,
        readings_file: Path | None,
        is_mqtt: bool | None = None,
    ) -> int:
        """Enroll or update `rows`, and return how many are new to the gateway. Secrets are never replaced."""
        generation = max((record.key_generation for record in self._records.values()), default=0)
        if key_generation is None:
            key_generation = generation
        elif key_generation < generation:
            raise InputError(f"key_generation={key_generation} is below the gateway's {generation}")
        trainer, periods = load_trainer(self._gateway.model), self.files.read_label_periods()
        retired_ids = [record.sensor_id for record in self._records.values() if self._is_retired(record)]
        for sensor_id in retired_ids:
            del self._records[sensor_id]
        former_configs = [self._build_config(row, uri, readings_file) for row in rows]
        configs = [
            self._assign_slice(config, row, trainer) for config, row in zip(former_configs, rows, strict=True)
        ]
        records = {
            row.sensor_id: self._build_record(
                config, key_generation, self._merge_storage(config, row.storage), is_mqtt
            )
            for config, row in zip(configs, rows, strict=True)
        }
        for (
            sensor_id,
            record,
        ) in self._records.items():  # The former gateway knows the lower generation's keys.
            if sensor_id not in records and record.key_generation < key_generation:
                config = self._find_config(sensor_id)
                assert config is not None
                secret = self._derive_secret(config, key_generation)
                records[sensor_id] = replace(record, master_secret=secret, key_generation=key_generation)
        if retired_ids:
            self._store.remove_sensors(retired_ids)
            self.notes.append(
                f"removed the keys of {len(retired_ids)} retired sensor(s), such as {retired_ids[0]!r}"
            )
        if moved_ids := [
            key for key, record in records.items() if self._records.get(key, record).plot_id != record.plot_id
        ]:
            self.notes.append(
                f"{len(moved_ids)} sensor(s), such as {moved_ids[0]!r}, now have another plot_id, also for "
                "their earlier readings: if a device has moved, retire it on its former plot instead"
            )
        former_plot_ids = {
            records[item.sensor_id].period_key: item.plot_id for item in former_configs if item.plot_id
        }
        if not former_plot_ids.items() <= index_plot_ids(records.values()).items():
            periods.record_former_plots(index_plot_ids(self._records.values()) | former_plot_ids)
            self.files.store_label_periods(periods)  # Before the sensors' files lose their former plot ids.
        self.files.store_configs(configs)
        self._store.add_sensors(records.values(), periods)
        self.files.store_label_periods(self._store.read_label_periods())
        if moved_ids or records.keys() - self._records.keys():
            self.notes += describe_withheld_results(self._gateway, self._store)
        return sum(row.sensor_id not in self._records for row in rows)

    def replace_sensor(self, old_id: str, new_id: str, now_s: float) -> list[str]:
        """Give `new_id` a new secret and the plot and slice of `old_id`, then call `retire_sensors`."""
        record = self._get_record(old_id)
        if not (0 < len(new_id) <= MAX_ID_LENGTH and new_id.isprintable()):
            raise InputError(f"new_id={new_id!r} does not have 1 to {MAX_ID_LENGTH} printable characters")
        enrolled = self._records.get(new_id, record)
        if new_id == old_id or (enrolled.plot_id, enrolled.blocks) != (record.plot_id, record.blocks):
            raise InputError(f"sensor {new_id!r} is already enrolled on plot {enrolled.plot_id!r}")
        if self._has_successor(record):  # This raises. `record` has the former device's plot.
            return self.retire_sensors([old_id])
        old_config = self.files.find_config(old_id, include_retired=True)
        if (
            old_config
            and old_config.plot_id not in (None, record.plot_id)
            and record.master_secret != self._derive_secret(old_config, record.key_generation)
        ):
            raise InputError(
                f"this gateway has a former device with the id {old_id!r}, on plot {record.plot_id!r}: "
                f"run `sensor retire` for it, and `sensor import` for {new_id!r}"
            )
        storage = record.energy
        if new_id in self._records:  # As after an interrupted replacement.
            storage = enrolled.energy
            old_settings, new_settings = (
                (replace(item.energy, installed_unix_s=now_s), item.is_mqtt) for item in (record, enrolled)
            )
            if old_settings != new_settings:
                raise InputError(
                    f"sensor {new_id!r} is already enrolled with other energy settings or another protocol: "
                    f"only retire {old_id!r}"
                )
        elif storage.installed_unix_s is not None:
            storage = replace(storage, installed_unix_s=now_s)
        config = self._find_config(new_id)  # It exists if another gateway of the farm came first.
        if config is None:
            if old_config is None:
                raise InputError(f"{self.files.get_path(old_id)} does not exist: check --sensor-directory")
            config = replace(old_config, algorithm=Algorithm.CCM, **self._create_identity(new_id))
            if config.readings_file == self._get_default_readings_file(old_id):
                config = replace(config, readings_file=self._get_default_readings_file(new_id))
        config = replace(config, plot_id=record.plot_id, blocks=record.blocks)
        periods = self.files.read_label_periods()
        self.files.store_config(config)
        new_record = self._build_record(config, record.key_generation, storage, record.is_mqtt)
        self._store.add_sensors([new_record], periods)
        self.files.store_label_periods(self._store.read_label_periods())
        return self.retire_sensors([old_id])

    def retire_sensors(self, sensor_ids: Sequence[str]) -> list[str]:
        """Remove the keys of `sensor_ids`, and return the other gateways on which they were enrolled."""
        gateway_ids: set[str] = set()
        for sensor_id in sensor_ids:
            self._get_record(sensor_id)
            if config := self.files.find_config(sensor_id, include_retired=True):
                gateway_ids.update(address.gateway_id for address in config.gateways)
        reused_ids = [sensor_id for sensor_id in sensor_ids if self._has_successor(self._records[sensor_id])]
        for sensor_id in sensor_ids:
            if sensor_id not in reused_ids:
                self.files.retire_config(sensor_id)
        self._store.remove_sensors(sensor_ids)
        if reused_ids:  # The command may mean the former device or the present one.
            raise InputError(
                f"this gateway's keys are removed, but a newer secret of {', '.join(map(repr, reused_ids))} "
                f"stays valid in {self.files.directory}. If that device is lost or stolen, retire it on a "
                "gateway that has it, before you import sensors on this one. Otherwise run `sensor import`. "
                "Any other sensor of this command must still be retired on the other gateways"
            )
        return sorted(gateway_ids - {self._gateway.gateway_id})

    def _get_record(self, sensor_id: str) -> SensorRecord:
        if sensor_id not in self._records:
            raise InputError(f"sensor {sensor_id!r} is not enrolled on gateway {self._gateway.gateway_id!r}")
        return self._records[sensor_id]

    def _is_retired(self, record: SensorRecord) -> bool:
        """Return True if the secret of `record` was retired on another gateway or copy of this one."""
        config = self.files.find_retired_config(record.sensor_id)
        return config is not None and record.master_secret == self._derive_secret(
            config, record.key_generation
        )

    def _has_successor(self, record: SensorRecord) -> bool:
        """Return True if the secret of `record` is retired, and its id has got another one since."""
        if (config := self.files.find_config(record.sensor_id)) is None:
            return False
        is_new = record.master_secret != self._derive_secret(config, record.key_generation)
        return is_new and self._is_retired(record)

    def _merge_storage(self, config: FileSensorConfig, changes: StorageChanges) -> EnergyStorage:
        record = self._records.get(config.sensor_id)
        stored = record.energy if record else EnergyStorage()
        name = f"sensor {config.sensor_id!r}"
        with translate_errors(ValueError, name), translate_errors(msgspec.ValidationError, name):
            storage = update_storage(stored, changes)
            storage.compute_charge(*config.get_energy_level())
        for name, value in changes.items():
            if value is None and getattr(stored, name):
                self.notes.append(f"empty cells have cleared the {name} of enrolled sensors")
        return storage

    def _find_config(self, sensor_id: str) -> FileSensorConfig | None:
        """Return the sensor's file. Raises InputError if using it would lock out an enrolled sensor."""
        config, record = self.files.find_config(sensor_id), self._records.get(sensor_id)
        if record is not None and (
            config is None or record.master_secret != self._derive_secret(config, record.key_generation)
        ):
            raise InputError(
                f"sensor {sensor_id!r} is enrolled, but {self.files.get_path(sensor_id)} "
                "does not hold its secret: check --sensor-directory, or retire the sensor to issue another"
            )
        return config

    def _get_default_readings_file(self, sensor_id: str) -> Path:
        return self.files.get_path(sensor_id, ".csv").absolute()

    def _create_identity(self, sensor_id: str) -> dict[str, Any]:
        state_file = self.files.get_path(sensor_id, ".state").absolute()
        return {"sensor_id": sensor_id, "secret": secrets.token_bytes(SECRET_BYTES), "state_file": state_file}

    def _build_config(self, row: SensorRow, uri: str | None, readings_file: Path | None) -> FileSensorConfig:
        gateway = self._gateway
        config = self._find_config(row.sensor_id)
        addresses = {address.gateway_id: address for address in config.gateways} if config else {}
        address = addresses.get(gateway.gateway_id) or GatewayAddress(
            gateway.gateway_id, uri or _format_uri(gateway)
        )
        addresses[gateway.gateway_id] = replace(address, uri=uri or address.uri, **row.link)
        if len(addresses) > MAX_GATEWAYS_PER_FARM:  # Until then, a revoked one may return under its id.
            addresses = {key: item for key, item in addresses.items() if key not in self._revoked_gateway_ids}
        if len(addresses) > MAX_GATEWAYS_PER_FARM:
            raise InputError(f"sensor {row.sensor_id!r} already has {MAX_GATEWAYS_PER_FARM} gateways")
        config = config or FileSensorConfig(
            **self._create_identity(row.sensor_id),
            gateways=(),
            readings_file=self._get_default_readings_file(row.sensor_id),
        )
        previous_gauges = (
            {} if row.settings.keys().isdisjoint(GAUGE_COLUMNS) else dict.fromkeys(GAUGE_COLUMNS)
        )
        readings_file = (readings_file or config.readings_file).absolute()
        is_shared = has_other_farms(readings_file, gateway.farm_id)
        return replace(
            config,
            gateways=tuple(addresses.values()),
            readings_file=readings_file,
            farm_id=config.farm_id or (gateway.farm_id if is_shared else None),
            time_scale=gateway.time_scale,
            **(previous_gauges | row.settings),
        )

    def _assign_slice(self, config: FileSensorConfig, row: SensorRow, trainer: Trainer) -> FileSensorConfig:
        """Return `config` with a slice, which is new only if what the trainer chooses it from has changed."""
        model = replace(self._gateway.model, initial_weights=None)
        plot_id = row.attributes.get("plot_id") or config.plot_id or row.sensor_id
        blocks = config.blocks if config.plot_id == plot_id else None
        if self._has_built_in_slices:  # The file's slice may have plot blocks.
            record = self._records.get(row.sensor_id)
            blocks = record.blocks if record and "variety_farm_count" not in row.attributes else None
            if blocks and "slice_bytes" in row.settings:
                max_count = count_slice_blocks(model.layout, config.slice_bytes)
                is_fitting = len(blocks) // BLOCK_DTYPE.itemsize <= max_count < model.layout.block_count
                blocks = blocks if is_fitting else None
        if blocks is None or config.model != model:
            attributes = row.attributes | {"farm_id": self._gateway.farm_id, "plot_id": plot_id}
            chosen = trainer.choose_blocks(attributes, count_slice_blocks(model.layout, config.slice_bytes))
            blocks = np.asarray(chosen).astype(BLOCK_DTYPE).tobytes()
        with translate_errors(InputError, f"the slice of sensor {row.sensor_id!r} is invalid"):
            block_count = len(parse_blocks(blocks, model.layout))
        # The sensor must declare the slice's real size, or the planner would underestimate a local job.
        slice_bytes = block_count * model.block_size * VALUE_DTYPE.itemsize
        return replace(config, model=model, plot_id=plot_id, blocks=blocks, slice_bytes=slice_bytes)

    def _derive_secret(self, config: FileSensorConfig, key_generation: int) -> bytes:
        return derive_master_secret(config.secret, self._gateway.gateway_id, key_generation)

    def _build_record(
        self, config: FileSensorConfig, key_generation: int, storage: EnergyStorage, is_mqtt: bool | None
    ) -> SensorRecord:
        if is_mqtt is None:
            is_mqtt = config.sensor_id in self._records and self._records[config.sensor_id].is_mqtt
        assert config.plot_id is not None and config.blocks is not None
        is_reused = self.files.is_id_reused(config.sensor_id)
        return SensorRecord(
            sensor_id=config.sensor_id,
            plot_id=config.plot_id,
            blocks=config.blocks,
            master_secret=self._derive_secret(config, key_generation),
            key_generation=key_generation,
            algorithm=config.algorithm,
            energy=storage,
            is_mqtt=is_mqtt,
            enrollment_id=hashlib.sha256(b"enrollment" + config.secret).hexdigest()[:16] if is_reused else "",
        )


def _format_uri(gateway: GatewayConfig) -> str:
    host, port = gateway.listen_host, gateway.listen_port
    if host in ("", "0.0.0.0", "::") or port == 0:
        raise InputError(
            f"a sensor cannot connect to listen_host={host!r}, listen_port={port}: pass --gateway-uri"
        )
    return format_coap_uri("udp" if "udp" in gateway.transports else "tcp", host, port)
