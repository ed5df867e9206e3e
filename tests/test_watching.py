"""Metrics, alert rules, and those reasons of `scree status` that need a narrow link or a hung disk."""

import json
import re
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import grpc
import pytest
import scree
from conftest import PROGRAMS, ROOT, PlainMesh, eventually, fetch, start
from grpc_health.v1 import health_pb2, health_pb2_grpc

RULES = ROOT / "deploy/prometheus/alerts.yml"


def promtool(*arguments, text=""):
    subprocess.run(["promtool", *arguments], input=text, text=True, check=True)


def reasons(admin):
    return [finding["reason"] for finding in json.loads(fetch(f"{admin}/status"))["findings"]]


def send(mesh, name, count):
    with scree.Producer(mesh.sender_api, name) as producer:
        for _ in range(count):
            producer.send(bytes(1000))


def threads(pid, name):
    return [task.name for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text().strip() == name]


@contextmanager
def tampering(stack, injection, *targets):
    """`injection` and `targets` are in strace's words."""
    strace = start(stack, ["strace", *targets, "-o", "/dev/null", "-e", f"inject={injection}"], stderr=subprocess.PIPE)
    assert b"attached" in strace.stderr.readline()
    try:
        yield
    finally:
        strace.terminate()


def test_the_alerts_fire_when_they_should_and_only_then():
    promtool("check", "config", "--lint-fatal", RULES.with_name("prometheus.yml"))
    promtool("test", "rules", ROOT / "tests/alerts.yml")


def test_the_metrics_are_well_formed_count_every_message_and_have_all_that_the_alerts_use(mesh):
    send(mesh, "plant", 1234)
    eventually(lambda: "scree_wait_seconds_count 1234\n" in fetch(f"{mesh.sender_admin}/metrics"))
    mesh.inject("link_down", links="all")
    mesh.await_findings("no_neighbours")
    sender, receiver = (fetch(f"{admin}/metrics") for admin in [mesh.sender_admin, mesh.receiver_admin])
    for metrics in [sender, receiver]:
        promtool("check", "metrics", text=metrics)
        assert "scree_saved_position 1234\n" in metrics
    assert 'scree_finding{reason="no_neighbours"} 2\n' in sender
    # test_groups.py looks for those of groups, test_page.py for those of providers, and the next test for named readers'.
    of_lone_ends = set(re.findall(r"scree_(?!group_|member_|reader_|provider_)\w+", RULES.read_text()))
    assert of_lone_ends <= set(re.findall(r"^scree_\w+", sender, re.MULTILINE))


def test_a_receiver_with_named_readers_has_what_their_alerts_use(plant):
    metrics = fetch(f"http://{plant.receiver_admin}/metrics")
    promtool("check", "metrics", text=metrics)
    [name] = re.findall(r"scree_reader_\w+", RULES.read_text())
    assert f'{name}{{reader="scada"}} 0\n' in metrics


def test_a_narrow_mesh_is_behind_and_a_choked_one_a_trickle(mesh, stack):
    mesh.inject("shape", links="all", mbit_s=1)
    producer = mesh.keep_sending()
    code, words = mesh.await_findings("behind")
    assert code == 1 and "less than the producers offer" in words
    producer.close()
    mesh.inject("shape", links="all")
    mesh.await_findings()

    mesh.inject("shape", links="all", mbit_s=0.2)
    producer = stack.enter_context(closing(scree.Producer(mesh.sender_api, "bulk")))
    for _ in range(100):
        producer.send(bytes(scree.PAYLOAD_BYTES_MAX))
    code, words = mesh.await_findings("trickle")
    assert code == 2 and "hardly any data gets through" in words


def test_a_refill_is_a_warning_until_it_ends(mesh):
    send(mesh, "plant", 20_000)
    mesh.inject("kill", nodes=["receiver"])
    mesh.inject("shape", links="all", mbit_s=2)
    mesh.inject("start", nodes=["receiver"], disk="empty")
    code, words = mesh.await_findings("one_copy")
    assert code == 1 and "Replace neither disk" in words
    mesh.inject("shape", links="all")
    mesh.await_findings()


def test_a_sync_that_does_not_return_is_put_down_to_the_disk(mesh, stack):
    command = ["strace", "-f", "-p", str(mesh.pid("sender")), "-o", "/dev/null", "-e", "trace=fdatasync"]
    strace = start(stack, [*command, "-e", "inject=fdatasync:delay_enter=100s"], stderr=subprocess.PIPE)
    assert b"attached" in strace.stderr.readline()
    with scree.Producer(mesh.sender_api, "plant") as producer:
        producer.send(b"open 17")
        code, words = mesh.await_findings("disk_hangs")
        assert code == 2 and "the sender's disk" in words
        strace.terminate()
    mesh.await_findings()


def test_the_receiver_names_its_own_disk_when_that_hangs(mesh, stack):
    command = ["strace", "-f", "-p", str(mesh.pid("receiver")), "-o", "/dev/null", "-e", "trace=fdatasync"]
    strace = start(stack, [*command, "-e", "inject=fdatasync:delay_enter=100s"], stderr=subprocess.PIPE)
    assert b"attached" in strace.stderr.readline()
    with scree.Producer(mesh.sender_api, "plant") as producer:
        producer.send(b"open 17")
        try:
            eventually(lambda: reasons(mesh.receiver_admin)[:1] == ["disk_hangs"])
        finally:
            strace.terminate()
    eventually(lambda: reasons(mesh.receiver_admin) == [])


@pytest.mark.parametrize(("thread", "role"), [(None, "mesh"), ("news", "stream"), ("clients", "clients")])
def test_an_idle_endpoint_is_not_healthy_while_one_of_its_threads_hangs(mesh, stack, thread, role):
    pid = mesh.pid("receiver")
    with tampering(stack, "all:delay_enter=100s", "-p", ",".join(threads(pid, thread)) if thread else str(pid)):
        eventually(lambda: f"thread for the {role} has not answered" in fetch(f"{mesh.receiver_admin}/status"))
        assert "stuck" in reasons(mesh.receiver_admin)
    eventually(lambda: reasons(mesh.receiver_admin) == [])


@pytest.mark.parametrize("name", ["clients", "Kafka clients"])
def test_each_of_the_senders_threads_for_clients_is_missed_when_it_hangs_alone(stack, folder, name):
    mesh = PlainMesh(folder)
    with mesh.path("sender", "config.toml").open("a") as config:
        # No receiver runs, so its port is free.
        config.write(f'[endpoint.kafka]\nlisten = "{mesh.receiver_api}"\n')
    mesh.start(stack, "sender")
    eventually(lambda: "serving" in mesh.path("sender", "log").read_text())
    admin, pid = f"http://{mesh.sender_admin}", mesh.processes["sender"].pid
    # Each has answered before the first sample. One that hangs while it starts could hold a lock that all others need.
    eventually(lambda: json.loads(fetch(f"{admin}/history")))
    assert len(threads(pid, name)) > 1
    for thread in threads(pid, name):
        with tampering(stack, "all:delay_enter=100s", "-p", thread):
            eventually(lambda: "thread for the clients has not answered" in fetch(f"{admin}/status"))
        eventually(lambda: "stuck" not in reasons(admin))


@pytest.mark.parametrize(
    ("injection", "reason"),
    [
        ("fsync,fdatasync:delay_enter=100s", "disk_hangs"),
        ("statfs:delay_enter=100s", "disk_hangs"),
        ("fsync,fdatasync:error=EIO", "storage_failed"),
    ],
)
def test_an_idle_endpoint_is_not_healthy_on_a_bad_disk(mesh, stack, injection, reason):
    with tampering(stack, injection, "-f", "-p", str(mesh.pid("sender"))):
        eventually(lambda: reason in reasons(mesh.sender_admin))
    eventually(lambda: reasons(mesh.sender_admin) == [])


def test_an_idle_endpoint_is_not_healthy_if_only_its_anchors_disk_is_bad(mesh, stack, folder):
    (anchor,) = folder.glob("mesh/receiver/*.anchor")
    with tampering(stack, "open,openat:error=EROFS", "-f", "-p", str(mesh.pid("receiver")), "-P", str(anchor)):
        eventually(lambda: "storage_failed" in reasons(mesh.receiver_admin))
    eventually(lambda: reasons(mesh.receiver_admin) == [])


def test_a_receiver_is_not_healthy_while_its_readers_hang_on_the_disk(mesh, stack):
    send(mesh, "plant", 10)
    with tampering(stack, "pread64:delay_enter=100s", "-f", "-p", str(mesh.pid("receiver"))):
        start(stack, [PROGRAMS / "scree", "read", "--at", mesh.receiver_api], stdout=subprocess.DEVNULL)
        eventually(lambda: "disk has yet to finish a read" in fetch(f"{mesh.receiver_admin}/status"))
    eventually(lambda: reasons(mesh.receiver_admin) == [])


def test_grpc_health_is_not_left_standing_by_the_thread_that_watches(mesh, stack):
    health = health_pb2_grpc.HealthStub(stack.enter_context(grpc.insecure_channel(mesh.sender_api)))
    request, answer = health_pb2.HealthCheckRequest(), health_pb2.HealthCheckResponse
    eventually(lambda: health.Check(request).status == answer.SERVING)
    changes = (change.status for change in health.Watch(request, timeout=60))
    assert next(changes) == answer.SERVING
    with tampering(stack, "all:delay_enter=100s", "-p", ",".join(threads(mesh.pid("sender"), "watch"))):
        assert next(changes) == health.Check(request).status == answer.NOT_SERVING
    assert next(changes) == answer.SERVING
