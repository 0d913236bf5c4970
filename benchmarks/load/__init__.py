"""The load generator and the measurements that the cluster benchmarks share. Linux only."""
