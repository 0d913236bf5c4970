"""Certificates, the etcd member, the start gate and the supervisor of a replica."""
