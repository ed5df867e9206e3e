"""A client for Scree that rides out the restarts of either endpoint."""

from ._errors import Displaced, Error, Refused, Unreachable
from ._message import ATTRIBUTES_BYTES_MAX, age, attributes, is_sender_alive, is_stale
from ._producer import PAYLOAD_BYTES_MAX, Producer, Ticket, dated_name
from ._reader import Reader
from ._tls import Tls
from .scree_pb2 import Attributes, Bookmark, Heartbeat, Mark, Message

__all__ = [
    "ATTRIBUTES_BYTES_MAX",
    "PAYLOAD_BYTES_MAX",
    "Attributes",
    "Bookmark",
    "Displaced",
    "Error",
    "Heartbeat",
    "Mark",
    "Message",
    "Producer",
    "Reader",
    "Refused",
    "Ticket",
    "Tls",
    "Unreachable",
    "age",
    "attributes",
    "dated_name",
    "is_sender_alive",
    "is_stale",
]
