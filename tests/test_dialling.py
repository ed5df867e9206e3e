"""The addresses, names and certificates that both clients and `scree status` are given."""

import socket
import subprocess
from codecs import BOM_UTF8

import pytest
from conftest import eventually, issue, run_scree
from either import PYTHON, RUST, Client, assert_fails, both_clients
from scree.scree_pb2 import ReadResponse
from scripted import STREAM, Scripted, head, message


@both_clients
def test_an_address_is_taken_as_people_paste_it(stack, client):
    port = Scripted(stack).port
    for form in [" 127.0.0.1:{}\r", "http://127.0.0.1:{}/", "HTTP://LOCALHOST:{}", "[::ffff:127.0.0.1]:{}"]:
        assert client.run("read", form.format(port)).stdout == "1\n2\n3\n", form
    for form in ["", "127.0.0.1", ":{}", "127.1:{}", "127.0.0.01:{}", "127.0.0.1:99999", "127.0.0.1:{}/x", "::1:{}"]:
        assert_fails(client.run("read", form.format(port)), "HOST:PORT")
    assert_fails(client.run("read", f"https://127.0.0.1:{port}"), "needs TLS")


def test_status_takes_the_address_of_the_page(mesh):
    for address in [f"{mesh.sender_admin}/", f" {mesh.sender_admin.removeprefix('http://')}/\r"]:
        assert "saved" in run_scree("status", "--at", address).stdout
    for address, words in [("127.0.0.1", "HOST:PORT"), (mesh.injector, "404")]:
        result = run_scree("status", "--at", address)
        assert result.returncode == 3 and words in result.stdout


def with_hosts(client, hosts):
    """The client sees that file as /etc/hosts."""
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    return Client(["unshare", "--map-root-user", "--mount", "sh", "-c", script, hosts, *client.program])


@both_clients
def test_a_client_follows_a_name_that_moves(stack, folder, client):
    hosts, port, reader = folder / "hosts", 0, None
    for number, sent in enumerate(STREAM, 1):
        server = Scripted(stack, (f"127.0.7.{number}", port), Read=[[head(), message(ReadResponse(messages=[sent]))]])
        port = server.port
        # In place, so that the file is never empty.
        with hosts.open("r+" if reader else "w") as file:
            file.write(f"127.0.7.{number} receiver.test\n::1 receiver.test\n")
        reader = reader or with_hosts(client, hosts).start(stack, "read", f"receiver.test:{port}", "--follow")
        assert reader.stdout.readline() == f"{number}\n"
        server.close()


@both_clients
@pytest.mark.parametrize("first", ["refuses", "is silent"])
def test_a_bad_address_of_a_name_does_not_hide_the_next(stack, folder, client, first):
    port = Scripted(stack, ("127.0.7.2", 0)).port
    if first == "is silent":
        stack.enter_context(socket.create_server(("127.0.7.1", port)))
    (folder / "hosts").write_text("127.0.7.1 receiver.test\n127.0.7.2 receiver.test\n::1 receiver.test\n")
    result = with_hosts(client, folder / "hosts").run("read", f"receiver.test:{port}")
    assert result.stdout == "1\n2\n3\n", result.stderr


def test_a_certificate_or_key_works_or_is_named_as_the_cause(guarded, folder):
    good, other = (issue(folder, name, "--read", "--admin") for name in ["good", "other"])
    files = {"--ca": good.ca, "--cert": good.certificate, "--key": good.key}
    eventually(lambda: RUST.run("status", guarded.sender_admin, *sum(files.items(), ())).returncode == 0)
    encrypt = ["openssl", "pkey", "-in", good.key, "-aes128", "-passout", "pass:secret"]
    table = [
        ("--key", other.key.read_bytes(), ["does not match"]),
        ("--key", subprocess.check_output(encrypt), ["encrypted"]),
        ("--key", good.certificate.read_bytes(), ["PEM"]),
        ("--cert", good.key.read_bytes(), ["PEM"]),
        ("--ca", other.certificate.read_bytes(), ["certificate", "CERTIFICATE"]),
    ]
    for option, path in files.items():
        text = path.read_bytes()
        begin, *_, end = text.splitlines(keepends=True)
        table += [
            (option, BOM_UTF8 + text.replace(b"\n", b"\r\n"), None),
            (option, b"", ["empty", "PEM"]),
            (option, text[:100], ["PEM"]),
            (option, begin + b"AAAA\n" + end, ["PEM"]),
        ]
    (folder / "tried").touch(0o600)
    for option, content, words in table:
        (folder / "tried").write_bytes(content)
        options = sum((files | {option: folder / "tried"}).items(), ())
        reads = [client.run("read", guarded.receiver_api, *options) for client in (RUST, PYTHON)]
        status = RUST.run("status", guarded.sender_admin, *options)
        if words:
            assert status.returncode == 3 and any(word in status.stdout for word in words), status
            for read in reads:
                assert_fails(read, *words)
        else:
            assert "saved" in status.stdout and [read.returncode for read in reads] == [0, 0], (status, reads)
