"""A network server reports a frame again if the device repeats it, or if a radio gateway is late."""

import struct
import zlib

import msgspec

from joulefed.gateway.mqtt.uplinks import Uplink
from joulefed.gateway.store.readings import ReadingsStore

# Later, an equal frame may be a new reading of a device whose reset has restarted its frame counter.
MIN_REPETITION_WINDOW_S = 60
MAX_REPETITION_WINDOW_S = 3600
MIN_FRAME_INTERVAL_S = 1  # LoRaWAN's first receive window opens this long after an uplink.
RECENT_FRAME_COUNT = 8  # Per sensor.

_FRAME = struct.Struct("<Iq")  # The checksum of the counter and the fields, and the first reception's time.


def record_frame(store: ReadingsStore, sensor_id: str, uplink: Uplink) -> int:
    """Return the time at which the frame of `uplink` was first received."""
    if not isinstance(counter := uplink.frame_counter, int | float):
        return uplink.time_s
    checksum = zlib.crc32(msgspec.json.encode((counter, uplink.fields), order="sorted"))
    window_s = min(max(counter * MIN_FRAME_INTERVAL_S, MIN_REPETITION_WINDOW_S), MAX_REPETITION_WINDOW_S)
    frames = store.read_frames(sensor_id)
    for other_checksum, time_s in _FRAME.iter_unpack(frames):
        if other_checksum == checksum and abs(uplink.time_s - time_s) < window_s:
            return int(time_s)
    frames += _FRAME.pack(checksum, uplink.time_s)
    store.queue_frames(sensor_id, frames[-RECENT_FRAME_COUNT * _FRAME.size :])
    return uplink.time_s
