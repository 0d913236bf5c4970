# Overload and storms at full size

## The question for separate machines

Scaled fleets on one 32-core machine leave three things open. A storm's cost follows the number of gateways, and 40,000 do not fit beside the replicas.
Links that are scaled to 10 or 50 Mbit/s keep the timeouts and the batch sizes of 1 Gbit/s. And the hypervisor withheld up to a quarter of that machine's time.
So: at full size, do a slow replica, a power cut, 40,000 first fetches, a returning half of the fleet and twice the links' load meet their goals, without a change of a healthy owner?

The same machines answer two further questions that need them: do four models fit one round of `platform`, and does four times the fleet on 12 machines take as long as a quarter of it on three?
