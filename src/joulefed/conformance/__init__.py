"""`joulefed sensor check`: scripted gateways that test a device against the sensor protocol."""
