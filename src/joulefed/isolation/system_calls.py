"""The seccomp filter of a sandbox (journal/trainer-delivery.md).

It lists what is allowed, so that a later kernel adds nothing. It has no sockets, processes or programs, and
none of what Landlock leaves open: signals to other processes, and changes to a file's mode, owner or length.
"""

import ctypes
import errno
import os
import socket
from collections.abc import Iterator
from typing import NamedTuple

LIBRARY_NAME = "libseccomp.so.2"  # systemd and apt depend on it.

# An architecture lacks some of these.
_UNCONDITIONAL_NAMES = """
    read readv pread64 preadv preadv2 write writev pwrite64 pwritev pwritev2 lseek close dup dup2 dup3
    fsync fdatasync ftruncate fadvise64 flock pipe pipe2 eventfd2 memfd_create
    recvfrom recvmsg sendto sendmsg getsockname getsockopt shutdown
    poll ppoll select pselect6 epoll_create1 epoll_ctl epoll_wait epoll_pwait
    stat lstat fstat newfstatat statx statfs fstatfs access faccessat faccessat2 readlink readlinkat
    getdents64 getcwd chdir fchdir umask mkdir mkdirat rmdir unlink unlinkat rename renameat renameat2
    brk mmap mremap munmap mprotect madvise msync mincore membarrier get_mempolicy set_mempolicy mbind
    futex set_robust_list set_tid_address rseq arch_prctl prctl exit exit_group restart_syscall
    rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend rt_sigtimedwait sigaltstack pause
    alarm setitimer getitimer nanosleep clock_nanosleep clock_gettime clock_getres gettimeofday time times
    getpid getppid gettid getuid geteuid getgid getegid getrlimit getrusage getpriority getcpu getrandom
    uname sysinfo sched_yield sched_getaffinity sched_getparam sched_getscheduler
    sched_get_priority_min sched_get_priority_max
"""
_ACTION_ALLOW = 0x7FFF0000
_ACTION_ERRNO = 0x00050000
_MASKED_EQUAL = 7
_INT_MASK = 0xFFFFFFFF  # The kernel ignores the upper half of an `int` argument.
_CLONE_THREAD = 0x00010000
_SOCKET_TYPE_MASK = 0xF


class _Comparison(ctypes.Structure):
    _fields_ = (
        ("argument_index", ctypes.c_uint),
        ("operator", ctypes.c_int),
        ("mask", ctypes.c_uint64),
        ("value", ctypes.c_uint64),
    )


class _Rule(NamedTuple):
    """Applies if the masked argument equals `value`."""

    name: str
    argument_index: int | None = None
    value: int = 0
    mask: int = _INT_MASK
    action: int = _ACTION_ALLOW


def _iterate_rules() -> Iterator[_Rule]:
    import fcntl
    import termios

    yield from map(_Rule, _UNCONDITIONAL_NAMES.split())
    for name in ("socket", "execve"):
        yield _Rule(name, action=_ACTION_ERRNO | errno.EPERM)
    # asyncio needs a pair. One of datagram sockets could send to any address.
    yield _Rule("socketpair", 1, socket.SOCK_STREAM, _SOCKET_TYPE_MASK)
    yield _Rule("clone", 0, _CLONE_THREAD, _CLONE_THREAD)
    for name in ("kill", "tgkill"):
        yield _Rule(name, 0, os.getpid())
    for name in ("prlimit64", "sched_setaffinity"):
        yield _Rule(name, 0, 0)
    # Before Linux 6.2, Landlock lets O_RDONLY | O_TRUNC empty any readable file.
    for name, flags_index in (("open", 1), ("openat", 2)):
        yield _Rule(name, flags_index, 0, os.O_TRUNC)
        yield _Rule(name, flags_index, os.O_WRONLY, os.O_ACCMODE)
        yield _Rule(name, flags_index, os.O_RDWR, os.O_ACCMODE)
    # F_SETOWN would direct a signal at another process.
    commands = (fcntl.F_DUPFD, fcntl.F_DUPFD_CLOEXEC, fcntl.F_GETFD, fcntl.F_SETFD, fcntl.F_GETFL)
    for command in (*commands, fcntl.F_SETFL, fcntl.F_GETLK, fcntl.F_SETLK, fcntl.F_SETLKW):
        yield _Rule("fcntl", 1, command)
    for command in (termios.FIOCLEX, termios.FIONCLEX, termios.FIONBIO, termios.FIONREAD, termios.TCGETS):
        yield _Rule("ioctl", 1, command)


def restrict_system_calls() -> None:
    """Filter this thread and its later ones, or raise OSError.

    An unlisted call fails with ENOSYS, on which the C library tries an older one, such as clone for clone3.
    """
    library = ctypes.CDLL(LIBRARY_NAME)
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(_ACTION_ERRNO | errno.ENOSYS))
    if not context:
        raise OSError("seccomp_init failed")
    for rule in _iterate_rules():
        number = library.seccomp_syscall_resolve_name(rule.name.encode())
        if number < 0:
            continue
        comparison = _Comparison(rule.argument_index or 0, _MASKED_EQUAL, rule.mask, rule.value)
        comparison_count = int(rule.argument_index is not None)
        result = library.seccomp_rule_add_array(
            context, rule.action, number, comparison_count, ctypes.byref(comparison)
        )
        _check_result(result, f"the seccomp rule for {rule.name}")
    _check_result(library.seccomp_load(context), "seccomp_load")
    library.seccomp_release(context)


def _check_result(result: int, operation: str) -> None:
    if result < 0:
        raise OSError(-result, f"{operation}: {os.strerror(-result)}")
