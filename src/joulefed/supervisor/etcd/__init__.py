"""A replica's etcd member."""
