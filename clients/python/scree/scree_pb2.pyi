from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class SubmitRequest(_message.Message):
    __slots__ = ("producer", "first_seq", "payloads", "after", "attributes", "positions_from", "stream")
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FROM_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    producer: str
    first_seq: int
    payloads: _containers.RepeatedScalarFieldContainer[bytes]
    after: Bookmark
    attributes: _containers.RepeatedCompositeFieldContainer[Attributes]
    positions_from: int
    stream: str
    def __init__(self, producer: _Optional[str] = ..., first_seq: _Optional[int] = ..., payloads: _Optional[_Iterable[bytes]] = ..., after: _Optional[_Union[Bookmark, _Mapping]] = ..., attributes: _Optional[_Iterable[_Union[Attributes, _Mapping]]] = ..., positions_from: _Optional[int] = ..., stream: _Optional[str] = ...) -> None: ...

class Attributes(_message.Message):
    __slots__ = ("deadline_unix_us", "created_unix_us", "key", "headers", "is_null", "is_time_of_attempt")
    DEADLINE_UNIX_US_FIELD_NUMBER: _ClassVar[int]
    CREATED_UNIX_US_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    IS_NULL_FIELD_NUMBER: _ClassVar[int]
    IS_TIME_OF_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    deadline_unix_us: int
    created_unix_us: int
    key: bytes
    headers: _containers.RepeatedCompositeFieldContainer[Header]
    is_null: bool
    is_time_of_attempt: bool
    def __init__(self, deadline_unix_us: _Optional[int] = ..., created_unix_us: _Optional[int] = ..., key: _Optional[bytes] = ..., headers: _Optional[_Iterable[_Union[Header, _Mapping]]] = ..., is_null: bool = ..., is_time_of_attempt: bool = ...) -> None: ...

class Header(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: bytes
    def __init__(self, name: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...

class Bookmark(_message.Message):
    __slots__ = ("seq", "checksum")
    SEQ_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    seq: int
    checksum: bytes
    def __init__(self, seq: _Optional[int] = ..., checksum: _Optional[bytes] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("accepted_through", "saved_through", "refusal", "receipt", "verified_through", "bookmark", "positions", "is_keepalive", "stream")
    ACCEPTED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    SAVED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    VERIFIED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    IS_KEEPALIVE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    accepted_through: int
    saved_through: int
    refusal: Refusal
    receipt: bytes
    verified_through: int
    bookmark: Bookmark
    positions: _containers.RepeatedCompositeFieldContainer[Placement]
    is_keepalive: bool
    stream: str
    def __init__(self, accepted_through: _Optional[int] = ..., saved_through: _Optional[int] = ..., refusal: _Optional[_Union[Refusal, _Mapping]] = ..., receipt: _Optional[bytes] = ..., verified_through: _Optional[int] = ..., bookmark: _Optional[_Union[Bookmark, _Mapping]] = ..., positions: _Optional[_Iterable[_Union[Placement, _Mapping]]] = ..., is_keepalive: bool = ..., stream: _Optional[str] = ...) -> None: ...

class Placement(_message.Message):
    __slots__ = ("first_seq", "count", "first_position")
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    first_seq: int
    count: int
    first_position: int
    def __init__(self, first_seq: _Optional[int] = ..., count: _Optional[int] = ..., first_position: _Optional[int] = ...) -> None: ...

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
    __slots__ = ("from_position", "allow_behind", "stop_at_end", "reader", "after", "heartbeat_ms", "exclusive", "fencing_token", "done_through", "wants_end_position", "stream")
    FROM_POSITION_FIELD_NUMBER: _ClassVar[int]
    ALLOW_BEHIND_FIELD_NUMBER: _ClassVar[int]
    STOP_AT_END_FIELD_NUMBER: _ClassVar[int]
    READER_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_MS_FIELD_NUMBER: _ClassVar[int]
    EXCLUSIVE_FIELD_NUMBER: _ClassVar[int]
    FENCING_TOKEN_FIELD_NUMBER: _ClassVar[int]
    DONE_THROUGH_FIELD_NUMBER: _ClassVar[int]
    WANTS_END_POSITION_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    from_position: int
    allow_behind: bool
    stop_at_end: bool
    reader: str
    after: Mark
    heartbeat_ms: int
    exclusive: bool
    fencing_token: str
    done_through: int
    wants_end_position: bool
    stream: str
    def __init__(self, from_position: _Optional[int] = ..., allow_behind: bool = ..., stop_at_end: bool = ..., reader: _Optional[str] = ..., after: _Optional[_Union[Mark, _Mapping]] = ..., heartbeat_ms: _Optional[int] = ..., exclusive: bool = ..., fencing_token: _Optional[str] = ..., done_through: _Optional[int] = ..., wants_end_position: bool = ..., stream: _Optional[str] = ...) -> None: ...

class Mark(_message.Message):
    __slots__ = ("position", "digest")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    position: int
    digest: bytes
    def __init__(self, position: _Optional[int] = ..., digest: _Optional[bytes] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("messages", "heartbeat", "fencing_token", "from_position", "end_position", "is_keepalive", "is_at_end", "stream")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    FENCING_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FROM_POSITION_FIELD_NUMBER: _ClassVar[int]
    END_POSITION_FIELD_NUMBER: _ClassVar[int]
    IS_KEEPALIVE_FIELD_NUMBER: _ClassVar[int]
    IS_AT_END_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[Message]
    heartbeat: Heartbeat
    fencing_token: str
    from_position: int
    end_position: int
    is_keepalive: bool
    is_at_end: bool
    stream: str
    def __init__(self, messages: _Optional[_Iterable[_Union[Message, _Mapping]]] = ..., heartbeat: _Optional[_Union[Heartbeat, _Mapping]] = ..., fencing_token: _Optional[str] = ..., from_position: _Optional[int] = ..., end_position: _Optional[int] = ..., is_keepalive: bool = ..., is_at_end: bool = ..., stream: _Optional[str] = ...) -> None: ...

class Heartbeat(_message.Message):
    __slots__ = ("end_position", "sender_heard_ms_ago", "catching_up", "sent_unix_us")
    END_POSITION_FIELD_NUMBER: _ClassVar[int]
    SENDER_HEARD_MS_AGO_FIELD_NUMBER: _ClassVar[int]
    CATCHING_UP_FIELD_NUMBER: _ClassVar[int]
    SENT_UNIX_US_FIELD_NUMBER: _ClassVar[int]
    end_position: int
    sender_heard_ms_ago: int
    catching_up: bool
    sent_unix_us: int
    def __init__(self, end_position: _Optional[int] = ..., sender_heard_ms_ago: _Optional[int] = ..., catching_up: bool = ..., sent_unix_us: _Optional[int] = ...) -> None: ...

class Message(_message.Message):
    __slots__ = ("position", "producer", "seq", "payload", "digest", "accepted_unix_us", "attributes")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PRODUCER_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    ACCEPTED_UNIX_US_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    position: int
    producer: str
    seq: int
    payload: bytes
    digest: bytes
    accepted_unix_us: int
    attributes: Attributes
    def __init__(self, position: _Optional[int] = ..., producer: _Optional[str] = ..., seq: _Optional[int] = ..., payload: _Optional[bytes] = ..., digest: _Optional[bytes] = ..., accepted_unix_us: _Optional[int] = ..., attributes: _Optional[_Union[Attributes, _Mapping]] = ...) -> None: ...

class ConfirmRequest(_message.Message):
    __slots__ = ("reader", "position", "after", "fencing_token", "done_earlier", "on_purpose", "from_store", "stream")
    READER_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    FENCING_TOKEN_FIELD_NUMBER: _ClassVar[int]
    DONE_EARLIER_FIELD_NUMBER: _ClassVar[int]
    ON_PURPOSE_FIELD_NUMBER: _ClassVar[int]
    FROM_STORE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    reader: str
    position: int
    after: Mark
    fencing_token: str
    done_earlier: bool
    on_purpose: bool
    from_store: bool
    stream: str
    def __init__(self, reader: _Optional[str] = ..., position: _Optional[int] = ..., after: _Optional[_Union[Mark, _Mapping]] = ..., fencing_token: _Optional[str] = ..., done_earlier: bool = ..., on_purpose: bool = ..., from_store: bool = ..., stream: _Optional[str] = ...) -> None: ...

class ConfirmResponse(_message.Message):
    __slots__ = ("stream",)
    STREAM_FIELD_NUMBER: _ClassVar[int]
    stream: str
    def __init__(self, stream: _Optional[str] = ...) -> None: ...

class ResetReaderRequest(_message.Message):
    __slots__ = ("reader", "stream")
    READER_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    reader: str
    stream: str
    def __init__(self, reader: _Optional[str] = ..., stream: _Optional[str] = ...) -> None: ...

class ResetReaderResponse(_message.Message):
    __slots__ = ("notice", "stream")
    NOTICE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    notice: str
    stream: str
    def __init__(self, notice: _Optional[str] = ..., stream: _Optional[str] = ...) -> None: ...

class PollRequest(_message.Message):
    __slots__ = ("heartbeat", "reader", "stream")
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    READER_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    heartbeat: bool
    reader: str
    stream: str
    def __init__(self, heartbeat: bool = ..., reader: _Optional[str] = ..., stream: _Optional[str] = ...) -> None: ...

class PollResponse(_message.Message):
    __slots__ = ("heartbeat", "confirmed_through", "is_leased", "stream")
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    IS_LEASED_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    heartbeat: Heartbeat
    confirmed_through: int
    is_leased: bool
    stream: str
    def __init__(self, heartbeat: _Optional[_Union[Heartbeat, _Mapping]] = ..., confirmed_through: _Optional[int] = ..., is_leased: bool = ..., stream: _Optional[str] = ...) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = ("stream",)
    STREAM_FIELD_NUMBER: _ClassVar[int]
    stream: str
    def __init__(self, stream: _Optional[str] = ...) -> None: ...

class DescribeResponse(_message.Message):
    __slots__ = ("first_position", "end_position", "stream")
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    END_POSITION_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    first_position: int
    end_position: int
    stream: str
    def __init__(self, first_position: _Optional[int] = ..., end_position: _Optional[int] = ..., stream: _Optional[str] = ...) -> None: ...

class LocateRequest(_message.Message):
    __slots__ = ("start", "unix_us", "reader", "allow_behind", "age_us", "stamp", "wants_only_stamp", "stream")
    class Start(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        START_UNSPECIFIED: _ClassVar[LocateRequest.Start]
        OLDEST: _ClassVar[LocateRequest.Start]
        NOW: _ClassVar[LocateRequest.Start]
        TIME: _ClassVar[LocateRequest.Start]
    START_UNSPECIFIED: LocateRequest.Start
    OLDEST: LocateRequest.Start
    NOW: LocateRequest.Start
    TIME: LocateRequest.Start
    START_FIELD_NUMBER: _ClassVar[int]
    UNIX_US_FIELD_NUMBER: _ClassVar[int]
    READER_FIELD_NUMBER: _ClassVar[int]
    ALLOW_BEHIND_FIELD_NUMBER: _ClassVar[int]
    AGE_US_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    WANTS_ONLY_STAMP_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    start: LocateRequest.Start
    unix_us: int
    reader: str
    allow_behind: bool
    age_us: int
    stamp: bytes
    wants_only_stamp: bool
    stream: str
    def __init__(self, start: _Optional[_Union[LocateRequest.Start, str]] = ..., unix_us: _Optional[int] = ..., reader: _Optional[str] = ..., allow_behind: bool = ..., age_us: _Optional[int] = ..., stamp: _Optional[bytes] = ..., wants_only_stamp: bool = ..., stream: _Optional[str] = ...) -> None: ...

class LocateResponse(_message.Message):
    __slots__ = ("from_position", "after", "accepted_unix_us", "is_held_back", "stamp", "stream")
    FROM_POSITION_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    ACCEPTED_UNIX_US_FIELD_NUMBER: _ClassVar[int]
    IS_HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    from_position: int
    after: Mark
    accepted_unix_us: int
    is_held_back: bool
    stamp: bytes
    stream: str
    def __init__(self, from_position: _Optional[int] = ..., after: _Optional[_Union[Mark, _Mapping]] = ..., accepted_unix_us: _Optional[int] = ..., is_held_back: bool = ..., stamp: _Optional[bytes] = ..., stream: _Optional[str] = ...) -> None: ...
