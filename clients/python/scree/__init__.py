"""A client for Scree that rides out the restarts of either endpoint."""

from ._errors import Error, Refused, Unreachable
from ._producer import PAYLOAD_BYTES_MAX, Producer, dated_name
from ._reader import Reader
from ._tls import Tls
from .scree_pb2 import Bookmark, Mark, Message

__all__ = [
    "PAYLOAD_BYTES_MAX",
    "Bookmark",
    "Error",
    "Mark",
    "Message",
    "Producer",
    "Reader",
    "Refused",
    "Tls",
    "Unreachable",
    "dated_name",
]
