"""What a message carries besides its payload, and what a reader makes of that."""

import time
from collections.abc import Iterable, Mapping

from ._native import SILENCE_MAX_MS
from .scree_pb2 import Attributes, Header, Heartbeat, Message


def attributes(
    *,
    valid_for: float | None = None,
    deadline: float | None = None,
    key: bytes | None = None,
    headers: Mapping[str, bytes | None] | Iterable[tuple[str, bytes | None]] = (),
) -> Attributes:
    """For `Producer.send`. Readers are not to act on the message after `deadline`, which is like `time.time()`, or
    once `valid_for` seconds have passed since this call."""
    if valid_for is not None:
        if deadline is not None:
            raise ValueError("give either valid_for or deadline")
        deadline = time.time() + valid_for
    pairs = headers.items() if isinstance(headers, Mapping) else headers
    return Attributes(
        deadline_unix_us=None if deadline is None else round(deadline * 1e6),
        key=key,
        headers=[Header(name=name, value=value) for name, value in pairs],
    )


def age(message: Message) -> float | None:
    """Seconds since the sender accepted it, as far as the two clocks agree. `None` if it was stored before format 4."""
    return max(0, time.time() - message.accepted_unix_us / 1e6) if message.HasField("accepted_unix_us") else None


def is_stale(message: Message, max_age: float | None = None) -> bool:
    """Whether its deadline has passed, or it is not known to be younger than `max_age`. Ask just before you act."""
    if message.attributes.HasField("deadline_unix_us") and message.attributes.deadline_unix_us < time.time() * 1e6:
        return True
    return max_age is not None and ((seconds := age(message)) is None or seconds > max_age)


def is_sender_alive(heartbeat: Heartbeat) -> bool:
    """Whether the sender is known to have run within 1.5 s. If not, it is dead or cut off."""
    return heartbeat.HasField("sender_heard_ms_ago") and heartbeat.sender_heard_ms_ago <= SILENCE_MAX_MS
