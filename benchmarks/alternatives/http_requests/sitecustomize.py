"""HTTP requests: a gateway sends every message as a POST request; its streams carry only probes.

Put this directory on PYTHONPATH when running a benchmark. `journal/batching.md` has the comparison.
"""

from joulefed.client import transport

transport.MAX_STREAM_REQUEST_BYTES = transport.MAX_STREAM_BATCH_BYTES = 0
