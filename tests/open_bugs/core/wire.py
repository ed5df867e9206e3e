"""Many short Submit calls, each with one message under a name of its own. Plain HTTP/2, since grpcio is too slow for that."""

import socket
import struct


def frame(kind, flags, stream, body=b""):
    return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body


HEAD = b"\x83\x86" + b"".join(
    b"\0" + bytes([len(k)]) + k + bytes([len(v)]) + v
    for k, v in [
        (b":path", b"/scree.v1.Sender/Submit"),
        (b":authority", b"localhost"),
        (b"content-type", b"application/grpc"),
        (b"te", b"trailers"),
    ]
)


def submit_each(port, names, connections=24, at_once=60):
    """Returns once each call has ended. The caller checks the status for how many were saved."""
    names, links = list(names), []
    for _ in range(connections):
        s = socket.create_connection(("127.0.0.1", port), 30)
        s.setsockopt(6, socket.TCP_NODELAY, 1)
        s.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(8, 0, 0, struct.pack(">I", 2**31 - 70000))
        )
        links.append([s, s.makefile("rb"), 1, set()])
    done = 0
    while done < len(names) or any(link[3] for link in links):
        for link in links:
            s, file, _, waiting = link
            while waiting:
                high, low, kind, flags, stream = struct.unpack(">BHBBI", file.read(9))
                body = file.read(high << 16 | low)
                if kind in (4, 6) and not flags & 1:
                    s.sendall(frame(kind, 1, 0, body * (kind == 6)))
                elif kind == 3 or kind == 1 and flags & 1:
                    waiting.discard(stream)
            out = []
            for name in names[done : done + at_once]:
                request = b"\x0a" + bytes([len(name)]) + name.encode() + b"\x10\x01\x1a\x01x"
                out += [frame(1, 4, link[2], HEAD), frame(0, 1, link[2], struct.pack(">BI", 0, len(request)) + request)]
                waiting.add(link[2])
                link[2] += 2
                done += 1
            s.sendall(b"".join(out))
    for s, file, *_ in links:
        file.close()
        s.close()
