"""Submits messages and sends them again, across refusals and restarts, until they are saved."""

import sys
import time
import uuid
from collections.abc import Callable, Sequence
from typing import Self, TypeVar

from . import _native
from ._connection import Tls, connect, deadline_in, wait
from .scree_pb2 import Attributes, Bookmark

_Taken = TypeVar("_Taken")


def dated_name(label: str) -> str:
    """A name for one run of a program. It is random, and shows its date so that the stream can forget it in time."""
    # Not the Rust client's, whose random numbers a forked child would repeat.
    return f"{label}-{uuid.uuid4().hex}@{int(time.time()):010}"


class Producer:
    """Numbers its messages, and keeps each until the receiver has signed for it. Any thread may use it, but no
    forked child. For a group, `address` lists the members.

    The name must be new, unless `after` gives an earlier run's `bookmark`: the program then repeats what it may have
    sent after that. `first_seq` does the same with a number alone, before which all must be saved, but can fail once
    the sender has pruned the repeats. If the stream has other messages under the same numbers, `Refused` is raised.

    `send` blocks while `unsaved_max` messages or `unsaved_bytes_max` bytes wait to be saved.
    """

    def __init__(
        self,
        address: str | Sequence[str],
        name: str,
        *,
        after: Bookmark | None = None,
        first_seq: int | None = None,
        tls: Tls | None = None,
        unsaved_max: int = 64 << 10,
        unsaved_bytes_max: int = 64 << 20,
        stream: str = "main",
    ):
        if first_seq is not None and first_seq < 1:
            raise ValueError("messages are numbered from 1")
        if after is not None and first_seq is not None:
            raise ValueError("give either after or first_seq")
        self.name = name
        start = after if first_seq is None else Bookmark(seq=first_seq - 1)
        encoded = None if start is None else start.SerializeToString()
        messages_max, bytes_max = (int(min(limit, sys.maxsize)) for limit in (unsaved_max, unsaved_bytes_max))
        self._native = _native.Producer(connect(address, stream, tls), name, encoded, messages_max, bytes_max)

    @property
    def bookmark(self) -> Bookmark:
        """For a later run's `after`. It is at `saved_through` or before."""
        return Bookmark.FromString(self._native.bookmark)

    @property
    def saved_through(self) -> int:
        """This producer's own messages up to this number are in the stream."""
        return self._native.saved_through

    @property
    def receipt(self) -> bytes:
        """The proof of that, as `scree receipt verify` reads it."""
        return self._native.receipt

    @property
    def obstacle(self) -> str | None:
        """Why nothing is being saved, as far as the sender has said."""
        return self._native.obstacle

    def send(self, payload: bytes, timeout: float | None = None, *, attributes: Attributes | None = None) -> int:
        """Returns the message's number, which says nothing yet of its fate. After a `TimeoutError` it was not taken.

        If a signal's handler raises, it may have been taken or not. So limit the wait with `timeout`, and not an alarm.
        """
        return self._give(self._native.try_send, payload, timeout, attributes)

    def submit(self, payload: bytes, timeout: float | None = None, *, attributes: Attributes | None = None) -> "Ticket":
        """Like `send`, and the ticket tells where the message is saved."""
        return Ticket(self, self._give(self._native.try_submit, payload, timeout, attributes))

    def flush(self, seq: int | None = None, timeout: float | None = None) -> None:
        """Waits until message `seq` is saved, or else all that were sent. After a `TimeoutError` they still may be."""
        self._wait(self._native.flush(seq), deadline_in(timeout))

    def close(self) -> None:
        """Stops resending. What was not saved may still arrive, or not."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Waits until all is saved, unless the block has raised."""
        try:
            if error_type is None:
                self.flush()
        finally:
            self.close()

    def _give(
        self,
        offer: Callable[[bytes, bytes | None], _Taken | None],
        payload: bytes,
        timeout: float | None,
        attributes: Attributes | None,
    ) -> _Taken:
        if type(payload) is not bytes:
            payload = bytes(memoryview(payload))
        encoded, deadline = None if attributes is None else attributes.SerializeToString(), deadline_in(timeout)
        while (taken := offer(payload, encoded)) is None:
            self._wait(self._native.room(), deadline)
        return taken

    def _wait(self, pending: _native.Pending, deadline: float) -> None:
        wait(pending, deadline, lambda: self.obstacle or "no receipt has come back")


class Ticket:
    """Stands for one submitted message, whose number is `seq`."""

    def __init__(self, producer: Producer, native: _native.Ticket):
        self.seq, self._producer, self._native = native.seq, producer, native

    def position(self, timeout: float | None = None) -> int | None:
        """Waits as `Producer.flush` does. `None` is only for a message that was saved long before, if the sender has
        pruned or lost that part of its log."""
        self._producer.flush(self.seq, timeout)
        return self._native.position()
