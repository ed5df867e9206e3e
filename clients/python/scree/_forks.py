"""Keeps a forked child from overwriting or unmapping what its grpcio still points to.

Each channel with a call under way has a thread that waits in grpcio, which notes that on the thread's stack. A child
inherits those notes, and wakes them as its inherited calls end. But glibc takes the parent's stacks for spare: it gives
them to new threads, the youngest first, and unmaps them when a thread ends.

So the child gives them all to placeholders. These are threads that end at once, without getting as deep as a note, and
keep their stacks until they are joined. grpcio restarts its own threads even sooner. So the parent's youngest threads
are placeholders too, whose stacks serve as decoys.
"""

import ctypes
import os
import sys
from contextlib import suppress
from typing import Any

# grpcio restarts up to 18 threads.
_DECOYS = 24
_THREADS = "/proc/self/task"
# Its calls keep the GIL, since a thread that began meanwhile would be younger than the decoys.
_libc = ctypes.PyDLL(None) if sys.platform == "linux" and os.path.isdir(_THREADS) else None
# For this process and each of its forebears, since not every fork runs Python's hooks.
_decoys: dict[int, list[ctypes.c_void_p]] = {}
_parents_threads = _held = 0
#: With those that were inherited.
open_connections: set[Any] = set()


def renew_decoys() -> None:
    """Follows the start of each lasting call, for the forks of `subprocess`, which run no hooks."""
    decoys = _decoys.setdefault(os.getpid(), [])
    for _ in range(_DECOYS):
        with suppress(IndexError):  # Other threads do the same.
            while _libc and len(decoys) >= _DECOYS:
                _libc.pthread_join(decoys.pop(0), None)
        decoys += _start_placeholders(1)


def _prepare_fork() -> None:
    global _parents_threads
    if open_connections:
        _parents_threads = len(os.listdir(_THREADS))
        renew_decoys()


def _hold_inherited_stacks() -> None:
    global _held
    # A descendant can get the number of a forebear that has ended.
    _decoys.clear()
    if open_connections:
        _held = len(_start_placeholders(_DECOYS + _parents_threads + _held))


def _start_placeholders(count: int) -> list[ctypes.c_void_p]:
    if not _libc or _is_memory_limited():
        return []
    threads = (ctypes.c_void_p() for _ in range(count))
    return [it for it in threads if not _libc.pthread_create(ctypes.byref(it), None, _libc.getpid, None)]


def _is_memory_limited() -> bool:
    """The program may then need all of it for itself."""
    import resource  # Windows has none.

    limits = [resource.RLIMIT_AS, resource.RLIMIT_DATA]
    return any(resource.getrlimit(it)[0] != resource.RLIM_INFINITY for it in limits)


if _libc:
    # As the package's first hook, it is the last to run before a fork. The others wait, and calls begin meanwhile.
    os.register_at_fork(before=_prepare_fork, after_in_child=_hold_inherited_stacks)
