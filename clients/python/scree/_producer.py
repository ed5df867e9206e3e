"""Submits messages and sends them again, across refusals and restarts, until they are saved."""

import copy
import sys
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Self

import grpc

from ._channel import RETRY_GAP_S, Connection, raise_unless_transient
from ._errors import Error, Refused
from ._flight import Flight
from ._message import ATTRIBUTES_BYTES_MAX, stored_bytes
from ._silence import KEEPALIVES
from ._tls import Tls
from .scree_pb2 import Attributes, Bookmark, Refusal, SubmitRequest, SubmitResponse

PAYLOAD_BYTES_MAX = 64 << 10
_SUBMIT = "/scree.v1.Sender/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
# A ping waits behind all that is under way, which on a narrow line takes longer than it may. None is sent while answers
# keep coming, and each request has one. So a request is small, or else what the line has shown to carry in this time.
_REQUEST_TIME_S = 0.25
_SMALL_REQUEST_BYTES, _REQUEST_BYTES_MAX = 16 << 10, 1 << 20
# The sender takes no more in one request if any has attributes.
_REQUEST_MESSAGES_MAX = 64 << 10
# More than gRPC takes before the line has carried any of it.
_BUFFERED_BYTES_MAX = 4 << 20
# What protobuf adds to a short payload.
_FRAMING_BYTES = 2
# A call that owes an answer is asked for one after this long, and given up after as long again.
_SILENCE_MAX_S = 3


def dated_name(label: str) -> str:
    """A name for one run of a program. It is random, and shows its date so that the stream can forget it in time."""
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
    ):
        if first_seq is not None and first_seq < 1:
            raise ValueError("messages are numbered from 1")
        if after is not None and first_seq is not None:
            raise ValueError("give either after or first_seq")
        self.name = name
        #: For a later run's `after`. It is at `saved_through` or before.
        self.bookmark = Bookmark(seq=(first_seq or 1) - 1) if after is None else after
        #: This producer's own messages up to this number are in the stream.
        self.saved_through = self.bookmark.seq
        #: The proof of that, as `scree receipt verify` reads it.
        self.receipt = b""
        #: Why nothing is being saved, as far as the sender has said.
        self.obstacle: str | None = None
        self._must_be_new = after is None and first_seq is None
        # Where the backlog and each call start. It runs ahead of what is saved while repeats wait to be verified.
        self._start = self.bookmark
        self._unverifiable: Refusal | None = None
        self._backlog = _Backlog(self.saved_through, unsaved_max, unsaved_bytes_max)
        self._tickets: deque[Ticket] = deque()
        # Positions that take a search of the sender's log come late, and then this pushes back.
        self._tickets_max = 2 * unsaved_max
        # The highest that any call has sent, and the highest that the sender had before it was sent.
        self._sent_through = self._repeats_through = 0
        self._batch_max, self._flight = _REQUEST_MESSAGES_MAX, Flight()
        self._failure: Exception | None = None
        # A signal's handler can raise between a Condition's taking of its lock and the block, but not a bare lock's.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._connection = Connection(address, tls, sizes_window=False)
        threading.Thread(target=self._run, name=f"scree producer {name}", daemon=True).start()

    def send(self, payload: bytes, timeout: float | None = None, *, attributes: Attributes | None = None) -> int:
        """Returns the message's number, which says nothing yet of its fate. After a `TimeoutError` it was not taken.

        If a signal's handler raises, it may have been taken or not. So limit the wait with `timeout`, and not an alarm.
        """
        self._connection.refuse_if_inherited()
        payload = bytes(memoryview(payload))
        if len(payload) > PAYLOAD_BYTES_MAX:
            raise ValueError(f"a message has {len(payload)} bytes, and the limit is {PAYLOAD_BYTES_MAX}")
        if attributes is not None and (size := stored_bytes(attributes)) > ATTRIBUTES_BYTES_MAX:
            raise ValueError(f"a message's key and headers take {size} bytes, and the limit is {ATTRIBUTES_BYTES_MAX}")
        with self._lock:
            self._wait(self._has_room, timeout)
            # First, so that no exception can leave a message unnoticed.
            self._changed.notify_all()
            self._backlog.push(payload, attributes and copy.deepcopy(attributes))
            return self._backlog.last_seq

    def submit(self, payload: bytes, timeout: float | None = None, *, attributes: Attributes | None = None) -> "Ticket":
        """Like `send`, and the ticket tells where the message is saved."""
        self._connection.refuse_if_inherited()
        with self._lock:
            self._tickets.append(Ticket(self, self.send(payload, timeout, attributes=attributes)))
            return self._tickets[-1]

    def flush(self, seq: int | None = None, timeout: float | None = None) -> None:
        """Waits until message `seq` is saved, or else all that were sent. After a `TimeoutError` they still may be."""
        self._connection.refuse_if_inherited()
        with self._lock:
            goal = self._backlog.last_seq if seq is None else seq
            self._wait(lambda: self._has_answers_for(goal) or self._is_stuck(), timeout)
            if self._unverifiable and not self._has_proof_of(goal):
                raise Refused("UNVERIFIABLE", self._unverifiable.detail)

    def close(self) -> None:
        """Stops resending. What was not saved may still arrive, or not."""
        if not self._connection.is_inherited():
            self._fail(Error("the producer is closed"))
            self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Waits until all is saved, unless the block has raised."""
        try:
            if error_type is None:
                self.flush()
        finally:
            self.close()

    def _wait(self, is_done: Callable[[], bool], timeout: float | None) -> None:
        self._changed.wait_for(lambda: is_done() or self._failure, timeout)
        if not is_done():
            raise self._failure or TimeoutError(self.obstacle or "no receipt has come back")

    def _has_room(self) -> bool:
        # Once the log is pruned, no repeat's ticket is answered before the last repeat has been compared.
        is_repeating = self._backlog.last_seq < (self._repeats_through or 0)
        return (
            not self._failure and self._backlog.has_room() and (is_repeating or len(self._tickets) < self._tickets_max)
        )

    def _has_answers_for(self, seq: int) -> bool:
        return self._has_proof_of(seq) and not (self._tickets and self._tickets[0].seq <= seq)

    def _has_proof_of(self, seq: int) -> bool:
        """A producer that has resumed counts messages as saved before it has a receipt for them."""
        return self.saved_through >= seq and (seq == 0 or bool(self.receipt))

    def _is_stuck(self) -> bool:
        """The sender cannot verify what it has been sent, unless more follows."""
        return self._unverifiable is not None and self._unverifiable.next_seq > self._backlog.last_seq

    def _fail(self, failure: Exception) -> None:
        with self._lock:
            self._failure = self._failure or failure
            self._changed.notify_all()

    def _run(self) -> None:
        try:
            while not self._failure:
                self.obstacle = self._call()
                self._connection.recover()
        except Exception as failure:  # noqa: BLE001 - it is raised again in the threads that wait.
            self._fail(failure)

    def _pause(self) -> None:
        with self._lock:
            self._changed.wait_for(lambda: self._failure, RETRY_GAP_S)

    def _call(self) -> str:
        """Returns why it ended."""
        start = self._start.seq
        call = _Call(sent_through=start)
        submit = self._connection.call(lambda it: it.stream_stream(*_SUBMIT)(self._requests(call), metadata=KEEPALIVES))
        try:
            with self._connection.watch(submit) as answers:
                for answer in answers:
                    # grpcio makes an empty message of a body that is not gRPC.
                    if not answer.ByteSize():
                        return "the answer is not a sender's, or is one of a version that is too old"
                    with self._lock:
                        call.is_silent = call.is_asked = False
                        if answer.refusal.reason != Refusal.CATCHING_UP:
                            self._handle_counts(answer, call)
                        if answer.HasField("refusal") and (why := self._handle_refusal(answer.refusal, call)):
                            return why
                        self._changed.notify_all()
            return "the sender ended the call"
        except grpc.RpcError as error:
            raise_unless_transient(error)
            self._flight.note_cut(call.sent_through - start, self._start.seq - start)
            return f"the sender does not answer: {self._connection.explain(error)}"
        finally:
            with self._lock:
                call.is_over = True
                self._changed.notify_all()

    def _requests(self, call: "_Call") -> Iterator[SubmitRequest]:
        """The first is empty, and says where the call starts.

        If a proxy ends a call with no status, grpcio says so only once the requests have ended too. So they end when
        a question goes unanswered. A call that is merely slow is still answered until its messages are saved.
        """
        with self._lock:
            positions_from = call.ask_once_for(self._tickets)
        yield SubmitRequest(producer=self.name, first_seq=1, after=self._start, positions_from=positions_from)
        while True:
            with self._lock:
                call.is_silent = True
                is_due = self._changed.wait_for(
                    lambda: call.is_over or call.is_short_of(self._backlog.last_seq), _SILENCE_MAX_S
                )
                if not is_due and call.sent_through >= call.seq_max:
                    # The mesh is out. Messages must then wait at the sender, where their age counts.
                    self._flight, call.seq_max = Flight(), sys.maxsize
                    continue
                if not is_due and (not call.is_silent or self._has_proof_of(self._backlog.last_seq)):
                    continue
                if call.is_over or (call.is_asked and not is_due):
                    return
                first_seq = call.sent_through + 1
                messages_max, call.is_asked = min(self._batch_max, call.room()) if is_due else 0, not is_due
                payloads = self._backlog.batch(first_seq, messages_max, call.request_bytes())
                call.sent_through += len(payloads)
                self._sent_through = max(self._sent_through, call.sent_through)
                call.sent_bytes += sum(map(len, payloads))
                call.batch_largest = max(call.batch_largest, len(payloads))
                attributes = self._backlog.attributes(range(first_seq, first_seq + len(payloads)))
                positions_from = call.ask_once_for(self._tickets)
            yield SubmitRequest(
                producer=self.name,
                first_seq=first_seq,
                payloads=payloads,
                attributes=attributes,
                positions_from=positions_from,
            )

    def _handle_counts(self, answer: SubmitResponse, call: "_Call") -> None:
        accepted, saved = answer.accepted_through, max(self.saved_through, self._start.seq)
        if not answer.HasField("verified_through"):
            raise Error("the sender is too old to tell whose messages it has saved")
        if max(answer.bookmark.seq, answer.verified_through) > self._backlog.last_seq:
            raise Error("the sender vouches for messages that it was never sent")
        if self._must_be_new and accepted > self._sent_through:
            raise Error(f"the sender already has {accepted} messages from {self.name}: take a new name, or resume")
        if accepted < saved:
            raise Error(f"{saved} messages should be saved, but the sender knows of only {accepted}")
        if accepted > self._sent_through:
            self._repeats_through = accepted
        call.note_accepted(accepted)
        call.may_send = True
        if answer.HasField("bookmark") and answer.bookmark.seq >= self._start.seq:
            self._flight.note_passed(answer.bookmark.seq - self._start.seq)
            self._start = answer.bookmark
            self._backlog.release_through(self._start.seq)
            call.sent_through = max(call.sent_through, self._start.seq)
        call.seq_max = self._start.seq + self._flight.limit
        # A number alone claims only that so many are saved. A checksum also says which.
        proven_through = answer.verified_through if self.bookmark.checksum else answer.saved_through
        if answer.verified_through > self.saved_through:
            self.saved_through, self.receipt, self.obstacle = answer.verified_through, answer.receipt, None
        elif not self.receipt and proven_through >= self.saved_through:
            self.receipt = answer.receipt
        if self._start.seq <= self.saved_through:
            self.bookmark = self._start
        for run in answer.positions:
            while self._tickets and 0 <= (index := self._tickets[0].seq - run.first_seq) < run.count:
                self._tickets.popleft()._position = (
                    run.first_position + index if run.HasField("first_position") else None
                )

    def _handle_refusal(self, refusal: Refusal, call: "_Call") -> str | None:
        """Returns why the call must end, if it must."""
        reason = Refusal.Reason.Name(refusal.reason if refusal.reason in Refusal.Reason.values() else 0)
        why = f"{reason}: {refusal.detail}"
        match refusal.reason:
            case Refusal.WINDOW_FULL:  # A new call would have to send the whole window again.
                call.allowance = max(1, (call.sent_through - refusal.next_seq + 1) // 2)
                self.obstacle, call.may_send = why, False
                self._changed.notify_all()
                self._pause()
                call.sent_through, call.may_send = max(refusal.next_seq - 1, self._start.seq), True
            case Refusal.OUT_OF_SEQUENCE:  # That is how the requests behind a refused one fare.
                pass
            case Refusal.UNVERIFIABLE if self._start.checksum:
                self.obstacle, self._unverifiable = why, refusal
            case Refusal.TOO_LARGE if call.batch_largest > 1:  # The sender's whole window may be smaller.
                self._batch_max = call.batch_largest // 2
                return why
            case Refusal.TOO_LARGE | Refusal.UNVERIFIABLE:
                raise Refused(reason, refusal.detail)
            case _:
                return why
        return None


class Ticket:
    """Stands for one submitted message, whose number is `seq`."""

    def __init__(self, producer: Producer, seq: int):
        self.seq, self._producer = seq, producer
        self._position: int | None = None

    def position(self, timeout: float | None = None) -> int | None:
        """Waits as `Producer.flush` does. `None` is only for a message that was saved long before, if the sender has
        pruned or lost that part of its log."""
        self._producer.flush(self.seq, timeout)
        return self._position


@dataclass
class _Call:
    sent_through: int
    #: Not until the sender has answered, nor during a pause.
    may_send: bool = False
    accepted_through: int = 0
    #: How many may be sent beyond that. It halves with each WINDOW_FULL and grows with each message accepted, so that
    #: other producers cannot keep a request from ever fitting.
    allowance: int = sys.maxsize
    seq_max: int = sys.maxsize
    batch_largest: int = 0
    sent_bytes: int = 0
    began: float = field(default_factory=time.monotonic)
    #: Any answer clears these two.
    is_silent: bool = False
    is_asked: bool = False
    is_over: bool = False
    has_asked_for_positions: bool = False

    def ask_once_for(self, tickets: Sequence[Ticket]) -> int:
        """A request's `positions_from`."""
        if self.has_asked_for_positions or not tickets:
            return 0
        self.has_asked_for_positions = True
        return tickets[0].seq

    def is_short_of(self, seq: int) -> bool:
        return self.may_send and self.sent_through < seq and self.room() > 0

    def room(self) -> int:
        return min(self.accepted_through + self.allowance, self.seq_max) - self.sent_through

    def request_bytes(self) -> float:
        rate = (self.sent_bytes - _BUFFERED_BYTES_MAX) / (time.monotonic() - self.began + _REQUEST_TIME_S)
        return min(max(rate * _REQUEST_TIME_S, _SMALL_REQUEST_BYTES), _REQUEST_BYTES_MAX)

    def note_accepted(self, seq: int) -> None:
        count = max(0, seq - self.accepted_through)
        self.accepted_through += count
        self.allowance += count


class _Backlog:
    """Kept until saved, not just accepted: a sender that loses its disk forgets what it had only accepted."""

    def __init__(self, last_seq: int, messages_max: int, bytes_max: int):
        self.last_seq = last_seq
        self._payloads: dict[int, bytes] = {}
        # With their size, for the messages that have any.
        self._attributes: dict[int, tuple[Attributes, int]] = {}
        self._bytes = 0
        self._messages_max, self._bytes_max = messages_max, bytes_max

    def has_room(self) -> bool:
        return len(self._payloads) < self._messages_max and self._bytes < self._bytes_max

    def push(self, payload: bytes, attributes: Attributes | None) -> None:
        size = attributes.ByteSize() if attributes else 0
        self._bytes += len(payload) + size
        self.last_seq += 1
        self._payloads[self.last_seq] = payload
        if attributes is not None:
            self._attributes[self.last_seq] = attributes, size

    def release_through(self, seq: int) -> None:
        for saved in range(self.last_seq - len(self._payloads) + 1, min(seq, self.last_seq) + 1):
            self._bytes -= len(self._payloads.pop(saved))
            if saved in self._attributes:
                self._bytes -= self._attributes.pop(saved)[1]

    def attributes(self, seqs: range) -> list[Attributes]:
        """None, or one for each."""
        if not self._attributes or self._attributes.keys().isdisjoint(seqs):
            return []
        return [self._attributes[seq][0] if seq in self._attributes else Attributes() for seq in seqs]

    def batch(self, first_seq: int, messages_max: int, bytes_max: float) -> list[bytes]:
        """As many as fit one request, and at least one."""
        payloads: list[bytes] = []
        size = 0
        for seq in range(first_seq, min(first_seq + messages_max, self.last_seq + 1)):
            size += _FRAMING_BYTES + len(self._payloads[seq])
            if seq in self._attributes:
                size += self._attributes[seq][1]
            if payloads and size > bytes_max:
                break
            payloads.append(self._payloads[seq])
        return payloads
