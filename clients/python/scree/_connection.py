"""Starts a client of the Rust library, and waits for what that does."""

import logging
import math
import os
import select
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from . import _native

# For a wait that could get no file descriptor.
_LOOK_GAP_S = 0.005
# A signal that comes just before `poll`, or to another thread, does not end it.
_POLL_MAX_S = 1
_log = logging.getLogger("scree")

os.register_at_fork(
    before=_native.before_fork, after_in_parent=_native.after_fork_in_parent, after_in_child=_native.after_fork_in_child
)


@dataclass(frozen=True)
class Tls:
    """Paths of PEM files: the authority that signed the endpoint's certificate, and this client's own pair."""

    ca: str | Path
    certificate: str | Path
    key: str | Path


def connect(address: str | Sequence[str], stream: str, tls: Tls | None) -> _native.Connection:
    files = [Path(path).read_bytes() for path in (tls.ca, tls.certificate, tls.key)] if tls else None
    connection = _native.Connection()
    wait(connection.open(address if isinstance(address, str) else ",".join(address), stream, files))
    return connection


def deadline_in(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def wait(pending: _native.Pending, deadline: float = math.inf, obstacle: Callable[[], str] = str) -> bytes:
    """Every call that blocks does so here, where other threads and signals' handlers run as usual."""
    while (outcome := pending.poll()) is None:
        if warning := pending.take_warning():
            _log.warning("%s", warning)
        if (left_s := deadline - time.monotonic()) <= 0:
            raise TimeoutError(obstacle())
        if (descriptor := pending.descriptor()) is None:
            time.sleep(min(left_s, _LOOK_GAP_S))
        elif not hasattr(select, "poll"):  # Eventlet removes it, and its `select` takes any descriptor.
            select.select([descriptor], [], [], min(left_s, _POLL_MAX_S))
        else:
            bell = select.poll()
            bell.register(descriptor, select.POLLIN)
            bell.poll(1000 * min(left_s, _POLL_MAX_S))
    return outcome
