"""A client for Scree that rides out the restarts of either endpoint."""

from ._connection import Tls
from ._errors import Displaced, Error, Refused, Unreachable
from ._message import age, attributes, is_sender_alive, is_stale
from ._native import ATTRIBUTES_BYTES_MAX, PAYLOAD_BYTES_MAX
from ._producer import Producer, Ticket, dated_name
from ._reader import Reader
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
