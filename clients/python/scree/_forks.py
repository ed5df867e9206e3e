"""Keeps a forked child from overwriting what its grpcio still points to.

Each channel with a call under way has a thread that waits in grpcio, which notes that on the thread's stack. A child
inherits those notes, and wakes them as its inherited calls end. The C library gives the stacks of the parent's threads
to the child's new ones, unless they are too small. So these stacks are smaller than any that the child will ask for.
"""

import os
import sys
import threading
from collections.abc import Callable
from typing import TypeVar

import grpc

from ._exit import spare_at_exit

AnyCall = TypeVar("AnyCall", bound=grpc.Call)

# The default is 2 MiB or more.
_FIRST_STACK_BYTES = 1 << 20
# It is no whole page, so that no note of a child's can have the address of an inherited one.
_STEP_BYTES = 4096 + 256


class _Stacks:
    def __init__(self) -> None:
        self.lock, self.bytes = threading.RLock(), _FIRST_STACK_BYTES
        #: The program's own size, while a call begins.
        self.usual: int | None = None

    def outgrow_parents(self) -> None:
        self.lock, self.bytes = threading.RLock(), self.bytes + _STEP_BYTES
        self.restore()

    def restore(self) -> None:
        if self.usual is not None:
            threading.stack_size(self.usual)
            self.usual = None


_stacks = _Stacks()
if sys.platform == "linux":
    os.register_at_fork(after_in_child=_stacks.outgrow_parents)


def start_call(start: Callable[[], AnyCall]) -> AnyCall:
    """Every call begins here, since that is when grpcio starts the thread. None may block in grpcio by itself."""
    with _stacks.lock:
        _stacks.usual = threading.stack_size(_stacks.bytes)
        try:
            return spare_at_exit(start())
        finally:
            _stacks.restore()
