"""What both clients make of replies that no sound endpoint gives."""

import subprocess
import sys

import grpc
import pytest
import scree
from conftest import PATIENCE_S, eventually
from either import assert_fails, both_clients, cases
from scree.scree_pb2 import ConfirmRequest, ReadRequest, ReadResponse, Refusal
from scripted import STREAM, Scripted, data, go_away, head, message, page, reset, saved, status, trailers

METHODS = {"send": "Submit", "read": "Read", "confirm": "Confirm"}
# A proxy gives the same page to each call.
EVERY_TIME = 100
BAD_DETAILS = ("grpc-status-details-bin", "!")
# Each follows the headers of a call that began well.
CUTS = {
    "an end with no status": [data(b"", end=True)],
    "an end within a message": [data(b"\0\0\0\0\x09ab", end=True)],
    "status OK within a message": [data(b"\0\0\0\0\x09ab"), trailers(0)],
    "a page in place of a message": [data(b"<html></html>", end=True)],
    "malformed details at the end": [trailers(14, BAD_DETAILS)],
    **{f"reset {code}": [reset(code)] for code in (0, 2, 7, 8, 11)},
    **{f"goaway {code}": [go_away(code)] for code in (0, 11)},
}
OUTAGES = {
    **{f"page {code}": page(code) for code in (200, 302, 400, 429, 500, 502, 503, 504)},
    **{f"status {code}": status(code) for code in (4, 8, 10, 13, 14, 99)},
    "malformed details": status(14, BAD_DETAILS),
    **{name: [head(), *cut] for name, cut in CUTS.items()},
}
REFUSALS = {
    **{f"page {code}": (page(code), str(code)) for code in (401, 403, 404)},
    **{f"status {code}": (status(code), "why") for code in (7, 9, 12, 16)},
}


@both_clients
@pytest.mark.parametrize("verb", METHODS)
def test_outages_are_waited_out(stack, client, verb):
    server = Scripted(stack, **{METHODS[verb]: list(OUTAGES.values())})
    result = client.run(verb, server.address)
    left = len(server.replies[METHODS[verb]])
    assert (result.returncode, left) == (0, 0), f"after {list(OUTAGES)[-left - 1]}: {result.stderr}"
    assert result.stdout == ("1\n2\n3\n" if verb == "read" else "")


@both_clients
@cases("cut", CUTS)
def test_a_cut_read_goes_on_where_it_was(stack, client, cut):
    server = Scripted(stack, Read=[[head(), message(ReadResponse(messages=STREAM[:1])), *cut]])
    result = client.run("read", server.address)
    assert (result.returncode, result.stdout) == (0, "1\n2\n3\n"), result.stderr


@both_clients
def test_a_read_does_not_end_short_of_the_end_that_is_named(stack, client):
    cut = [head(), data(b"\0\0\0\0\x09ab"), trailers(0, ("scree-end", "3"))]
    assert client.run("read", Scripted(stack, Read=[cut] * 5).address).stdout == "1\n2\n3\n"


@both_clients
@cases("cut", {"within a message": [data(b"\0\0\0\0\x09ab")], "between messages": []})
def test_status_ok_without_the_end_that_was_promised_is_no_end(stack, client, cut):
    promise = head(200, "application/grpc", ("scree-end", "follows"))
    whole = [promise, message(ReadResponse(messages=STREAM)), trailers(0, ("scree-end", "3"))]
    server = Scripted(stack, Read=[*[[promise, *cut, trailers(0)]] * 5, whole])
    assert client.run("read", server.address).stdout == "1\n2\n3\n"


def test_the_receiver_names_the_end(mesh):
    mesh.send(b"1", b"2")
    with grpc.insecure_channel(mesh.receiver_api) as channel:
        read = channel.unary_stream("/scree.v1.Receiver/Read", ReadRequest.SerializeToString, ReadResponse.FromString)
        call = read(ReadRequest(from_position=1, stop_at_end=True))
        assert sum(len(response.messages) for response in call) == 2
        assert "scree-end" in dict(call.initial_metadata())
        assert ("scree-end", "2") in call.trailing_metadata()


@both_clients
@cases(("reply", "word"), REFUSALS)
def test_a_refusal_ends_the_client_with_its_reason(stack, client, reply, word):
    for verb, method in METHODS.items():
        assert_fails(
            client.run(verb, Scripted(stack, **{method: [reply] * (EVERY_TIME if word.isdigit() else 1)}).address), word
        )


@both_clients
@cases("reply", {"page 503": page(503), "page 200": page(200), "silence": []})
def test_the_first_connection_must_reach_an_endpoint(stack, client, reply):
    assert_fails(client.run("read", Scripted(stack, Check=[reply] * EVERY_TIME).address), "cannot reach")


@both_clients
@pytest.mark.parametrize("code", [403, 404])
def test_a_proxy_need_not_pass_the_health_check(stack, client, code):
    assert client.run("read", Scripted(stack, Check=[page(code)] * EVERY_TIME).address).stdout == "1\n2\n3\n"


@both_clients
@pytest.mark.parametrize("positions", [[2], [1, 3], [1, 1, 3]])
def test_messages_out_of_order_are_not_yielded(stack, client, positions):
    answer = ReadResponse(messages=[STREAM[position - 1] for position in positions])
    result = client.run("read", Scripted(stack, Read=[[head(), message(answer), trailers(0)]]).address)
    assert_fails(result, "came in place of")
    assert result.stdout == ""


@both_clients
def test_a_producer_does_not_believe_that_more_is_saved_than_it_sent(stack, client):
    assert_fails(client.run("send", Scripted(stack, Submit=[[head(), saved(9)]]).address), "never sent")


@both_clients
@cases("refusal", {"of a later version": Refusal(reason=99), "of message 0": Refusal(reason=Refusal.WINDOW_FULL)})
def test_a_producer_outlasts_a_strange_refusal(stack, client, refusal):
    result = client.run("send", Scripted(stack, Submit=[[head(), saved(0, refusal=refusal)]]).address)
    assert result.returncode == 0, result.stderr


def test_a_reader_that_began_before_its_mark_confirms_with_that_mark(stack):
    server, mark = Scripted(stack), scree.Mark(position=3, digest=STREAM[2].digest)

    def marks():
        return [ConfirmRequest.FromString(body).after for method, body in server.requests if method == "Confirm"]

    with scree.Reader(server.address, 1, after=mark) as reader:
        next(reader)
        reader.confirm("scada", 3)
        eventually(lambda: len(marks()) > 1)
    assert marks()[:2] == [mark, mark]


def test_a_program_exits_with_the_error_of_a_failed_call_in_hand(stack):
    address = Scripted(stack, Read=[[head(), message(ReadResponse(messages=STREAM[1:]))]]).address
    program = f"""
import scree
try:
    with scree.Reader("{address}") as reader:
        next(reader)
except scree.Refused as error:
    kept = error
print(kept.code)
"""
    assert subprocess.check_output([sys.executable, "-c", program], timeout=PATIENCE_S) == b"DATA_LOSS\n"
