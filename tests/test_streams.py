"""The package with streams beside `main`."""

import pytest
import scree
from conftest import run_scree
from scree.scree_pb2 import ConfirmRequest, ConfirmResponse, PollResponse
from scripted import Scripted, head, message, trailers
from streams_site import Sites


def test_a_result_comes_back_on_a_stream_of_its_own(make_mesh):
    mesh = make_mesh(streams={"results": {"from": "receiver", "class": "live"}})
    mesh.send(b"open")
    with scree.Producer(mesh.receiver_api, "gateway", stream="results") as producer:
        producer.send(b"opened")
    for address, stream, payload in [(mesh.receiver_api, "main", b"open"), (mesh.sender_api, "results", b"opened")]:
        with scree.Reader(address, stream=stream, stop_at_end=True) as reader:
            assert [(it.position, it.payload) for it in reader] == [(1, payload)]
    with pytest.raises(scree.Refused, match="has no stream"), scree.Reader(mesh.sender_api, stream="none") as reader:
        next(reader)


def test_no_message_goes_to_a_sender_that_has_only_main(stack):
    old = Scripted(stack)
    with pytest.raises(scree.Refused, match="only main"), scree.Producer(old.address, "p", stream="log") as producer:
        producer.send(b"not a command")
    assert old.requests and "not a command" not in repr(old.requests)


def test_a_receiver_that_goes_back_to_having_only_main_gets_no_further_confirmation(stack):
    polled, confirmed = ([head(), message(kind(stream="log")), trailers(0)] for kind in [PollResponse, ConfirmResponse])
    receiver = Scripted(stack, Poll=[polled], Confirm=[confirmed])
    with scree.Reader(receiver.address, stream="log") as reader:
        reader.confirm("scada", 1)
        with pytest.raises(scree.Refused, match="only main"):
            reader.confirm("scada", 2)
    assert [ConfirmRequest.FromString(it).position for method, it in receiver.requests if method == "Confirm"] == [1]


def test_no_bookmark_mark_or_token_passes_in_another_stream_that_has_the_same_messages(stack, folder):
    sites, bookmarks, marks, tokens = Sites(stack, folder, readers=["scada"]).start_all(), {}, {}, {}
    pairs = [("main", "control"), ("control", "main")]
    for stream, _ in pairs:
        with scree.Producer(sites.sender_api, "desk", stream=stream) as producer:
            producer.send(b"open")
        reader = stack.enter_context(scree.Reader(sites.receiver_api, name="scada", exclusive=True, stream=stream))
        next(reader)
        bookmarks[stream], marks[stream], tokens[stream] = producer.bookmark, reader.mark, reader.fencing_token
    for own, other in pairs:
        with (
            pytest.raises(scree.Refused, match="another stream"),
            scree.Producer(sites.sender_api, "desk", stream=own, after=bookmarks[other]) as producer,
        ):
            producer.send(b"close")
        with pytest.raises(scree.Refused, match="another stream"):
            next(scree.Reader(sites.receiver_api, stream=own, after=marks[other]))
        confirm = ["confirm", "--at", sites.receiver_api, "--stream", own, "--as", "scada"]
        exits = [run_scree(*confirm, f"1:{marks[own].digest.hex()}:{tokens[it]}").returncode for it in [other, own]]
        assert exits == [1, 0]
    for stream, _ in pairs:
        with scree.Producer(sites.sender_api, "desk", stream=stream, after=bookmarks[stream]) as producer:
            assert producer.submit(b"close").position() == 2
