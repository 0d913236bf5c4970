import asyncio
import socket
import ssl
import threading

from joulefed.client.stream import OutgoingStream


class SilentStream(OutgoingStream):
    def handle_message(self, *_):
        pass


async def test_hanging_name_lookups_delay_no_disk_write(monkeypatch):
    def wait_for_name_server(*_, **__):
        outcomes.append(has_written.wait(10))
        raise socket.gaierror

    has_written, outcomes, context = threading.Event(), [], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    monkeypatch.setattr(socket, "getaddrinfo", wait_for_name_server)
    streams = [SilentStream(context, "https://localhost:1") for _ in range(32)]  # Any default pool's size.
    await asyncio.sleep(0)
    await asyncio.to_thread(has_written.set)
    await asyncio.gather(*(stream.connection_task for stream in streams), return_exceptions=True)
    assert outcomes == [True] * len(streams)
