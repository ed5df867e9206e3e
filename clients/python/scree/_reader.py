"""Reads the stream in order, and picks up where it was when the receiver restarts."""

import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import Literal, Self

from . import _native
from ._connection import Tls, connect, wait
from .scree_pb2 import Heartbeat, LocateRequest, LocateResponse, Mark, Message, ReadRequest, ReadResponse


class Reader:
    """Yields each message once, from `from_position` on, and waits out any outage. For a group, `address` lists the
    members.

    It follows the stream until it is closed, or with `stop_at_end` until it has all that the receiver held. With
    `allow_behind` it reads what a restarted receiver has, without waiting until that has heard from the sender.
    A reader that confirms should give its `name`, so that it gets nothing while the receiver refuses that name.
    Reading confirms nothing.

    In place of a position, `start` may be "oldest", "now", or a `datetime` with its zone, for the first message kept that
    was accepted then or later. The constructor then waits until the receiver has said where that is. With a `name`, it
    never begins beyond the first message that the name has not confirmed, and it can confirm under no other.

    A program that restarts gives an earlier run's `mark` as `after`, and goes on from there. `Refused` is raised if the
    stream lacks the last message that was read: it is another stream, or both of its disks were rolled back.

    Of the `exclusive` readers under one name, one gets messages and the rest stand by. The one that takes over goes on
    after what the name has confirmed, or after its own start if that is later. So a reader that was displaced may be
    given messages again at its next turn.

    Once the iteration has begun, `on_heartbeat` is called four times a second on another thread, however many messages
    wait. What it raises is raised by the iteration. No heartbeat comes while the receiver is away.

    A `for` loop may go on after a signal's handler has raised. One that is raised in the caller's own code, as just
    after `next` has returned, finds that message already yielded.
    """

    def __init__(
        self,
        address: str | Sequence[str],
        from_position: int | None = None,
        *,
        after: Mark | None = None,
        start: Literal["oldest", "now"] | datetime | None = None,
        # It gains an iterator that ends. It is off because a consumer follows the stream; turn it on for an export.
        # Nothing was measured. See journal/bugs/w9-false-end.md.
        stop_at_end: bool = False,
        # It gains a read that needs no sender; the time that it saves was not measured. It is off because an old disk
        # then passes its end off as the end of the stream. Turn it on when the sender's site is gone. See
        # journal/restart-time.md and journal/bugs/s7-allow-behind-at-a-hole.md.
        allow_behind: bool = False,
        name: str = "",
        # It gains one active consumer among several. It is off because it skips what the name has confirmed; turn it on
        # for a consumer that has a standby. See journal/control-room.md.
        exclusive: bool = False,
        on_heartbeat: Callable[[Heartbeat], object] | None = None,
        tls: Tls | None = None,
        stream: str = "main",
    ):
        if start is not None and (from_position is not None or after is not None):
            raise ValueError("give either start, or from_position and after")
        origin = None if start is None else _locate_request(start).SerializeToString()
        if from_position is None:
            from_position = 1 if after is None else after.position + 1
        self._start, self._after = from_position, after
        request = ReadRequest(
            from_position=from_position,
            after=after,
            stop_at_end=stop_at_end,
            allow_behind=allow_behind,
            reader=name,
            exclusive=exclusive,
        )
        self._native = _native.Reader(
            connect(address, stream, tls), request.SerializeToString(), origin, on_heartbeat is not None
        )
        # Copies of the next messages. The library alone knows which are still to be yielded.
        self._decoded: deque[Message] = deque()
        self._heartbeats = _Heartbeats(self._native, on_heartbeat)
        # Not at exit, where it would pass for the end of the stream.
        weakref.finalize(self, self._native.close).atexit = False
        if origin:
            located = LocateResponse.FromString(wait(self._native.locate()))
            self._start, self._after = located.from_position, located.after if located.HasField("after") else None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        while True:
            if error := self._heartbeats.error:
                self._heartbeats.error = None
                raise error
            decoded = self._decoded
            try:
                message = decoded[0]
                # Signals' handlers run only at calls and loops, so none may come between this and the `return`.
                del self._native[message.position]
                del decoded[0]
                return message
            except LookupError:  # None is left, another thread has taken it, or the lease is to be checked.
                pass
            self._refill()

    def _refill(self) -> None:
        if (portion := self._native.peek()) is not None:
            self._decoded = deque(ReadResponse.FromString(portion).messages)
            return
        self._heartbeats.start()
        more = self._native.ask()
        if not self._heartbeats.error:
            wait(more)

    @property
    def position(self) -> int:
        """Of the next message."""
        return last[0] + 1 if (last := self._native.last) else self._start

    @property
    def mark(self) -> Mark | None:
        """Of the last message yielded, to be kept with its effect."""
        last = self._native.last
        return Mark(position=last[0], digest=last[1]) if last and last[1] else self._after

    @property
    def fencing_token(self) -> str | None:
        """Of the last message yielded, if the reader is exclusive. Whatever acts on that is to refuse a token that is
        lower than any that it has seen."""
        return self._native.fencing_token

    def confirm(self, name: str, position: int) -> None:
        """Lets both endpoints prune through `position`, as far as the reader of this name is concerned. It waits out
        any outage, and returns once the receiver has synced that.

        It raises `Displaced` if another exclusive reader has taken over, which then gets those messages again, and has
        not confirmed them within 5 s."""
        wait(self._native.confirm(name, position))

    def close(self) -> None:
        """Ends the iteration. Another thread may call it."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _locate_request(start: str | datetime) -> LocateRequest:
    if start in ("oldest", "now"):
        return LocateRequest(start=LocateRequest.NOW if start == "now" else LocateRequest.OLDEST)
    if isinstance(start, datetime) and start.utcoffset() is not None:
        return LocateRequest(start=LocateRequest.TIME, unix_us=max(0, round(start.timestamp() * 1e6)))
    raise ValueError('start must be "oldest", "now", or a datetime with its zone')


class _Heartbeats:
    """Calls `on_heartbeat` on a thread of its own, which does not keep the `Reader` from being collected."""

    def __init__(self, native: _native.Reader, on_heartbeat: Callable[[Heartbeat], object] | None):
        #: For the iteration to raise. Until then there are no more calls.
        self.error: BaseException | None = None
        self._native, self._on_heartbeat = native, on_heartbeat
        self._turn = threading.Lock()
        self._is_started = False

    def start(self) -> None:
        """An exception may leave it unknown whether the thread has begun. A second one then ends at once."""
        if self._on_heartbeat and not self._is_started:
            threading.Thread(target=self._run, args=[self._on_heartbeat], name="scree heartbeats", daemon=True).start()
            self._is_started = True

    def _run(self, on_heartbeat: Callable[[Heartbeat], object]) -> None:
        if not self._turn.acquire(blocking=False):
            return
        while not self._native.is_stopped:
            try:
                heartbeat = Heartbeat.FromString(wait(self._native.heartbeat()))
                if not self.error and not self._native.is_stopped:
                    on_heartbeat(heartbeat)
            except BaseException as error:  # noqa: BLE001 - it is raised again in the reader's thread, `SystemExit` too.
                if not self._native.is_stopped:
                    self.error = error
                    self._native.wake()
