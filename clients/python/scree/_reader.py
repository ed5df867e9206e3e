"""Reads the stream in order, and picks up where it was when the receiver restarts."""

import logging
import math
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterator, Sequence
from queue import Empty, SimpleQueue
from typing import Self

import grpc

from ._channel import Connection, raise_unless_transient
from ._errors import Error, Refused
from ._lease import Lease
from ._tls import Tls
from .scree_pb2 import ConfirmRequest, Heartbeat, Mark, Message, ReadRequest, ReadResponse

_READ = "/scree.v1.Receiver/Read", ReadRequest.SerializeToString, ReadResponse.FromString
_CONFIRM = "/scree.v1.Receiver/Confirm", ConfirmRequest.SerializeToString
# The trailer that names the last position. A header of this name says that it will come.
_END = "scree-end"
# A receiver that crashes or loses its disk can forget a confirmation, so each name's highest is repeated this often.
_RECONFIRM_GAP_S = 5
# The warning of an outage is repeated, since its cause can change.
_WARNING_GAP_S = 10
# With heartbeats this often, a dead sender shows within 2 s.
_HEARTBEAT_MS = 250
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
    after what the name has confirmed. `on_heartbeat` is called four times a second while the iteration waits, on
    another thread. No heartbeat comes while the receiver is away.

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
            heartbeat_ms=_HEARTBEAT_MS if on_heartbeat else 0,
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
            message, position = batch[index], batch[index].position + 1
            # Signals' handlers and other threads run only at calls and loops, so none may come before the `return`.
            if batch is self._batch and index == self._index:
                self.position, self._last, self._index = position, message, index + 1
                return message

    @property
    def mark(self) -> Mark | None:
        """Of the last message yielded, to be kept with its effect."""
        return _mark_of(self._last) or self._after

    @property
    def fencing_token(self) -> str | None:
        """Of the last message yielded, if the reader is exclusive. Whatever acts on that is to refuse a token that is
        lower than any that it has seen."""
        return lease.token if (lease := self._feed.lease) else None

    def confirm(self, name: str, position: int) -> None:
        """Lets both endpoints prune through `position`, as far as the reader of this name is concerned. An exclusive
        reader that is without its lease keeps the confirmation until it has that again."""
        self._connection.refuse_if_inherited()
        # A reader that began before its own `after` has had that message too.
        after = self._after if self._after and self._after.position >= self.position else self.mark
        self._feed.confirm(ConfirmRequest(reader=name, position=position, after=after))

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
        #: The rest of a batch during which the lease ran out.
        self.handed_back: Sequence[Message] = ()
        self.is_closed, self._is_end_named, self._warned_at = False, False, -math.inf
        self._connection, self._request, self._on_heartbeat = connection, request, on_heartbeat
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
                if signed := self._with_token(request):
                    self._call_confirm(signed)
            except grpc.RpcError as error:
                raise_unless_transient(error)
                self._connection.recover()
        except Exception:  # noqa: BLE001 - a closed channel has an exception of its own.
            return False
        return True

    def _with_token(self, request: ConfirmRequest) -> ConfirmRequest | None:
        """`None` if it needs one, and there is none."""
        if self._request.exclusive and request.reader == self._request.reader:
            if not (lease := self.lease):
                return None
            request.fencing_token = lease.token
        return request

    def _renew(self, token: str) -> bool:
        try:
            return self._call_confirm(ConfirmRequest(reader=self._request.reader, fencing_token=token))
        except grpc.RpcError as error:
            if _is_fenced(error):
                raise
            raise_unless_transient(error)
            return False

    def _call_confirm(self, request: ConfirmRequest) -> bool:
        """Says whether a whole answer came."""
        call: grpc.Future[bytes]
        call = self._connection.call(lambda channel: channel.unary_unary(*_CONFIRM).future(request))
        try:
            return call.result() is not None
        except grpc.FutureCancelledError:
            return False

    def _confirm(self, request: ConfirmRequest) -> None:
        while not self.is_closed:
            try:
                if not self._with_token(request) or self._call_confirm(request):
                    return
            except grpc.RpcError as error:
                if _is_fenced(error) and request.fencing_token:
                    return
                self._handle_failure(error)
            self._connection.recover()
        raise Error("the reader is closed")

    def _handle_failure(self, error: grpc.RpcError) -> None:
        raise_unless_transient(error)
        if time.monotonic() - self._warned_at >= _WARNING_GAP_S and not self.is_closed:
            self._warned_at = time.monotonic()
            _log.warning("waiting for the receiver: %s", self._connection.explain(error))

    def _run_reads(self) -> None:
        batches = self._follow()
        while not self.is_closed:
            self._asked.get()
            if self._outcome is None:
                try:
                    self._outcome = next(batches)
                except Exception as error:  # noqa: BLE001 - it is raised again in the reader's thread.
                    self._outcome, batches = error, self._follow()
            self._answered.put(None)

    def _follow(self) -> Iterator[Sequence[Message]]:
        """grpcio takes a message that is cut short before status OK for a clean end. So an end counts only if the
        position that the receiver names has been reached. If it promises none, it takes a second call that ends well."""
        has_ended = False
        while not self.is_closed:
            try:
                end = yield from self._call()
                is_whole = has_ended and not self._is_end_named if end is None else self._request.from_position > end
                if self._request.stop_at_end and is_whole:
                    return
                has_ended = True
            except grpc.RpcError as error:
                self._handle_failure(error)
            self._connection.recover()

    def _call(self) -> Generator[Sequence[Message], None, int | None]:
        """Returns the position that the receiver names as the end."""
        if self.lease and not self.lease.is_running():
            # Or it would stand by for itself.
            self._set_lease(None)
        self._request.fencing_token = self.lease.token if self.lease else ""
        responses = self._connection.call(lambda channel: channel.unary_stream(*_READ)(self._request))
        with self._connection.watch(responses):
            self._is_end_named |= _END in dict(responses.initial_metadata() or ())
            for response in responses:
                if self._on_heartbeat and response.HasField("heartbeat"):
                    self._on_heartbeat(response.heartbeat)
                if self._request.exclusive and response.fencing_token:
                    self._request.from_position = max(self._request.from_position, response.from_position)
                    self._set_lease(response.fencing_token)
                if messages := list(response.messages):
                    for due, message in enumerate(messages, self._request.from_position):
                        if message.position != due:
                            raise Refused("DATA_LOSS", f"position {message.position} came in place of {due}")
                    self._request.from_position = messages[-1].position + 1
                    if (mark := _mark_of(messages[-1])) and mark.position > self._request.after.position:
                        self._request.after.CopyFrom(mark)
                    if not (yield from self._hand_out(messages)):
                        return None
        end = dict(responses.trailing_metadata() or ()).get(_END, "")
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
            yield messages
            messages, self.handed_back = self.handed_back, ()
        return True

    def _set_lease(self, token: str | None) -> None:
        # After a failover the receiver takes a call's token on trust. If it ran out meanwhile, another may be active.
        is_late = self.lease is not None and self.lease.token != token and not self.lease.is_running()
        if self.lease:
            self.lease.release()
        self.lease = Lease(token, lambda: self._renew(token), is_late) if token else None


def _is_fenced(error: grpc.RpcError) -> bool:
    return error.code() == grpc.StatusCode.ABORTED


def _mark_of(message: Message | None) -> Mark | None:
    return Mark(position=message.position, digest=message.digest) if message and message.digest else None
