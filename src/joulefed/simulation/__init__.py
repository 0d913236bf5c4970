"""The simulated fleet: scenarios, one world model, and runners in virtual and real time."""
