"""The entry point of a trainer process, or with one descriptor, of a fork server."""

import sys

from joulefed.isolation.fork_server import serve_forks
from joulefed.isolation.host import serve_calls

if __name__ == "__main__":
    descriptors = [int(argument) for argument in sys.argv[1:]]
    serve_calls(*(serve_forks(*descriptors) if len(descriptors) == 1 else descriptors))
