"""A replica's main process, which runs its etcd member and its workers."""
