"""The CoAP server that faces the sensors."""
