"""A replica that has found itself far slower than the others. `supervisor/speed/` has the rules."""

from enum import StrEnum

import msgspec


class Resource(StrEnum):
    """In the order of testing: a slow one also delays the tests of the later ones."""

    CPU = "cpu"
    LINK = "link"
    DISK = "disk"
    ETCD = "etcd"


RESOURCE_NAMES = {
    Resource.CPU: "processor",
    Resource.LINK: "link",
    Resource.DISK: "disk",
    Resource.ETCD: "etcd member",
}


class SlowReplica(msgspec.Struct, frozen=True):
    name: str
    resource: Resource
    relative_speed: float  # When it was found slow, as a fraction of the other replicas' speed.

    def describe_cause(self) -> str:
        return f"its {RESOURCE_NAMES[self.resource]} had {self.relative_speed:.0%} of the others' speed"
