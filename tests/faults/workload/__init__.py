"""Recording clients that play gateways and their sensors, including their invalid requests."""
