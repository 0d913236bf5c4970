"""Selection of a replica's metadata store."""

from joulefed.config import ReplicaConfig
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.metadata import MetadataStore
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.tls import create_client_context

SQLITE_FILE_NAME = "metadata.sqlite"
ETCD_DIRECTORY_NAME = "etcd"


def uses_etcd(config: ReplicaConfig) -> bool:
    """Return False for a pilot: a single replica that has never had a peer."""
    membership, directory = MembershipCache(config).membership, config.data_directory
    if membership.addresses != (config.address,):
        return True
    # A replica that the bundle lists as registered may have joined since, and then sends the newer list.
    may_have_grown = len(membership.members) > 1 or (directory / ETCD_DIRECTORY_NAME).exists()
    return may_have_grown and not (directory / SQLITE_FILE_NAME).exists()


def open_metadata_store(config: ReplicaConfig) -> MetadataStore:
    """Call this inside the event loop."""
    if not uses_etcd(config):
        return SqliteStore(config.data_directory / SQLITE_FILE_NAME)
    return open_etcd_store(config, MembershipCache(config).membership)


def open_etcd_store(config: ReplicaConfig, membership: Membership) -> EtcdStore:
    has_own_member = not membership.is_storage_only(config.name)
    urls = list_etcd_urls(config, membership)
    return EtcdStore(urls, create_client_context(config.tls), membership, has_own_member)


def list_etcd_urls(config: ReplicaConfig, membership: Membership) -> list[str]:
    """The store uses the replica's own member, until that one keeps failing, as it does on a slow disk.

    The replicas without a member spread evenly over the voters.
    """
    addresses = [address for address in membership.addresses if address.name != config.name]
    if membership.is_storage_only(config.name):
        names = [member.name for member in membership.all_members if membership.is_storage_only(member.name)]
        start = names.index(config.name) % len(addresses)
        addresses = addresses[start:] + addresses[:start]
    else:
        addresses.insert(0, config.address)
    return [address.etcd_client_url for address in addresses]
