"""Messages, settings and codecs. This package imports nothing else from joulefed."""
