"""The stand-in fleet: the product's gateways and sensors as real processes, in a scenario's world."""
