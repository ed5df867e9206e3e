from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class SubmitRequest(_message.Message):
    __slots__ = ("producer", "first_seq", "payloads", "after")
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    producer: str
    first_seq: int
    payloads: _containers.RepeatedScalarFieldContainer[bytes]
    after: Bookmark
    def __init__(self, producer: _Optional[str] = ..., first_seq: _Optional[int] = ..., payloads: _Optional[_Iterable[bytes]] = ..., after: _Optional[_Union[Bookmark, _Mapping]] = ...) -> None: ...

class Bookmark(_message.Message):
    __slots__ = ("seq", "checksum")
    SEQ_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    seq: int
    checksum: bytes
    def __init__(self, seq: _Optional[int] = ..., checksum: _Optional[bytes] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("accepted_through", "saved_through", "refusal", "receipt", "verified_through", "bookmark")
    ACCEPTED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    SAVED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    VERIFIED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    accepted_through: int
    saved_through: int
    refusal: Refusal
    receipt: bytes
    verified_through: int
    bookmark: Bookmark
    def __init__(self, accepted_through: _Optional[int] = ..., saved_through: _Optional[int] = ..., refusal: _Optional[_Union[Refusal, _Mapping]] = ..., receipt: _Optional[bytes] = ..., verified_through: _Optional[int] = ..., bookmark: _Optional[_Union[Bookmark, _Mapping]] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("reason", "next_seq", "detail")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REASON_UNSPECIFIED: _ClassVar[Refusal.Reason]
        WINDOW_FULL: _ClassVar[Refusal.Reason]
        OUT_OF_SEQUENCE: _ClassVar[Refusal.Reason]
        TOO_LARGE: _ClassVar[Refusal.Reason]
        CATCHING_UP: _ClassVar[Refusal.Reason]
        STORAGE_FAILED: _ClassVar[Refusal.Reason]
        UNVERIFIABLE: _ClassVar[Refusal.Reason]
    REASON_UNSPECIFIED: Refusal.Reason
    WINDOW_FULL: Refusal.Reason
    OUT_OF_SEQUENCE: Refusal.Reason
    TOO_LARGE: Refusal.Reason
    CATCHING_UP: Refusal.Reason
    STORAGE_FAILED: Refusal.Reason
    UNVERIFIABLE: Refusal.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQ_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    reason: Refusal.Reason
    next_seq: int
    detail: str
    def __init__(self, reason: _Optional[_Union[Refusal.Reason, str]] = ..., next_seq: _Optional[int] = ..., detail: _Optional[str] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("from_position", "allow_behind", "stop_at_end", "reader", "after")
    FROM_POSITION_FIELD_NUMBER: _ClassVar[int]
    ALLOW_BEHIND_FIELD_NUMBER: _ClassVar[int]
    STOP_AT_END_FIELD_NUMBER: _ClassVar[int]
    READER_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    from_position: int
    allow_behind: bool
    stop_at_end: bool
    reader: str
    after: Mark
    def __init__(self, from_position: _Optional[int] = ..., allow_behind: bool = ..., stop_at_end: bool = ..., reader: _Optional[str] = ..., after: _Optional[_Union[Mark, _Mapping]] = ...) -> None: ...

class Mark(_message.Message):
    __slots__ = ("position", "digest")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    position: int
    digest: bytes
    def __init__(self, position: _Optional[int] = ..., digest: _Optional[bytes] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("messages",)
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[Message]
    def __init__(self, messages: _Optional[_Iterable[_Union[Message, _Mapping]]] = ...) -> None: ...

class Message(_message.Message):
    __slots__ = ("position", "producer", "seq", "payload", "digest")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    position: int
    producer: str
    seq: int
    payload: bytes
    digest: bytes
    def __init__(self, position: _Optional[int] = ..., producer: _Optional[str] = ..., seq: _Optional[int] = ..., payload: _Optional[bytes] = ..., digest: _Optional[bytes] = ...) -> None: ...

class ConfirmRequest(_message.Message):
    __slots__ = ("reader", "position", "after")
    READER_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    reader: str
    position: int
    after: Mark
    def __init__(self, reader: _Optional[str] = ..., position: _Optional[int] = ..., after: _Optional[_Union[Mark, _Mapping]] = ...) -> None: ...

class ConfirmResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ResetReaderRequest(_message.Message):
    __slots__ = ("reader",)
    READER_FIELD_NUMBER: _ClassVar[int]
    reader: str
    def __init__(self, reader: _Optional[str] = ...) -> None: ...

class ResetReaderResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
