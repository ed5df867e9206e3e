"""How both clients follow the leader among members that a test controls."""

import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import scree
from conftest import eventually
from either import assert_fails, both_clients
from scree.scree_pb2 import ReadRequest, ReadResponse
from scripted import STREAM


class Member:
    """While it leads, each read gets the next message if that is its own, and then silence."""

    def __init__(self, stack, position):
        self.leads, self.is_watched, self.position, self._changed = False, False, position, threading.Condition()
        self.watches = []
        self.server = grpc.server(ThreadPoolExecutor(16), handlers=[self])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()
        stack.callback(self.server.stop, 0)

    def service(self, call):
        watch, read = map(grpc.unary_stream_rpc_method_handler, [self._watch, self._read])
        return {"Watch": watch, "Read": read}.get(call.method.rpartition("/")[2])

    def say(self, leads):
        with self._changed:
            self.leads = leads
            self._changed.notify_all()

    def _await_change(self, leads, context):
        with self._changed:
            while context.is_active() and self.leads == leads:
                self._changed.wait(0.1)

    def _watch(self, request, context):
        assert request.endswith(b"scree.v1.Leader")
        self.watches.append(context)
        while context.is_active():
            yield b"\x08\x01" if (leads := self.leads) else b"\x08\x02"
            self.is_watched = True
            self._await_change(leads, context)

    def _read(self, request, context):
        if self.leads and ReadRequest.FromString(request).from_position == self.position:
            yield ReadResponse(messages=[STREAM[self.position - 1]]).SerializeToString()
        self._await_change(True, context)
        context.abort(grpc.StatusCode.UNAVAILABLE, "it does not lead")


@pytest.fixture
def members(stack):
    return [Member(stack, position) for position in (1, 2, 3)]


ENDS = {
    "steps down": lambda leader: leader.say(False),
    "dies": lambda leader: leader.server.stop(0),
    "falls silent": lambda _: None,
}


@both_clients
@pytest.mark.parametrize("end", ENDS)
def test_a_client_moves_to_each_new_leader(stack, members, client, end):
    members[0].say(True)
    reader = client.start(stack, "read", ", ".join(member.address for member in reversed(members)), "--follow")
    for position, member in enumerate(members, 1):
        member.say(True)
        assert reader.stdout.readline() == f"{position}\n"
        ENDS[end](member)


@both_clients
def test_a_client_starts_during_an_election_with_a_member_down(stack, members, client):
    members[2].server.stop(0).wait()
    reader = client.start(stack, "read", ",".join(member.address for member in reversed(members)), "--follow")
    eventually(lambda: members[0].is_watched)
    members[0].say(True)
    assert reader.stdout.readline() == "1\n"


@both_clients
def test_a_list_needs_one_member_that_answers_and_no_blank(members, client):
    assert_fails(client.run("read", f"{members[0].address},,{members[1].address}"), "HOST:PORT")
    for member in members:
        member.server.stop(0).wait()
    assert_fails(client.run("read", ",".join(member.address for member in members)), "cannot reach")


def test_a_producer_names_the_members_while_none_leads(members):
    members[0].server.stop(0).wait()
    producer = scree.Producer([member.address for member in members], "plant")
    eventually(lambda: f"{members[1].address}: it runs" in (producer.obstacle or ""))
    producer.close()


@both_clients
def test_the_leader_that_serves_a_client_is_not_watched_too(stack, members, client):
    def watches_are(expected):
        eventually(lambda: [sum(call.is_active() for call in member.watches) for member in members] == expected)

    client.start(stack, "read", ",".join(member.address for member in members), "--follow")
    watches_are([1, 1, 1])
    for position, leader in enumerate([0, 1, 0], 1):
        members[leader].position = position
        for index, member in enumerate(members):
            member.say(index == leader)
        watches_are([int(index != leader) for index in range(3)])
