"""The Python package, against running meshes."""

import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import grpc
import pytest
import scree
from conftest import PATIENCE_S, PlainMesh, await_noted_as_saved, eventually, fetch, issue, run_scree
from either import PYTHON, RUST, assert_fails
from google.protobuf.descriptor_pb2 import FileDescriptorProto
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import ProtoReflectionDescriptorDatabase
from test_connections import line

CRASHES = [("sender", "kept"), ("receiver", "kept"), ("sender", "empty"), ("receiver", "empty")]
MESSAGES_PER_CRASH = 5000


def payload(seq):
    return b"%09d " % seq * (seq % 200)


def run_python(program, **environment):
    return subprocess.check_output([sys.executable, "-c", program], env=os.environ | environment, timeout=PATIENCE_S)


def read_all(mesh):
    with scree.Reader(mesh.receiver_api, stop_at_end=True) as reader:
        return [message.payload for message in reader]


def test_every_message_arrives_once_and_in_order_through_power_cuts_and_lost_disks(mesh, folder):
    total = MESSAGES_PER_CRASH * len(CRASHES)
    seqs = itertools.count(1)

    def send(count):
        return [producer.send(payload(seq)) for seq in itertools.islice(seqs, count)][-1]

    with ThreadPoolExecutor() as pool, scree.Reader(mesh.receiver_api) as reader:
        output = pool.submit(lambda: [(it.position, it.seq, it.payload) for it in itertools.islice(reader, total)])
        with scree.Producer(mesh.sender_api, "plant") as producer:
            for node, disk in CRASHES:
                mesh.await_findings()
                send(MESSAGES_PER_CRASH - 100)
                # So that the crash is sure to catch messages that are accepted and not saved.
                mesh.inject("link_down", links="all")
                last = send(100)
                eventually(lambda last=last: mesh.get("/status")["synced_through"] == last)
                mesh.inject("kill", nodes=[node], unsynced="lost")
                mesh.inject("link_up", links="all")
                mesh.inject("start", nodes=[node], disk=disk)
                producer.flush()
        assert output.result(timeout=PATIENCE_S) == [(seq, seq, payload(seq)) for seq in range(1, total + 1)]
    assert len(read_all(mesh)) == total
    (folder / "receipt").write_bytes(producer.receipt)
    verified = run_scree("receipt", "verify", "--root-key", mesh.root_key, folder / "receipt")
    assert verified.stdout == f"position {total}\n"


def test_a_full_window_pushes_back_and_nothing_refused_is_lost(make_mesh):
    mesh = make_mesh(window=10)
    mesh.inject("link_down", links="all")
    with scree.Producer(mesh.sender_api, "plant", unsaved_max=100) as producer:
        for seq in range(1, 101):
            producer.send(payload(seq))
        eventually(lambda: "WINDOW_FULL" in (producer.obstacle or ""))
        with pytest.raises(TimeoutError, match="WINDOW_FULL|TOO_LARGE"):
            producer.send(b"one too many", timeout=0.1)
        mesh.inject("link_up", links="all")
    assert read_all(mesh) == [payload(seq) for seq in range(1, 101)]


def test_messages_are_still_accepted_after_a_long_wait_for_a_receipt(mesh):
    mesh.inject("link_down", links="all")
    with closing(scree.Producer(mesh.sender_api, "plant")) as producer:
        with pytest.raises(TimeoutError):
            producer.flush(producer.send(b"open 17"), timeout=12)
        producer.send(b"close 4")
        eventually(lambda: mesh.get("/status")["synced_through"] == 2)


def test_millions_of_empty_messages_do_not_overfill_a_request(mesh):
    total = 2_200_000
    mesh.inject("kill", nodes=["receiver"])
    with scree.Producer(mesh.sender_api, "plant", unsaved_max=total) as producer:
        mesh.inject("kill", nodes=["sender"])
        for _ in range(total):
            producer.send(b"")
        mesh.inject("start", nodes=["sender", "receiver"], disk="kept")
    assert producer.saved_through == total


def test_of_two_producers_under_one_name_only_one_is_told_saved(mesh):
    with (
        closing(scree.Producer(mesh.sender_api, "plant", first_seq=1)) as active,
        closing(scree.Producer(mesh.sender_api, "plant", first_seq=1)) as standby,
    ):
        for producer in (active, standby):
            producer.flush(producer.send(b"same"))
        active.flush(active.send(b"open 17"))
        with pytest.raises(scree.Refused, match="ALREADY_EXISTS"):
            standby.flush(standby.send(b"open 18"))
        assert standby.saved_through == 1
        bookmark = active.bookmark
        active.flush(active.send(b"close 4"))
    with scree.Producer(mesh.sender_api, "plant", after=bookmark) as restarted:
        restarted.send(b"close 4")
        restarted.send(b"close 5")
    assert read_all(mesh) == [b"same", b"open 17", b"close 4", b"close 5"]


def test_a_name_is_used_again_only_on_purpose(mesh):
    def send(payloads, **options):
        with scree.Producer(mesh.sender_api, "plant", **options) as producer:
            for each in payloads:
                producer.send(each)

    send([b"a", b"b", b"c"])
    with pytest.raises(scree.Error, match="already has 3 messages"):
        send([b"would vanish"])
    with pytest.raises(scree.Error, match="knows of only 3"):
        send([b"would leave a gap"], first_seq=5)
    send([b"b", b"c", b"d"], first_seq=2)
    assert read_all(mesh) == [b"a", b"b", b"c", b"d"]


def test_a_reader_is_told_what_it_cannot_have_and_can_be_closed_while_it_waits(mesh):
    with scree.Reader(mesh.receiver_api, 0) as reader, pytest.raises(scree.Refused, match="positions start at 1"):
        next(reader)
    with scree.Reader(mesh.receiver_api, name="nobody") as reader, pytest.raises(scree.Refused, match="NOT_FOUND"):
        next(reader)
    with ThreadPoolExecutor() as pool, scree.Reader(mesh.receiver_api) as reader:
        waiting = pool.submit(list, reader)
        with pytest.raises(scree.Refused, match="NOT_FOUND"):
            reader.confirm("nobody", 0)
    assert waiting.result() == []


def test_a_reader_does_not_go_on_in_a_history_that_was_rolled_back(mesh, folder):
    endpoints = ["sender", "receiver"]
    mesh.send(b"first")
    mesh.inject("snapshot", nodes=endpoints)
    mesh.send(b"old 2")
    with scree.Reader(mesh.receiver_api) as reader:
        kept, gone = [reader.mark for _ in itertools.islice(reader, 2)]
        await_noted_as_saved(folder / "mesh/sender", 2)
        mesh.inject("kill", nodes=endpoints)
        mesh.inject("start", nodes=endpoints, disk="snapshot")
        eventually(lambda: "has stopped" in run_scree("status", "--at", mesh.sender_admin).stdout)
        mesh.inject("kill", nodes=["sender"])
        assert run_scree("reinstate", "--overrule", "--config", folder / "mesh/sender/config.toml").returncode == 0
        mesh.inject("start", nodes=["sender"])
        mesh.send(b"new 2", b"new 3")
        with pytest.raises(scree.Refused, match="position 2 that the stream does not have"):
            next(reader)
    with scree.Reader(mesh.receiver_api, after=gone) as reader, pytest.raises(scree.Refused, match="position 2"):
        next(reader)
    with scree.Reader(mesh.receiver_api, 3) as reader, pytest.raises(scree.Refused, match="mark"):
        next(reader)
    for client in (RUST, PYTHON):
        assert client.run("read", mesh.receiver_api).stdout == "first\nnew 2\nnew 3\n"
    assert_fails(RUST.run("read", mesh.receiver_api, "--from", "3"), "mark")
    with scree.Reader(mesh.receiver_api, after=kept) as reader:
        assert next(reader).payload == b"new 2"


@pytest.mark.parametrize("confirmations", [[("scada", 1)], [("scada", 1), ("archive", 1), ("archive", 0)]])
def test_a_confirmation_that_the_receiver_has_forgotten_is_repeated(stack, folder, confirmations):
    mesh = PlainMesh(folder / "mesh")
    config = mesh.path("receiver", "config.toml")
    names = json.dumps(sorted({name for name, _ in confirmations}))
    config.write_text(config.read_text().replace("readers = []", f"readers = {names}"))
    for node in ["r0", "receiver", "sender"]:
        mesh.start(stack, node)

    def is_well():
        return run_scree("status", "--at", mesh.sender_admin).returncode == 0

    def is_confirmed():
        return json.loads(fetch(f"http://{mesh.sender_admin}/status"))["confirmed_through"] == 1

    eventually(is_well)
    with scree.Producer(mesh.sender_api, "plant") as producer:
        producer.send(b"open 17")
    with scree.Reader(mesh.receiver_api, name="scada") as reader:
        next(reader)
        for name, position in confirmations:
            reader.confirm(name, position)
        eventually(is_confirmed)
        for node in ["receiver", "sender"]:
            mesh.processes[node].kill()
            mesh.processes[node].wait()
        shutil.rmtree(mesh.path("receiver", "data"))
        for node in ["receiver", "sender"]:
            mesh.start(stack, node)
        eventually(is_well)
        eventually(is_confirmed)


def test_a_reader_goes_on_after_an_exception_and_does_not_claim_the_end(mesh, stack):
    def interrupt(*_):
        raise KeyboardInterrupt

    stack.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt))
    with scree.Reader(mesh.receiver_api) as reader:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.5, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
            next(reader)
        mesh.send(b"open 17")
        assert next(reader).payload == b"open 17"
    with scree.Reader(mesh.receiver_api, 99, stop_at_end=True) as reader:
        for _ in range(2):
            with pytest.raises(scree.Refused, match="OUT_OF_RANGE"):
                list(reader)


@contextmanager
def interrupted(function, step, before=lambda: None):
    """Raises at that step within the function, as a signal's handler can: on entering a call or leaving a built-in."""
    steps = itertools.count()

    def strike(frame, event, _):
        is_within = any(it.f_code is function.__code__ for it, _ in traceback.walk_stack(frame))
        if is_within and event in ("call", "c_return") and next(steps) == step:
            before()
            raise KeyboardInterrupt

    sys.setprofile(strike)
    try:
        with suppress(KeyboardInterrupt):
            yield
    finally:
        sys.setprofile(None)


def test_a_reader_skips_nothing_wherever_an_exception_strikes(mesh):
    payloads, read = [payload(seq) for seq in range(1, 1000)], []
    mesh.send(*payloads)
    with scree.Reader(mesh.receiver_api, stop_at_end=True) as reader:
        for step, unstruck in zip(itertools.cycle(range(20)), reader):
            read.append(unstruck.payload)
            with interrupted(scree.Reader.__next__, step):
                read.extend(message.payload for message in reader)
            assert reader.position == len(read) + 1
    assert read == payloads


def test_threads_that_share_a_reader_get_each_message_once_wherever_an_exception_strikes(mesh):
    mesh.send(*[b"open 17"] * 200)
    with scree.Reader(mesh.receiver_api, stop_at_end=True) as reader, ThreadPoolExecutor(1) as other:
        read = [next(reader).position]

        def let_the_other_read():
            with suppress(TimeoutError):
                other.submit(lambda: read.append(next(reader).position)).result(0.1)

        for step in range(20):
            with interrupted(scree.Reader.__next__, step, before=let_the_other_read):
                read.extend(message.position for message in itertools.islice(reader, 5))
        other.shutdown()
        read.extend(message.position for message in reader)
    assert sorted(read) == list(range(1, 201))


def test_a_reader_is_safe_among_threads_where_a_field_takes_a_call_to_read(mesh):
    mesh.send(*[b"open 17"] * 20_000)
    program = f"""
import scree, sys, concurrent.futures as futures
sys.setswitchinterval(1e-5)
reader = scree.Reader("{mesh.receiver_api}", stop_at_end=True)
parts = futures.ThreadPoolExecutor(4).map(lambda _: [message.position for message in reader], range(4))
assert sorted(position for part in parts for position in part) == list(range(1, 20_001))
"""
    run_python(program, PROTOCOL_BUFFERS_PYTHON_IMPLEMENTATION="python")


def test_nothing_that_an_exception_can_break_is_called_on_the_readers_thread(mesh):
    mesh.send(b"open 17")
    # In a process of its own, since a collection would also finalize here the calls that the rig and other tests made.
    program = f"""
import gc, scree, sys, threading
files = set()
with scree.Reader("{mesh.receiver_api}") as reader:
    sys.setprofile(lambda frame, *_: files.add(frame.f_code.co_filename))
    try:
        reader.confirm("nobody", next(reader).position)
    except scree.Refused:
        gc.collect()
        sys.setprofile(None)
        print([file for file in files if "/grpc/" in file or file == threading.__file__])
"""
    assert run_python(program) == b"[]\n"


def test_a_reader_goes_on_while_its_program_exits(mesh):
    mesh.send(b"open 17")
    program = f"""
import atexit
atexit.register(lambda: print(len(list(reader))))
import scree
reader = scree.Reader("{mesh.receiver_api}", stop_at_end=True)
"""
    assert run_python(program) == b"1\n"


def test_a_producer_goes_on_wherever_an_exception_strikes(mesh):
    with closing(scree.Producer(mesh.sender_api, "plant")) as producer:
        for step in range(30):
            with interrupted(scree.Producer.send, step):
                producer.send(b"open 17")
            producer.flush(timeout=PATIENCE_S)
    assert len(read_all(mesh)) == producer.saved_through > 0


def test_a_resumed_producer_with_nothing_to_send_has_a_receipt(mesh):
    with scree.Producer(mesh.sender_api, "plant") as first:
        first.send(b"open 17")
    with scree.Producer(mesh.sender_api, "plant", after=first.bookmark) as second:
        pass
    assert second.receipt == first.receipt


def test_a_producer_with_nothing_to_send_is_told_that_its_bookmark_is_wrong(mesh):
    def resume(name, bookmark=None, payload=None):
        with scree.Producer(mesh.sender_api, name, after=bookmark) as producer:
            if payload:
                producer.send(payload)
        return producer.bookmark

    true, other = resume("plant", payload=b"open 17"), resume("other", payload=b"open 18")
    resume("plant", true, b"close 4")
    assert resume("plant", true) == true
    with pytest.raises(scree.Refused, match="ALREADY_EXISTS"):
        resume("plant", other)


def test_a_bookmark_at_the_last_number_is_refused_without_a_crash(plant):
    program = f"""
import scree
for seq in [2**64 - 1, 2**64 - 2]:
    producer = scree.Producer("{plant.sender_api}", "desk", after=scree.Bookmark(seq=seq))
    for call in [lambda: producer.send(b"open"), producer.flush]:
        try:
            call()
        except scree.Error as error:
            print("a bug" in str(error))
"""
    assert run_python(program) == b"False\n" * 4


def test_a_producers_limits_may_be_any_number(plant):
    with scree.Producer(plant.sender_api, "desk", unsaved_max=math.inf, unsaved_bytes_max=1e6) as producer:
        assert producer.submit(b"open").position(PATIENCE_S) == 1


def test_the_ticket_of_a_closed_producer_holds_no_file_descriptor(plant):
    program = f"""
import os, scree, time
tickets = []
for number in range(50):
    with scree.Producer("{plant.sender_api}", f"desk-{{number}}") as producer:
        tickets.append(producer.submit(b"open"))
time.sleep(1)
print(len(os.listdir("/proc/self/fd")))
"""
    assert int(run_python(program)) < 50


def test_nor_does_a_closed_reader(plant: PlainMesh) -> None:
    with scree.Producer(plant.sender_api, "desk") as producer:
        producer.send(b"open")
    program = f"""
import os, scree, time
readers = []
for number in range(50):
    with scree.Reader("{plant.receiver_api}", on_heartbeat=[None, id][number % 2]) as reader:
        readers.append((reader, next(reader)))
time.sleep(1)
print(len(os.listdir("/proc/self/fd")))
"""
    assert int(run_python(program)) < 50


def test_a_request_that_needs_the_whole_window_is_sent_in_parts(make_mesh, stack):
    mesh = make_mesh(window=100)
    mesh.inject("link_down", links="all")
    with closing(scree.Producer(mesh.sender_api, "steady")) as steady:
        steady.send(b"tick")
        eventually(lambda: mesh.get("/status")["synced_through"] == 1)
    # The line stands still, so that all are there before the first is sent.
    is_open = threading.Event()

    def carry(source, sink):
        with suppress(OSError), source, sink:
            while (chunk := source.recv(1 << 16)) and (b"bulk" not in chunk or is_open.wait(PATIENCE_S)):
                sink.sendall(chunk)

    with closing(scree.Producer(line(stack, mesh.sender_api, carry), "bulk")) as bulk:
        for _ in range(100):
            bulk.send(b"x")
        is_open.set()
        eventually(lambda: mesh.get("/status")["synced_through"] == 100)


def test_grpc_health_follows_the_endpoint(mesh):
    with grpc.insecure_channel(mesh.sender_api) as channel:

        def health(service):
            answer = HealthStub(channel).Check(HealthCheckRequest(service=service), wait_for_ready=True)
            return HealthCheckResponse.ServingStatus.Name(answer.status)

        eventually(lambda: health("") == health("scree.v1.Sender") == "SERVING")
        mesh.inject("kill", nodes=["sender", "receiver"])
        mesh.inject("start", nodes=["sender"], disk="kept")
        eventually(lambda: health("") == health("scree.v1.Sender") == "NOT_SERVING")
        mesh.inject("start", nodes=["receiver"], disk="kept")
        eventually(lambda: health("") == "SERVING")


def test_reflection_serves_the_api_that_the_package_was_generated_from(mesh):
    def fields(file):
        return {(kind.name, it.name, it.number, it.type) for kind in file.message_type for it in kind.field}

    generated = FileDescriptorProto.FromString(scree.Message.DESCRIPTOR.file.serialized_pb)
    for address, service in [(mesh.sender_api, "scree.v1.Sender"), (mesh.receiver_api, "scree.v1.Receiver")]:
        with grpc.insecure_channel(address) as channel:
            reflection = ProtoReflectionDescriptorDatabase(channel)
            assert set(reflection.get_services()) == {service, "grpc.health.v1.Health"}
            assert fields(reflection.FindFileContainingSymbol(service)) == fields(generated)


def test_the_package_and_scree_status_get_in_with_the_right_certificates(guarded, folder):
    def status(tls):
        options = ["--ca", tls.ca, "--cert", tls.certificate, "--key", tls.key]
        return run_scree("status", "--at", guarded.sender_admin, *options)

    operator, plant = issue(folder, "operator", "--admin"), issue(folder, "plant", "--submit", "plant", "--read")
    eventually(lambda: status(operator).returncode == 0)
    assert status(plant).returncode == 3 and "lacks scree:watch" in status(plant).stdout
    sender, receiver = guarded.sender_api, guarded.receiver_api
    with scree.Producer(sender, "plant", tls=plant) as producer:
        producer.send(b"open 17")
    with scree.Reader(receiver, stop_at_end=True, tls=plant) as reader:
        assert [message.payload for message in reader] == [b"open 17"]
    with pytest.raises(scree.Refused, match="PERMISSION_DENIED"), scree.Producer(sender, "other", tls=plant) as other:
        other.send(b"trip")
    with pytest.raises(scree.Unreachable):
        scree.Producer(sender, "plant")
    events = [json.loads(line) for line in guarded.path("sender", "log").read_text().splitlines()]
    assert any(event.get("api") == sender and event["level"] == "INFO" for event in events)
