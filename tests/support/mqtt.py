"""A real Mosquitto on a loopback port, and uplinks with the fields that each network server documents."""

import json
import socket
import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime

from paho.mqtt import publish

from tests.support.waiting import TIMEOUT_S

HOST = "127.0.0.1"
APPLICATION_ID = "0b6c2f0e-5a51-4c1d-9d0a-7f3e1c2b4a69"


def format_time(time_s, suffix):
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%dT%H:%M:%S}.123456789{suffix}"


def build_chirpstack_uplink(dev_eui, time_s, fields, device_type="Hygrometer"):
    """Return the topic and the payload of ChirpStack 4's `up` event."""
    event = {
        "deduplicationId": f"00000000-0000-4000-8000-{time_s:012x}",
        "time": format_time(time_s, "+00:00"),
        "deviceInfo": {
            "tenantName": "Hillside",
            "applicationId": APPLICATION_ID,
            "deviceProfileName": device_type,
            "deviceName": "Row 7",
            "devEui": dev_eui.lower(),
            "tags": {},
        },
        "devAddr": "01a2b3c4",
        "dr": 5,
        "fCnt": time_s % 65536,
        "fPort": 2,
        "data": "AQID",
        "object": fields,
        "rxInfo": [{"gatewayId": "0000000000000001", "rssi": -90, "snr": 7.5}],
        "txInfo": {"frequency": 868100000, "modulation": {"lora": {"spreadingFactor": 7}}},
    }
    return f"application/{APPLICATION_ID}/device/{dev_eui.lower()}/event/up", json.dumps(event).encode()


def build_things_stack_uplink(dev_eui, time_s, fields, device_type="Hygrometer"):
    """Return the topic and the payload of The Things Stack's uplink message."""
    device_id = f"node-{dev_eui[-4:].lower()}"
    message = {
        "end_device_ids": {
            "device_id": device_id,
            "application_ids": {"application_id": "vineyard"},
            "dev_eui": dev_eui.upper(),
            "dev_addr": "01A2B3C4",
        },
        "correlation_ids": ["as:up:0"],
        "received_at": format_time(time_s + 1, "Z"),
        "uplink_message": {
            "f_port": 2,
            "f_cnt": time_s % 65536,
            "frm_payload": "AQID",
            "decoded_payload": fields,
            "version_ids": {"model_id": device_type},
            "rx_metadata": [{"gateway_ids": {"gateway_id": "shed"}, "rssi": -90, "snr": 7.5}],
            "settings": {"data_rate": {"lora": {"spreading_factor": 7}}, "frequency": "868100000"},
            "received_at": format_time(time_s, "Z"),
        },
    }
    return f"v3/vineyard/devices/{device_id}/up", json.dumps(message).encode()


class Broker:
    """A context manager. Sessions and their queued messages survive `stop`."""

    def __init__(self, directory, port, settings="allow_anonymous true"):
        self.port = port
        self._path = directory / "mosquitto.conf"
        # `user` applies only if root starts the broker, which would otherwise lose access to `directory`.
        self._path.write_text(
            f"user root\npersistence true\npersistence_location {directory}/\nlog_dest none\n"
            f"listener {port} {HOST}\n{settings}\n"
        )

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        self._process = subprocess.Popen(["mosquitto", "-c", self._path])
        deadline_s = time.monotonic() + TIMEOUT_S
        while self._process.poll() is None and time.monotonic() < deadline_s:
            with suppress(ConnectionRefusedError), socket.create_connection((HOST, self.port)):
                return
            time.sleep(0.01)
        self.stop()
        raise RuntimeError(f"mosquitto does not listen on port {self.port}")

    def stop(self):
        self._process.terminate()
        self._process.wait()

    def publish_messages(self, messages, qos=1, **options):
        """Publish (topic, payload) pairs. With QoS 1, return when the broker has acknowledged them."""
        publish.multiple([(topic, payload, qos) for topic, payload in messages], HOST, self.port, **options)
