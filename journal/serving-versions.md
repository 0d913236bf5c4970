# Serving a version to 40,000 gateways

A step of 41 kB for 40,000 gateways occupies three links of 1 Gbit/s for 4.6 s. Behind a cap outside the machine, the replicas sent twice
their links' rate, and the drops also hit etcd. Model replies therefore keep to a rate, and all dense gateways get one shared reply.
