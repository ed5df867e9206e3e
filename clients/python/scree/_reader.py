"""Reads the stream in order, and picks up where it was when the receiver restarts."""

import logging
import threading
from collections.abc import Iterator
from typing import Self

import grpc

from ._channel import CALL_OPTIONS, RETRY_GAP_S, Connection, Error, Tls, raise_unless_transient
from .scree_pb2 import ConfirmRequest, Mark, Message, ReadRequest, ReadResponse

_READ, _CONFIRM = "/scree.v1.Receiver/Read", "/scree.v1.Receiver/Confirm"
_log = logging.getLogger("scree")


class Reader:
    """Yields each message once, from `from_position` on, and waits out any outage.

    It follows the stream until it is closed, or with `stop_at_end` until it has all that the receiver held. With
    `allow_behind` it reads what a restarted receiver has, without waiting until that has heard from the sender.
    A reader that confirms should give its `name`, so that it gets nothing while the receiver refuses that name.
    Reading confirms nothing.

    A program that restarts gives an earlier run's `mark` as `after`, and goes on from there. `Refused` is raised if the
    stream lacks the last message that was read: it is another stream, or both of its disks were rolled back.
    """

    def __init__(
        self,
        address: str,
        from_position: int | None = None,
        *,
        after: Mark | None = None,
        # It gains an iterator that ends. It is off because a consumer follows the stream; turn it on for an export.
        # Nothing was measured. See journal/bugs/w9-false-end.md.
        stop_at_end: bool = False,
        # It gains a read that needs no sender; the time that it saves was not measured. It is off because an old disk
        # then passes its end off as the end of the stream. Turn it on when the sender's site is gone. See
        # journal/restart-time.md and journal/bugs/s7-allow-behind-at-a-hole.md.
        allow_behind: bool = False,
        name: str = "",
        tls: Tls | None = None,
    ):
        if from_position is None:
            from_position = 1 if after is None else after.position + 1
        #: Of the next message.
        self.position = from_position
        self._after, self._last = after, None
        self._options = {"stop_at_end": stop_at_end, "allow_behind": allow_behind, "reader": name}
        self._closed, self._turn = threading.Event(), threading.Lock()
        self._connection = Connection(address, tls, sizes_window=True)
        self._messages = self._follow()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        if self._closed.is_set():
            raise StopIteration
        with self._turn:
            place = self.position, self._last
            try:
                return next(self._messages)
            except StopIteration:
                raise
            except BaseException:
                # The generator is finished, which would pass for the end. A signal can come after it has moved on.
                (self.position, self._last), self._messages = place, self._follow()
                raise

    @property
    def mark(self) -> Mark | None:
        """Of the last message yielded, to be kept with its effect."""
        last = self._last
        return Mark(position=last.position, digest=last.digest) if last and last.digest else self._after

    def confirm(self, name: str, position: int) -> None:
        """Lets both endpoints prune through `position`, as far as the reader of this name is concerned."""
        has_warned = False
        while not self._closed.is_set():
            try:
                call = self._connection.channel.unary_unary(_CONFIRM, ConfirmRequest.SerializeToString)
                call(ConfirmRequest(reader=name, position=position, after=self.mark), **CALL_OPTIONS)
                return
            except grpc.RpcError as error:
                raise_unless_transient(error)
                if not has_warned and not self._closed.is_set():
                    has_warned = True
                    _log.warning("waiting for the receiver: %s", error.details())
            self._closed.wait(RETRY_GAP_S)
        raise Error("the reader is closed")

    def close(self) -> None:
        """Ends the iteration. Another thread may call it."""
        self._closed.set()
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def _follow(self) -> Iterator[Message]:
        warned_at = None
        while not self._closed.is_set():
            try:
                yield from self._call()
                if self._options["stop_at_end"]:
                    return
            except grpc.RpcError as error:
                raise_unless_transient(error)
                if warned_at != self.position and not self._closed.is_set():
                    warned_at = self.position
                    _log.warning("waiting for the receiver: %s", error.details())
            except ValueError:
                # gRPC's answer to a call on a channel that another thread has just closed.
                if not self._closed.is_set():
                    raise
            self._closed.wait(RETRY_GAP_S)

    def _call(self) -> Iterator[Message]:
        call = self._connection.channel.unary_stream(_READ, ReadRequest.SerializeToString, ReadResponse.FromString)
        responses = call(ReadRequest(from_position=self.position, after=self.mark, **self._options), **CALL_OPTIONS)
        with self._connection.watch(responses):
            for response in responses:
                for message in response.messages:
                    self.position, self._last = message.position + 1, message
                    yield message
