"""Two ways for an unprivileged process to give up all files but some (journal/trainer-delivery.md).

Containers and Ubuntu allow only Landlock, and the kernel of Raspberry Pi OS has only namespaces.
Both need a process with one thread, and then the seccomp filter, without which it could leave its new root.
"""

import ctypes
import os
import stat
import struct
from collections.abc import Sequence
from pathlib import Path

# These numbers are the same on x86-64, AArch64 and RISC-V.
_MOUNT_SETATTR = 442
_LANDLOCK_CREATE_RULESET = 444
_LANDLOCK_ADD_RULE = 445
_LANDLOCK_RESTRICT_SELF = 446

_PR_SET_NO_NEW_PRIVS = 38
_CREATE_RULESET_VERSION = 1
_RULE_PATH_BENEATH = 1
_WRITE_FILE = 1 << 1
_READ_FILE = 1 << 2
_READ_DIRECTORY = 1 << 3
_REMOVE_DIRECTORY = 1 << 4
_REMOVE_FILE = 1 << 5
_MAKE_DIRECTORY = 1 << 7
_MAKE_FILE = 1 << 8
_REFER = 1 << 13
_TRUNCATE = 1 << 14
_WRITE_RIGHTS = (
    _WRITE_FILE | _REMOVE_DIRECTORY | _REMOVE_FILE | _MAKE_DIRECTORY | _MAKE_FILE | _REFER | _TRUNCATE
)
_FILE_RIGHTS = _READ_FILE | _WRITE_FILE | _TRUNCATE
_RIGHT_COUNTS = (13, 14, 15)  # By version of the ABI. The filter denies what later versions add.

_CLONE_NEWNS = 0x00020000
_CLONE_NEWUSER = 0x10000000
_MS_BIND = 0x1000
_MS_REC = 0x4000
_MS_PRIVATE = 0x40000
_AT_FDCWD = -100
_AT_RECURSIVE = 0x8000
_MOUNT_ATTR_RDONLY = 1
_NEW_ROOT = Path("/dev")  # Any directory that every system has.

_libc = ctypes.CDLL(None, use_errno=True)


def _call_libc(operation: str, function_name: str, *arguments: int | bytes | None) -> int:
    values = (ctypes.c_long(value) if isinstance(value, int) else value for value in arguments)
    result: int = getattr(_libc, function_name)(*values)
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{operation}: {os.strerror(ctypes.get_errno())}")
    return result


def restrict_with_landlock(readable_paths: Sequence[Path], writable_paths: Sequence[Path]) -> None:
    """Raises OSError. The process is then as it was."""
    version = _call_libc("Landlock", "syscall", _LANDLOCK_CREATE_RULESET, None, 0, _CREATE_RULESET_VERSION)
    handled_rights = 2 ** _RIGHT_COUNTS[min(version, len(_RIGHT_COUNTS)) - 1] - 1
    attributes = struct.pack("=Q", handled_rights)
    ruleset = _call_libc("Landlock", "syscall", _LANDLOCK_CREATE_RULESET, attributes, len(attributes), 0)
    try:
        for path in (*readable_paths, *writable_paths):
            rights = _READ_FILE | _READ_DIRECTORY
            if path in writable_paths:
                rights |= _WRITE_RIGHTS
            if not path.is_dir():
                rights &= _FILE_RIGHTS
            descriptor = os.open(path, os.O_PATH)
            try:
                rule = struct.pack("=Qi", rights & handled_rights, descriptor)
                _call_libc(str(path), "syscall", _LANDLOCK_ADD_RULE, ruleset, _RULE_PATH_BENEATH, rule, 0)
            finally:
                os.close(descriptor)
        _call_libc("no_new_privs", "prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
        _call_libc("Landlock", "syscall", _LANDLOCK_RESTRICT_SELF, ruleset, 0)
    finally:
        os.close(ruleset)


def restrict_with_namespace(readable_paths: Sequence[Path], writable_paths: Sequence[Path]) -> None:
    """Change to a root that has only these paths. Raises OSError, after which the process must end."""
    identity_files = {
        "setgroups": "deny",
        "uid_map": f"{os.geteuid()} {os.geteuid()} 1",
        "gid_map": f"{os.getegid()} {os.getegid()} 1",
    }
    _call_libc("a user namespace", "unshare", _CLONE_NEWUSER | _CLONE_NEWNS)
    for name, content in identity_files.items():
        Path("/proc/self", name).write_text(content)
    _call_libc("a mount in a user namespace", "mount", None, b"/", None, _MS_REC | _MS_PRIVATE, None)
    # Opened first, because the new root hides some. Sorted, so that a directory precedes what it contains.
    descriptors = {path: os.open(path, os.O_PATH) for path in sorted({*readable_paths, *writable_paths})}
    _call_libc("tmpfs", "mount", b"tmpfs", bytes(_NEW_ROOT), b"tmpfs", 0, None)
    for path, descriptor in descriptors.items():
        target = _NEW_ROOT / path.relative_to("/")
        if not os.path.lexists(target):
            target.parent.mkdir(parents=True, exist_ok=True)
            if stat.S_ISDIR(os.fstat(descriptor).st_mode):
                target.mkdir()
            else:
                target.touch()
            source = f"/proc/self/fd/{descriptor}".encode()
            _call_libc(str(path), "mount", source, bytes(target), None, _MS_BIND | _MS_REC, None)
            if path not in writable_paths:
                _make_read_only(target, _AT_RECURSIVE)
        os.close(descriptor)
    _make_read_only(_NEW_ROOT, 0)
    os.chroot(_NEW_ROOT)
    os.chdir("/")


def _make_read_only(path: Path, flags: int) -> None:
    attributes = struct.pack("=4Q", _MOUNT_ATTR_RDONLY, 0, 0, 0)
    _call_libc(
        "mount_setattr", "syscall", _MOUNT_SETATTR, _AT_FDCWD, bytes(path), flags, attributes, len(attributes)
    )
