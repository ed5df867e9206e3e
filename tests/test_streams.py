"""The package with streams beside `main`."""

import pytest
import scree
from scripted import Scripted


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
