"""Sensors without joulefed firmware, whose readings arrive through an MQTT broker on the farm."""
