# The final rounds at full size

## The question for separate machines

The earlier figures are one run each, on changing sources, and none has a kill while the version is being fetched. A storm's cost follows the number of gateways, and 40,000 do not fit beside the replicas on a 32-core machine.
So: does one source meet the target's rows in three runs each, and where do the 30 s from a power cut to readiness go?
