"""The backhaul protocol, over streams and HTTP."""
