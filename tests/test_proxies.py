"""Both clients behind real proxies."""

import os
import shutil
import socket
import time
from pathlib import Path

from conftest import PATIENCE_S, eventually, free_ports, start
from either import PYTHON, RUST, both_clients, cases
from scripted import Scripted

IDLE_S = 1


def haproxy(folder, routes, mode, protocol):
    lines = ["defaults", f"mode {mode}", "retries 0"]
    lines += [f"timeout {side} {IDLE_S}s" for side in ("connect", "client", "server")]
    for index, (front, back) in enumerate(routes.items()):
        lines += [f"listen route{index}", f"bind {front} {protocol}", f"server endpoint {back} {protocol}"]
    (folder / "proxy.conf").write_text("\n".join(lines) + "\n")
    return ["haproxy", "-f", folder / "proxy.conf"]


def nginx(folder, config):
    module = Path(shutil.which("nginx")).parent.parent / "lib/nginx/modules/ngx_stream_module.so"
    common = f"load_module {module}; daemon off; master_process off; pid {folder}/pid; events {{}}"
    (folder / "proxy.conf").write_text(f"{common} {config}")
    return ["nginx", "-e", "stderr", "-c", folder / "proxy.conf"]


def nginx_tcp(folder, routes):
    servers = " ".join(f"server {{ listen {front}; proxy_pass {back}; }}" for front, back in routes.items())
    return nginx(folder, f"stream {{ proxy_timeout {IDLE_S}s; {servers} }}")


def nginx_http(folder: Path, settings: list[str]) -> list[str | Path]:
    paths = [f"{kind}_temp_path {folder};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")]
    return nginx(folder, f"http {{ access_log off; {' '.join(paths + settings)} }}")


def nginx_grpc(folder, routes):
    """It sends GOAWAY at every third call, and by default cuts a call after 1 MB of requests."""
    settings = [f"keepalive_requests 3; grpc_read_timeout {IDLE_S}s;"]
    settings += [f"server {{ listen {at} http2; location / {{ grpc_pass {to}; }} }}" for at, to in routes.items()]
    return nginx_http(folder, settings)


PROXIES = {
    "haproxy tcp": lambda *site: haproxy(*site, "tcp", ""),
    "haproxy grpc": lambda *site: haproxy(*site, "http", "proto h2"),
    "nginx tcp": nginx_tcp,
    "nginx grpc": nginx_grpc,
}


@cases("proxy", PROXIES)
def test_both_clients_outlast_idle_timeouts_and_restarts(mesh, stack, folder, proxy):
    port, clients, endpoints = free_ports(2), [RUST, PYTHON], ["sender", "receiver"]
    sender, receiver = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    command = proxy(folder, {sender: mesh.sender_api, receiver: mesh.receiver_api})
    process = start(stack, command)
    eventually(lambda: RUST.run("read", receiver).returncode == 0)
    producers = [client.start(stack, "send", sender) for client in clients]
    followers = [client.start(stack, "read", receiver, "--follow") for client in clients]
    stream = []

    def exchange(count):
        for producer in producers:
            lines = [f"{len(stream) + index:01000}\n" for index in range(count)]
            producer.stdin.write("".join(lines))
            stream.extend(lines)
            for follower in followers:
                assert [follower.stdout.readline() for _ in lines] == lines

    exchange(15_000)
    # These stand in the midst of an answer until the end of the test, since nothing takes their output.
    exports = [client.start(stack, "read", receiver) for client in clients]
    assert [export.stdout.readline() for export in exports] == [stream[0]] * 2
    exported_min = len(stream)
    time.sleep(3 * IDLE_S)
    exchange(1)
    mesh.inject("kill", nodes=endpoints)
    time.sleep(IDLE_S)
    mesh.inject("start", nodes=endpoints, disk="kept")
    exchange(1)
    process.kill()
    process.wait()
    start(stack, command)
    exchange(1)
    for export in exports:
        lines = [stream[0], *export.stdout]
        assert len(lines) >= exported_min and lines == stream[: len(lines)]
    for program in producers + exports:
        program.stdin.close()
        assert program.wait(PATIENCE_S) == 0


def test_python_clients_outlast_thousands_of_nginxs_error_pages(plant, stack, folder):
    port, log = free_ports(2), folder / "nginx.log"
    sender, receiver = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    with log.open("w") as file:
        start(stack, nginx_grpc(folder, {sender: plant.sender_api, receiver: plant.receiver_api}), stderr=file)
    eventually(lambda: RUST.run("read", receiver).returncode == 0)
    producers = [PYTHON.start(stack, "send", sender) for _ in range(6)]
    followers = [PYTHON.start(stack, "read", receiver, "--follow") for _ in range(6)]

    def exchange():
        for producer in producers:
            producer.stdin.write("open\n")
        for follower in followers:
            assert [follower.stdout.readline() for _ in producers] == ["open\n"] * len(producers)

    exchange()
    for node in ["sender", "receiver"]:
        plant.processes[node].kill()
    eventually(lambda: log.read_text().count("connect() failed") > 5000)
    for node in ["sender", "receiver"]:
        plant.start(stack, node)
    exchange()


@both_clients
def test_proxy_variables_divert_nothing(stack, client):
    proxy = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    for name in ["http_proxy", "https_proxy", "grpc_proxy", "all_proxy"]:
        environment |= {name: url, name.upper(): url}
    assert client.run("read", Scripted(stack).address, env=environment).stdout == "1\n2\n3\n"
