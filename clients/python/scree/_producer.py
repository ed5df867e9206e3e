"""Submits messages and sends them again, across refusals and restarts, until they are saved."""

import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Self

import grpc

from ._channel import RETRY_GAP_S, Error, Refused, Tls, connect, raise_unless_transient
from .scree_pb2 import Refusal, SubmitRequest, SubmitResponse

PAYLOAD_BYTES_MAX = 64 << 10
_REQUEST_BYTES_MAX = 1 << 20


class Producer:
    """Numbers its messages, and keeps each until the receiver has signed for it. Any thread may use it.

    The sender skips a number that it already has under this name. That makes a resend safe, and would make a new
    message under an old number vanish. So the name must be new, unless `first_seq` is given: the first message then has
    that number, all before it must be saved, and from there on the program repeats what it may have sent before.

    `send` blocks while `unsaved_max` messages or `unsaved_bytes_max` bytes wait to be saved.
    """

    def __init__(
        self,
        address: str,
        name: str,
        *,
        first_seq: int | None = None,
        tls: Tls | None = None,
        unsaved_max: int = 64 << 10,
        unsaved_bytes_max: int = 64 << 20,
    ):
        if first_seq is not None and first_seq < 1:
            raise ValueError("messages are numbered from 1")
        self.name = name
        #: The messages up to this number are saved.
        self.saved_through = (first_seq or 1) - 1
        #: The proof of that, as `scree receipt verify` reads it.
        self.receipt = b""
        #: Why nothing is being saved, as far as the sender has said.
        self.obstacle: str | None = None
        self._must_be_new = first_seq is None
        self._backlog = _Backlog(self.saved_through, unsaved_max, unsaved_bytes_max)
        self._batch_max = unsaved_max
        self._failure: Exception | None = None
        self._changed = threading.Condition()
        self._channel = connect(address, tls)
        self._submit = self._channel.stream_stream(
            "/scree.v1.Sender/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
        )
        threading.Thread(target=self._run, name=f"scree producer {name}", daemon=True).start()

    def send(self, payload: bytes, timeout: float | None = None) -> int:
        """Returns the message's number, which says nothing yet of its fate. After a `TimeoutError` it was not taken."""
        payload = bytes(memoryview(payload))
        if len(payload) > PAYLOAD_BYTES_MAX:
            raise ValueError(f"a message has {len(payload)} bytes, and the limit is {PAYLOAD_BYTES_MAX}")
        with self._changed:
            self._wait(lambda: not self._failure and self._backlog.has_room(), timeout)
            self._backlog.push(payload)
            self._backlog.release_through(self.saved_through)
            self._changed.notify_all()
            return self._backlog.last_seq

    def flush(self, seq: int | None = None, timeout: float | None = None) -> None:
        """Waits until message `seq` is saved, or else all that were sent. After a `TimeoutError` they still may be."""
        with self._changed:
            goal = self._backlog.last_seq if seq is None else seq
            self._wait(lambda: self.saved_through >= goal, timeout)

    def close(self) -> None:
        """Stops resending. What was not saved may still arrive, or not."""
        self._fail(Error("the producer is closed"))
        self._channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type, *_) -> None:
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

    def _fail(self, failure: Exception) -> None:
        with self._changed:
            self._failure = self._failure or failure
            self._changed.notify_all()

    def _run(self) -> None:
        try:
            while not self._failure:
                self.obstacle = self._call()
                with self._changed:
                    self._changed.wait_for(lambda: self._failure, RETRY_GAP_S)
        except Exception as failure:  # noqa: BLE001 - it is raised again in the threads that wait.
            self._fail(failure)

    def _call(self) -> str:
        """Returns why it ended. A refusal ends it too, since the requests behind the refused one would all fail."""
        call = _Call()
        answers = self._submit(self._requests(call))
        try:
            for answer in answers:
                if answer.HasField("refusal"):
                    return self._handle_refusal(answer.refusal, call)
                with self._changed:
                    self._handle_answer(answer, call)
                    self._changed.notify_all()
            return "the sender ended the call"
        except grpc.RpcError as error:
            raise_unless_transient(error)
            return f"the sender does not answer: {error.details()}"
        finally:
            answers.cancel()
            with self._changed:
                call.is_over = True
                self._changed.notify_all()

    def _requests(self, call: "_Call") -> Iterator[SubmitRequest]:
        """The first is empty, and asks where to go on from."""
        yield SubmitRequest(producer=self.name, first_seq=1)
        while True:
            with self._changed:
                self._changed.wait_for(lambda: call.is_over or call.is_short_of(self._backlog.last_seq))
                if call.is_over:
                    return
                first_seq = call.sent_through + 1
                payloads = self._backlog.batch(first_seq, self._batch_max)
                call.sent_through += len(payloads)
                call.batch_largest = max(call.batch_largest, len(payloads))
            yield SubmitRequest(producer=self.name, first_seq=first_seq, payloads=payloads)

    def _handle_answer(self, answer: SubmitResponse, call: "_Call") -> None:
        accepted = answer.accepted_through
        if self._must_be_new and accepted:
            raise Error(
                f"the sender already has {accepted} messages from {self.name}: take a new name, or give first_seq"
            )
        if accepted < self.saved_through:
            raise Error(f"{self.saved_through} messages should be saved, but the sender knows of only {accepted}")
        self._must_be_new = False
        call.sent_through = max(call.sent_through or 0, accepted)
        if answer.saved_through > self.saved_through:
            self.saved_through, self.receipt, self.obstacle = answer.saved_through, answer.receipt, None
            self._backlog.release_through(self.saved_through)

    def _handle_refusal(self, refusal: Refusal, call: "_Call") -> str:
        reason = Refusal.Reason.Name(refusal.reason)
        # The sender's whole window may be smaller than a request.
        if refusal.reason == Refusal.TOO_LARGE:
            self._batch_max = call.batch_largest // 2
            if not self._batch_max:
                raise Refused(reason, refusal.detail)
        return f"{reason}: {refusal.detail}"


@dataclass
class _Call:
    #: `None` until the sender has said how far it has got.
    sent_through: int | None = None
    batch_largest: int = 0
    is_over: bool = False

    def is_short_of(self, seq: int) -> bool:
        return self.sent_through is not None and self.sent_through < seq


class _Backlog:
    """Kept until saved, not just accepted: a sender that loses its disk forgets what it had only accepted."""

    def __init__(self, last_seq: int, messages_max: int, bytes_max: int):
        self.last_seq = last_seq
        self._payloads: dict[int, bytes] = {}
        self._bytes = 0
        self._messages_max, self._bytes_max = messages_max, bytes_max

    def has_room(self) -> bool:
        return len(self._payloads) < self._messages_max and self._bytes < self._bytes_max

    def push(self, payload: bytes) -> None:
        self.last_seq += 1
        self._payloads[self.last_seq] = payload
        self._bytes += len(payload)

    def release_through(self, seq: int) -> None:
        for saved in range(self.last_seq - len(self._payloads) + 1, min(seq, self.last_seq) + 1):
            self._bytes -= len(self._payloads.pop(saved))

    def batch(self, first_seq: int, messages_max: int) -> list[bytes]:
        """As many as fit one request."""
        payloads, size = [], 0
        for seq in range(first_seq, min(first_seq + messages_max, self.last_seq + 1)):
            size += len(self._payloads[seq])
            if size > _REQUEST_BYTES_MAX:
                break
            payloads.append(self._payloads[seq])
        return payloads
