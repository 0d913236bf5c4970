"""HTTP requests: a gateway sends every message as a POST request, and opens no stream.

Put this directory on PYTHONPATH when running a benchmark. `journal/batching.md` has the comparison.
"""

from joulefed.client import transport

transport.MAX_STREAM_REQUEST_BYTES = 0
