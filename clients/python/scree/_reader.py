"""Reads the stream in order, and picks up where it was when the receiver restarts."""

import logging
import math
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterator, Sequence
from functools import partial
from queue import Empty, SimpleQueue
from typing import Self

import grpc

from ._channel import Connection, raise_unless_transient
from ._control import Control, is_fenced
from ._errors import Displaced, Error, Refused
from ._lease import LEASE_S, Lease
from ._silence import KEEPALIVES
from ._tls import Tls
from .scree_pb2 import ConfirmRequest, Heartbeat, Mark, Message, ReadRequest, ReadResponse

_READ = "/scree.v1.Receiver/Read", ReadRequest.SerializeToString, ReadResponse.FromString
# The trailer that names the last position.
_END = "scree-end"
# A receiver that loses its whole site can forget a confirmation, so each name's highest is repeated this often.
_RECONFIRM_GAP_S = 5
# The warning of an outage is repeated, since its cause can change.
_WARNING_GAP_S = 10
# With heartbeats this often, a dead sender shows within 2 s.
_HEARTBEAT_GAP_S = 0.25
# A path may carry renewals and no messages. After so many leases without those that are due, a standby gets its turn.
_BARREN_LEASES_MAX, _STANDBYS_TURN_S = 2, LEASE_S + 0.25
_log = logging.getLogger("scree")


class Reader:
    """Yields each message once, from `from_position` on, and waits out any outage. For a group, `address` lists the
    members.

    It follows the stream until it is closed, or with `stop_at_end` until it has all that the receiver held. With
    `allow_behind` it reads what a restarted receiver has, without waiting until that has heard from the sender.
    A reader that confirms should give its `name`, so that it gets nothing while the receiver refuses that name.
    Reading confirms nothing.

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
    ):
        if from_position is None:
            from_position = 1 if after is None else after.position + 1
        #: Of the next message.
        self.position = from_position
        self._after = after
        self._last: Message | None = None
        self._token = ""
        # The token of a lease that went to another, and the last position that was yielded before.
        self._displaced = "", 0
        self._batch: Sequence[Message] = ()
        self._index = 0
        self._turn = threading.Lock()
        request = ReadRequest(
            from_position=from_position,
            after=after,
            stop_at_end=stop_at_end,
            allow_behind=allow_behind,
            reader=name,
            exclusive=exclusive,
            wants_end_position=stop_at_end,
        )
        self._connection = Connection(address, tls, sizes_window=True)
        self._feed = _Feed(self._connection, request, on_heartbeat)
        # Not at exit, where it would pass for the end of the stream.
        weakref.finalize(self, self._feed.close).atexit = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        self._connection.refuse_if_inherited()
        while True:
            self._feed.raise_if_interrupted()
            batch, index = self._batch, self._index
            if index == len(batch) or self._feed.is_closed:
                with self._turn:
                    if batch is self._batch:
                        self._batch, self._index = self._feed.after(batch), 0
                continue
            if (lease := self._feed.lease) and not lease.is_running():
                rest, end = batch[index:], len(batch)
                if batch is self._batch and index == self._index:
                    self._feed.handed_back, self._index = rest, end
                continue
            message, position, token, displaced = (
                batch[index],
                batch[index].position + 1,
                self._feed.token,
                self._displaced,
            )
            if position <= self.position:
                displaced = self._token, max(displaced[1], self.position - 1)
            # Signals' handlers and other threads run only at calls and loops, so none may come before the `return`.
            if batch is self._batch and index == self._index:
                self.position, self._last, self._index = position, message, index + 1
                self._token, self._displaced = token, displaced
                return message

    @property
    def mark(self) -> Mark | None:
        """Of the last message yielded, to be kept with its effect."""
        return _mark_of(self._last) or self._after

    @property
    def fencing_token(self) -> str | None:
        """Of the last message yielded, if the reader is exclusive. Whatever acts on that is to refuse a token that is
        lower than any that it has seen."""
        return self._token or self._feed.token or None

    def confirm(self, name: str, position: int) -> None:
        """Lets both endpoints prune through `position`, as far as the reader of this name is concerned. It waits out
        any outage, and returns once the receiver has synced that.

        It raises `Displaced` if another exclusive reader has taken over, which then gets those messages again, and has
        not confirmed them within 5 s."""
        self._connection.refuse_if_inherited()
        # A reader that began before its own `after` has had that message too.
        after = self._after if self._after and self._after.position >= self.position else self.mark
        # The token is that under which the position was yielded, since a later one would pass fenced work for done.
        token, last = self._displaced
        token = token if self.position <= position <= last else self.fencing_token or ""
        self._feed.confirm(ConfirmRequest(reader=name, position=position, after=after, fencing_token=token))

    def close(self) -> None:
        """Ends the iteration. Another thread may call it."""
        self._feed.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _Feed:
    """Makes the calls on threads of its own, since gRPC can hang for good after an exception from a signal's handler."""

    def __init__(
        self, connection: Connection, request: ReadRequest, on_heartbeat: Callable[[Heartbeat], object] | None
    ):
        self.lease: Lease | None = None
        self._barren_leases = 0
        #: The last that it has had.
        self.token = ""
        #: The rest of a batch during which the lease ran out.
        self.handed_back: Sequence[Message] = ()
        self.is_closed, self._warned_at = False, -math.inf
        self._connection, self._request, self._on_heartbeat = connection, request, on_heartbeat
        self._control = Control(connection)
        # By the program's own word: where it began, and what it has confirmed since.
        self._done_through = max(0, request.from_position - 1)
        # What `on_heartbeat` has raised.
        self._interruption: BaseException | None = None
        # A batch or an exception. The thread sets it only while it is `None`, and the reader only while it is not.
        self._outcome: Sequence[Message] | Exception | None = None
        # Only to wake the other side, so a token too many does no harm. These queues are safe against such exceptions.
        self._asked: SimpleQueue[None] = SimpleQueue()
        self._answered: SimpleQueue[None] = SimpleQueue()
        self._confirmations: SimpleQueue[tuple[ConfirmRequest, SimpleQueue[Exception | None]] | None] = SimpleQueue()
        for run in (self._run_reads, self._run_confirmations):
            threading.Thread(target=run, name="scree reader", daemon=True).start()

    def after(self, finished: Sequence[Message]) -> Sequence[Message]:
        """The next batch. It may be asked again after any exception."""
        while True:
            self.raise_if_interrupted()
            outcome = self._outcome
            if isinstance(outcome, StopIteration) or self.is_closed:
                raise StopIteration
            if isinstance(outcome, Exception):
                self._outcome = None
                raise outcome
            if outcome is finished:
                self._outcome = None
            elif outcome is not None:
                return outcome
            self._asked.put(None)
            self._answered.get()

    def raise_if_interrupted(self) -> None:
        if error := self._interruption:
            self._interruption = None
            raise error

    def confirm(self, request: ConfirmRequest) -> None:
        outcome: SimpleQueue[Exception | None] = SimpleQueue()
        self._confirmations.put((request, outcome))
        if error := Error("the reader is closed") if self.is_closed else outcome.get():
            raise error

    def close(self) -> None:
        self.is_closed = True
        self._confirmations.put(None)
        self._asked.put(None)
        self._answered.put(None)
        if not self._connection.is_inherited():
            self._connection.close()

    def _run_confirmations(self) -> None:
        # The receiver takes only the names in its config.
        highest: dict[str, ConfirmRequest] = {}
        reminded_at = time.monotonic()
        while True:
            if time.monotonic() - reminded_at >= _RECONFIRM_GAP_S:
                highest = {name: request for name, request in highest.items() if self._remind(request)}
                reminded_at = time.monotonic()
                if self._request.exclusive and not self.lease:
                    self._connection.prepare_short_calls()
            try:
                asked = self._confirmations.get(timeout=max(0, reminded_at + _RECONFIRM_GAP_S - time.monotonic()))
            except Empty:
                continue
            if asked is None:
                return
            request, outcome = asked
            try:
                self._confirm(request)
                outcome.put(None)
                # Only a mark shows that the positions are still of the history that was read.
                is_covered = request.after.position >= max(request.position, 1)
                if is_covered and request.position >= highest.get(request.reader, request).position:
                    highest[request.reader] = request
            except Exception as error:  # noqa: BLE001 - it is raised again in the caller's thread.
                outcome.put(error)

    def _remind(self, request: ConfirmRequest) -> bool:
        """Says whether to go on. A refusal is left to the read to report."""
        try:
            try:
                self._control.confirm(self._signed(request))
            except grpc.RpcError as error:
                raise_unless_transient(error)
                self._control.recover()
        except Exception:  # noqa: BLE001 - a closed channel has an exception of its own.
            return False
        return True

    def _signed(self, request: ConfirmRequest) -> ConfirmRequest:
        is_own = self._request.exclusive and request.reader == self._request.reader
        request.done_earlier = is_own and request.position <= self._done_through
        if request.done_earlier or not is_own:
            request.fencing_token = ""
        return request

    def _confirm(self, request: ConfirmRequest) -> None:
        while not self.is_closed:
            try:
                if self._control.confirm(self._signed(request)):
                    if request.reader == self._request.reader:
                        self._done_through = max(self._done_through, request.position)
                    return
            except grpc.RpcError as error:
                if is_fenced(error) and request.fencing_token:
                    raise Displaced("ABORTED", error.details() or "") from None
                self._handle_failure(error)
            self._control.recover()
        raise Error("the reader is closed")

    def _handle_failure(self, error: grpc.RpcError) -> None:
        raise_unless_transient(error)
        if time.monotonic() - self._warned_at >= _WARNING_GAP_S and not self.is_closed:
            self._warned_at = time.monotonic()
            _log.warning("waiting for the receiver: %s", self._connection.explain(error))

    def _run_heartbeats(self, on_heartbeat: Callable[[Heartbeat], object]) -> None:
        while not self.is_closed:
            next_at = time.monotonic() + _HEARTBEAT_GAP_S
            try:
                if not self._interruption and (heartbeat := self._control.heartbeat()) and not self.is_closed:
                    on_heartbeat(heartbeat)
            except BaseException as error:  # noqa: BLE001 - it is raised again in the reader's thread, `SystemExit` too.
                self._interruption = None if self.is_closed else error
                self._answered.put(None)
            time.sleep(max(0, next_at - time.monotonic()))

    def _run_reads(self) -> None:
        self._asked.put(self._asked.get())
        if self._on_heartbeat:
            arguments = [self._on_heartbeat]
            threading.Thread(target=self._run_heartbeats, args=arguments, name="scree heartbeats", daemon=True).start()
        batches = self._follow()
        while not self.is_closed:
            self._asked.get()
            if self._outcome is None:
                try:
                    self._outcome = next(batches)
                except Exception as error:  # noqa: BLE001 - it is raised again in the reader's thread.
                    # A reader that cannot go on must not keep its standby waiting.
                    self._set_lease(None)
                    self._outcome, batches = error, self._follow()
            self._answered.put(None)

    def _follow(self) -> Iterator[Sequence[Message]]:
        """Status OK may be a proxy's, and grpcio takes a message that is cut short before it for a clean end. So the
        end counts only if the receiver has named it, and it has been reached."""
        while not self.is_closed:
            try:
                end = yield from self._call()
                if self._request.stop_at_end and end is not None and end < self._request.from_position:
                    return
            except grpc.RpcError as error:
                self._handle_failure(error)
            self._set_lease(None)
            if self._barren_leases >= _BARREN_LEASES_MAX and not self.is_closed:
                self._barren_leases = 0
                time.sleep(_STANDBYS_TURN_S)
            self._connection.recover()

    def _call(self) -> Generator[Sequence[Message], None, int | None]:
        """Returns the position that the receiver names as the end."""
        if self._request.exclusive:
            self._request.fencing_token, self._request.done_through = self.token, self._done_through
            self._connection.prepare_short_calls()
        read = self._connection.call(lambda channel: channel.unary_stream(*_READ)(self._request, metadata=KEEPALIVES))
        with self._connection.watch(read) as responses:
            for response in responses:
                if response.HasField("end_position"):
                    return int(response.end_position)
                if self._request.exclusive and response.fencing_token:
                    self.token, self._request.from_position = response.fencing_token, response.from_position
                    self._set_lease(Lease(partial(self._control.renew, self._request.reader, self.token)))
                    self._barren_leases += not response.is_at_end
                if messages := list(response.messages):
                    for due, message in enumerate(messages, self._request.from_position):
                        if message.position != due:
                            raise Refused("DATA_LOSS", f"position {message.position} came in place of {due}")
                    self._request.from_position = messages[-1].position + 1
                    if (mark := _mark_of(messages[-1])) and mark.position > self._request.after.position:
                        self._request.after.CopyFrom(mark)
                    if not (yield from self._hand_out(messages)):
                        return None
        end = dict(read.trailing_metadata() or ()).get(_END, "")
        return int(end) if end.isdigit() else None

    def _hand_out(self, messages: Sequence[Message]) -> Generator[Sequence[Message], None, bool]:
        """Says whether all were taken. If the lease ends first, the next call asks for the rest again."""
        while messages:
            if self._request.exclusive:
                if not self.lease:
                    raise Refused("UNIMPLEMENTED", "this receiver has no exclusive readers")
                if not self.lease.is_held():
                    self._request.from_position = messages[0].position
                    return False
            self._barren_leases = 0
            yield messages
            messages, self.handed_back = self.handed_back, ()
        return True

    def _set_lease(self, lease: Lease | None) -> None:
        if self.lease:
            self.lease.release()
        self.lease = lease


def _mark_of(message: Message | None) -> Mark | None:
    return Mark(position=message.position, digest=message.digest) if message and message.digest else None
