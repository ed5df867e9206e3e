"""An HTTP/2 server that gives the replies that a test has written, and after them those of a sound endpoint."""

import socket
import threading
from contextlib import suppress

from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, RequestReceived
from h2.exceptions import ProtocolError
from scree.scree_pb2 import Bookmark, ConfirmResponse, Message, ReadRequest, ReadResponse, SubmitRequest, SubmitResponse

STREAM = [Message(position=n, payload=b"%d" % n, digest=bytes([n]) * 32) for n in (1, 2, 3)]


# A reply is a list of these steps.
def head(status=200, kind="application/grpc", *more, end=False):
    return lambda h2, call: h2.send_headers(call, [(":status", str(status)), ("content-type", kind), *more], end)


def data(body, end=False):
    return lambda h2, call: h2.send_data(call, body, end)


def message(answer):
    return data(answer.ByteSize().to_bytes(5) + answer.SerializeToString())


def trailers(code, *more):
    return lambda h2, call: h2.send_headers(call, [("grpc-status", str(code)), *more], end_stream=True)


def reset(code):
    return lambda h2, call: h2.reset_stream(call, code)


def go_away(code):
    def step(h2, _):
        h2.close_connection(code)
        raise ConnectionAbortedError

    return step


def page(status):
    return [head(status, "text/html"), data(b"<html>\n<h1>Sorry</h1>\n</html>\n", end=True)]


def status(code, *more):
    return [head(200, "application/grpc", ("grpc-status", str(code)), ("grpc-message", "why"), *more, end=True)]


def saved(seq, **fields):
    counts = {"accepted_through": seq, "saved_through": seq, "verified_through": seq}
    return message(SubmitResponse(bookmark=Bookmark(seq=seq, checksum=bytes(16)), receipt=b"r", **counts, **fields))


def sound_reply(method, request):
    if method == "Submit":
        request = SubmitRequest.FromString(request)
        return [saved(request.first_seq + len(request.payloads) - 1)] if request.payloads else [head(), saved(0)]
    if method == "Read":
        rest = STREAM[ReadRequest.FromString(request).from_position - 1 :]
        return [head(), message(ReadResponse(messages=rest)), trailers(0, ("scree-end", str(len(STREAM))))]
    return [head(), message(ConfirmResponse()), trailers(0)]


class Scripted:
    """`replies` has those to the first requests, by the name of the method."""

    def __init__(self, stack, at=("127.0.0.1", 0), **replies):
        self.replies, self.requests, self._sockets = replies, [], [socket.create_server(at)]
        self.port = self._sockets[0].getsockname()[1]
        self.address = f"{at[0]}:{self.port}"
        stack.callback(self.close)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        for each in self._sockets:
            with suppress(OSError), each:
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        with suppress(OSError):
            while True:
                self._sockets.append(peer := self._sockets[0].accept()[0])
                threading.Thread(target=self._serve, args=[peer], daemon=True).start()

    def _serve(self, peer):
        h2, methods = H2Connection(H2Configuration(client_side=False, header_encoding="utf-8")), {}
        h2.initiate_connection()
        with suppress(OSError, ProtocolError), peer:
            while chunk := peer.recv(1 << 16):
                try:
                    for event in h2.receive_data(chunk):
                        if isinstance(event, RequestReceived):
                            methods[event.stream_id] = dict(event.headers)[":path"].rpartition("/")[2]
                        elif isinstance(event, DataReceived) and event.data:
                            self._reply(h2, event.stream_id, methods[event.stream_id], event.data[5:])
                finally:
                    peer.sendall(h2.data_to_send())

    def _reply(self, h2, call, method, request):
        self.requests.append((method, request))
        for step in self.replies[method].pop(0) if self.replies.get(method) else sound_reply(method, request):
            step(h2, call)
