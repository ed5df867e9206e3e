#!/usr/bin/env python3
"""Two valid zstd batches are refused for good: one with the window of level 20 (Java's `compression.zstd.level=20`),
and one of two frames. Each holds one short record. The control is one frame with the window of level 19."""

from kafka.record.util import calc_crc32c
from rig import *

RECORD = b"\x1a\x00\x00\x00\x01\x0eopen 17\x00"


def frame(plain, window_log):
    """One uncompressed block, by RFC 8878."""
    return b"\x28\xb5\x2f\xfd\x00" + bytes([window_log - 10 << 3]) + (len(plain) << 3 | 1).to_bytes(3, "little") + plain


def call(key, version, body):
    with socket.create_connection(("127.0.0.1", PORT + KAFKA), 20) as line:
        request = struct.pack(">hhih", key, version, 1, -1) + body
        line.sendall(struct.pack(">i", len(request)) + request)
        answers = line.makefile("rb")
        return answers.read(struct.unpack(">i", answers.read(4))[0])[4:]


def produce(compressed):
    """Gives Kafka's error code."""
    (producer,) = struct.unpack_from(">q", call(22, 0, struct.pack(">hi", -1, 0)), 6)
    tail = struct.pack(">hiqqqhii", 4, 0, 1000, 1000, producer, 0, 0, 1) + compressed
    batch = struct.pack(">qiibI", 0, 9 + len(tail), -1, 2, calc_crc32c(tail)) + tail
    body = struct.pack(">hhiih5siii", -1, -1, 10000, 1, 5, b"scree", 1, 0, len(batch)) + batch
    return struct.unpack_from(">h", call(0, 7, body), 19)[0]


def main():
    site = Site()
    assert produce(frame(RECORD, 23)) == 0
    batches = {"level 20": frame(RECORD, 25), "two frames": frame(RECORD[:6], 20) + frame(RECORD[6:], 20)}
    codes = {name: produce(it) for name, it in ({"level 19": frame(RECORD, 23)} if CONTROL else batches).items()}
    return site.stream() != ["open 17"] * (1 + len(codes)), f"expected error code 0 for each batch, got {codes}"


run(main)
