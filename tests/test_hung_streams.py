"""`main`'s folders hang, and `control` has a volume of its own."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
import scree
from conftest import eventually, run_scree
from streams_site import Sites

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void hang(const char *path) {
    int is_mains = strstr(path, "/sender/data") || strstr(path, "/sender/config.anchor");
    while (is_mains && !access(getenv("HUNG"), F_OK)) usleep(10000);
}
int mkdir(const char *path, int mode) {
    hang(path);
    return ((int (*)(const char *, int))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
void *opendir(const char *path) {
    hang(path);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
int open64(const char *path, int flags, int mode) {
    hang(path);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


@pytest.fixture
def sites(stack: ExitStack, folder: Path, monkeypatch: pytest.MonkeyPatch) -> Sites:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shim.so", "-xc", "-"], input=SHIM, text=True, check=True)
    sites, section = Sites(stack, folder), "[endpoint.streams.control]\n"
    (folder / "sender/data/stream-control").rename(folder / "control")
    own = f'{section}data = "{folder}/control"\nanchor = "{folder}/control.anchor"\n'
    sites.config("sender").write_text(sites.config("sender").read_text().replace(section, own))
    monkeypatch.setenv("LD_PRELOAD", str(folder / "shim.so"))
    monkeypatch.setenv("HUNG", str(folder / "hung"))
    sites.start_all()
    (folder / "hung").touch()
    return sites


def test_only_main_is_said_to_hang(sites: Sites) -> None:
    def status(stream: str) -> dict:
        at = sites.endpoint("sender")["admin"]
        return json.loads(run_scree("status", "--json", "--stream", stream, "--at", at).stdout)

    eventually(lambda: any(it["reason"].endswith("_hangs") for it in status("main")["findings"]))
    with scree.Producer(sites.sender_api, "desk", stream="control") as producer:
        producer.send(b"open")
    assert status("control")["findings"] == []


def test_a_drain_reaches_the_other_stream_and_says_so(sites: Sites) -> None:
    at = sites.endpoint("sender")["admin"]
    result = run_scree("drain", "--at", at)
    assert result.returncode == 1 and "it holds in control; in main, the anchor's disk" in result.stderr
    assert json.loads(run_scree("status", "--json", "--stream", "control", "--at", at).stdout)["intake_closed"]


def test_a_start_goes_on_without_main_and_takes_it_up_once_it_answers(sites: Sites, folder: Path) -> None:
    def status() -> subprocess.CompletedProcess[str]:
        return run_scree("status", "--at", sites.endpoint("sender")["admin"])

    sites.kill("sender")
    sites.start("sender")
    eventually(lambda: "anchor hangs" in status().stdout)
    with scree.Producer(sites.sender_api, "desk", stream="control") as producer:
        producer.send(b"open")
    (folder / "hung").unlink()
    eventually(lambda: status().returncode == 0)
    with scree.Producer(sites.sender_api, "desk") as producer:
        producer.send(b"close")
