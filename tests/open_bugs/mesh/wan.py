"""Real `scree` processes joined by an emulated WAN, in a namespace of their own. Needs root, cc and /dev/net/tun.

Node i listens on 10.1.0.i and is 10.2.0.i in the charters, as behind a one-to-one NAT. All packets between nodes cross
a TUN device, behind which each direction of each link has its own delay, loss, rate and filters."""

import functools
import itertools
import json
import mmap
import operator
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

BIN = os.path.abspath(os.environ["BIN_DIR"]) + "/scree"
N = 128
FIELDS = {
    "cut": 0,
    "no_udp": 0,
    "no_tcp": 0,
    "delay": 0,
    "jitter": 0,
    "loss": 0,
    "dup": 0,
    "damage": 0,
    "kbit": 0,
    "queue": 100,
    "mtu": 0,
    "udp_kbit": 0,
    "hold": 0,
    "late": 0,
    "late_ms": 0,
    "fifo": 0,
}
SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define N 128
typedef struct { double cut, no_udp, no_tcp, delay, jitter, loss, dup, damage, kbit, queue, mtu, udp_kbit, hold, late, late_ms, fifo, udp, tcp, free, udp_free, last; } L;
typedef struct { double at; long n; int len; L *l; unsigned char *b; } P;
static P h[1 << 20]; static int hn; static long serial;
static int less(P *a, P *b) { return a->at < b->at || (a->at == b->at && a->n < b->n); }
static void push(P p) { int i = hn++; for (; i && less(&p, &h[(i - 1) / 2]); i = (i - 1) / 2) h[i] = h[(i - 1) / 2]; h[i] = p; }
static P pop(void) { P t = h[0], p = h[--hn]; int i = 0, c; while ((c = 2 * i + 1) < hn) { if (c + 1 < hn && less(&h[c + 1], &h[c])) c++; if (!less(&h[c], &p)) break; h[i] = h[c]; i = c; } h[i] = p; return t; }
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int main(int argc, char **argv) {
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK); struct ifreq r = {0}; strcpy(r.ifr_name, "wan"); r.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(fd, TUNSETIFF, &r)) return 1;
  L *ls = mmap(0, sizeof(L) * N * N, 3, MAP_SHARED, open(argv[1], O_RDWR), 0); unsigned char b[65536];
  for (;;) {
    double t = now();
    while (hn && h[0].at <= t) { P p = pop(); if (p.l->hold) { p.at += 50; push(p); continue; } if (write(fd, p.b, p.len)) {} free(p.b); }
    double w = hn ? h[0].at - t : 1000; struct timespec ts = {w / 1e3, (long)(w * 1e6) % 1000000000}; struct pollfd pf = {fd, POLLIN};
    ppoll(&pf, 1, &ts, 0); t = now();
    for (int n, k = 0; k < 256 && (n = read(fd, b, sizeof b)) > 0; k++) {
      if (b[0] != 0x45 || b[13] != 1 || b[17] != 2 || b[15] >= N || b[19] >= N || hn > 200000) continue;
      L *l = &ls[b[15] * N + b[19]]; int udp = b[9] == 17; b[13] = 2; b[17] = 1; *(udp ? &l->udp : &l->tcp) += n;
      double at = t; L *o = &ls[b[15] * N];
      if (o->kbit) { if (o->free < t) o->free = t; if (o->free > t + o->queue) continue; at = o->free += n * 8 / o->kbit; }
      if (l->cut || (udp ? l->no_udp : b[9] == 6 && l->no_tcp) || drand48() < l->loss || (l->mtu && n > l->mtu)) continue;
      if (udp && l->udp_kbit) { if (l->udp_free < t) l->udp_free = t; if (l->udp_free > t + 100) continue; l->udp_free += n * 8 / l->udp_kbit; }
      if (l->kbit) { if (l->free < at) l->free = at; if (l->free > at + l->queue) continue; at = l->free += n * 8 / l->kbit; } else l->free = 0;
      if (udp && n > 28 && drand48() < l->damage) { b[28 + lrand48() % (drand48() < .5 && n > 52 ? 24 : n - 28)] ^= 1 << lrand48() % 8; b[26] = b[27] = 0; }
      for (int copies = 1 + (int)l->dup + (drand48() < l->dup - (int)l->dup); copies--;) {
        P p = {at + l->delay + l->jitter * drand48() + (drand48() < l->late ? l->late_ms * drand48() : 0), serial++, n, l, memcpy(malloc(n), b, n)};
        if (l->fifo) { if (p.at < l->last) p.at = l->last; l->last = p.at; }
        push(p);
      }
    }
  }
}"""


def isolate(seconds):
    """Runs this script again in its own network, mounts and processes, all of which end with it."""
    if os.environ.get("WAN_DIR"):
        return
    work = tempfile.mkdtemp(prefix="wan-")
    try:
        code = subprocess.run(
            [
                "timeout",
                "-s",
                "KILL",
                str(seconds),
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-u",
                *sys.argv,
            ],
            env=os.environ | {"WAN_DIR": work},
        ).returncode
    finally:
        if not os.environ.get("KEEP"):
            shutil.rmtree(work, ignore_errors=True)
    sys.exit({0: 0, 11: 1}.get(code, 2))


def verdict(is_bug, expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    os._exit(2 if is_bug is None else 11 if is_bug else 0)


def sh(line):
    subprocess.run(line, shell=True, check=True)


class Mesh:
    def __init__(self, links, init=(), keep_bytes=None, members=1, device_mtu=1500, streams=None, labels=None, **wan):
        self.dir, self.links, self.procs, self.flags, self.base = (
            os.environ["WAN_DIR"],
            [tuple(l) for l in links],
            {},
            {},
            FIELDS | wan,
        )
        self.relays = [f"r{i}" for i in range(1 + max(int(n[1:]) for l in links for n in l if n[1:].isdigit()))]
        self.seats = {end: [end + f".{i}" * (i > 0) for i in range(members)] for end in ("sender", "receiver")}
        self.ends = functools.reduce(operator.iadd, self.seats.values(), [])
        self.links = [(x, y) for a, b in links for x in self.seats.get(a, [a]) for y in self.seats.get(b, [b])]
        self.ports = lambda digit: ",".join(f"127.0.0.1:74{seat}{digit}" for seat in range(members))
        self.nodes = [*self.ends, *self.relays]
        self.number = {n: i + 1 for i, n in enumerate(self.nodes)}
        os.chdir(self.dir)
        open("wan.c", "w").write(SOURCE)
        sh("cc -O2 -o wan wan.c")
        self.programs = {}
        sh(
            f"ip link set lo up; ip tuntap add wan mode tun; ip link set wan up txqueuelen 20000 mtu {device_mtu}; ip addr add 10.1.0.200/32 dev wan; ip route add 10.2.0.0/24 dev wan src 10.1.0.200;"
            + "".join(f"ip addr add 10.1.0.{i}/32 dev wan;" for i in self.number.values())
        )
        # A call that leaves its source to the routes still comes from its own node, which the process's group tells.
        sh(
            "nft 'add table ip wan; add chain ip wan out { type nat hook postrouting priority 100; };"
            + "".join(
                f"add rule ip wan out ip saddr 10.1.0.200 meta skgid {1000 + i} snat to 10.1.0.{i};"
                for i in self.number.values()
            )
            + "'"
        )
        sh("mkdir ram; mount -t tmpfs -o size=8000m tmpfs ram")
        with open("ram/links", "w+b") as f:
            f.truncate(N * N * 168)
            self.map = mmap.mmap(f.fileno(), 0)
        self.heal()
        self.wan = subprocess.Popen(["./wan", "ram/links"])
        json.dump(
            {"relays": len(self.relays), "links": links}
            | ({"members": members} if members > 1 else {})
            | ({"streams": streams} if streams else {})
            | ({"labels": labels} if labels else {}),
            open("t.json", "w"),
        )
        subprocess.run(
            [
                BIN,
                "init",
                "--topology",
                "t.json",
                "--dir",
                "ram/m",
                "--hosts",
                ",".join(f"10.2.0.{i}" for i in self.number.values()),
                *init,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for n, i in self.number.items():
            text = re.sub(r'(?m)^listen = "[^"]*:', f'listen = "10.1.0.{i}:', open(self.config(n)).read())
            open(self.config(n), "w").write(text)
        if keep_bytes:
            [
                self.configure(n, "endpoint.stream", keep_bytes=keep_bytes, segment_bytes=keep_bytes // 8)
                for n in self.ends
            ]
        if members > 1:
            [
                self.configure(n, "endpoint", group_listen=f"10.1.0.{self.number[n]}:74{i % members}{6 + i // members}")
                for i, n in enumerate(self.ends)
            ]
        self.fed = self.got = 0
        self.wrong = None

    def config(self, node):
        return f"{self.dir}/ram/m/{node}/config.toml"

    def configure(self, node, section, **settings):
        text, lines = open(self.config(node)).read(), "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items())
        for k in settings:
            text = re.sub(rf"(?m)^{k} = .*\n", "", text)
        head = f"[{section}]\n"
        open(self.config(node), "w").write(
            lines + text
            if not section
            else text.replace(head, head + lines)
            if head in text
            else text + "\n" + head + lines
        )

    def at(self, a, b):
        return (self.number[a] * N + self.number[b]) * 168

    def one_way(self, a, b, **settings):
        self.map[self.at(a, b) : self.at(a, b) + 128] = struct.pack("16d", *(self.base | settings).values())

    def link(self, a, b, **settings):
        self.one_way(a, b, **settings)
        self.one_way(b, a, **settings)

    def uplink(self, node, **settings):
        """All that the node sends shares this rate and queue."""
        self.map[self.number[node] * N * 168 : self.number[node] * N * 168 + 128] = struct.pack(
            "16d", *(FIELDS | settings).values()
        )

    def heal(self):
        [self.link(*l) for l in self.links]

    def carried(self, a, b):
        return struct.unpack_from("2d", self.map, self.at(a, b) + 128)

    def start(self, *nodes, prefix=(), **env):
        for n in nodes or self.nodes[::-1]:
            log = open(f"{n}.log", "a")
            self.procs[n] = subprocess.Popen(
                [
                    *prefix,
                    self.programs.get(n, BIN),
                    "relay" if n in self.relays else n.split(".")[0],
                    "--config",
                    self.config(n),
                    *self.flags.get(n, ()),
                ],
                stdout=log,
                stderr=log,
                group=1000 + self.number[n],
                env=os.environ | {"RUST_BACKTRACE": "1"} | env,
            )

    def kill(self, *nodes, how=signal.SIGKILL):
        for n in nodes:
            p = self.procs.pop(n)
            p.send_signal(how)
            p.send_signal(signal.SIGCONT)
            p.wait()

    def dead(self):
        return {n: p.returncode for n, p in self.procs.items() if p.poll() is not None}

    def log(self, node):
        return open(f"{node}.log").read()

    def get(self, node, path):
        try:
            return (
                urllib.request.urlopen(f"http://127.0.0.1:{7402 if node == 'sender' else 7403}/{path}", timeout=3)
                .read()
                .decode()
            )
        except Exception:
            return None

    def status(self, node="sender"):
        return json.loads(self.get(node, "status") or "null")

    def text(self, node="sender"):
        return subprocess.run(
            [BIN, "status", "--at", self.ports(2 if node == "sender" else 3)], capture_output=True, text=True
        ).stdout

    def reasons(self, node="sender"):
        s = self.status(node)
        return ["unreachable"] if s is None else [f["reason"] for f in s["findings"]]

    def healthy(self, seconds=30):
        until = time.time() + seconds
        while time.time() < until:
            if not self.reasons("sender") and not self.reasons("receiver"):
                return True
            time.sleep(0.1)
        return False

    def rss(self, node, key="VmHWM"):
        return int(re.search(key + r":\s*(\d+)", open(f"/proc/{self.procs[node].pid}/status").read())[1]) >> 10

    def cpu(self, node):
        f = open(f"/proc/{self.procs[node].pid}/stat").read().split()
        return (int(f[13]) + int(f[14])) / 100

    def load(self, rate, size=1000):
        """Feeds numbered lines to `scree send` at `self.rate`, and checks those of `scree read --follow`. See `fed` and `got`."""
        self.rate, self.size, self.extra = rate, size, 0
        self.send = subprocess.Popen(
            [BIN, "send", "--to", self.ports(0), "--patience", "3600"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=open("send.log", "a"),
        )

        def feed():
            last, owed = time.time(), 0
            while True:
                time.sleep(0.01)
                t = time.time()
                owed = min(owed + (t - last) * self.rate, 1 + self.rate / 10)
                last = t
                n, owed = int(owed), owed % 1
                if self.extra:
                    n, self.extra = n + self.extra, 0
                if n:
                    first, self.fed = self.fed, self.fed + n
                    self.send.stdin.write(
                        b"".join(b"%010d" % i * (self.size // 10) + b"\n" for i in range(first, first + n))
                    )
                    self.send.stdin.flush()

        def read():
            while True:
                p = subprocess.Popen(
                    [BIN, "read", "--at", self.ports(1), "--follow", "--from", str(self.got + 1)],
                    stdout=subprocess.PIPE,
                    stderr=open("read.log", "a"),
                    bufsize=1 << 18,
                )
                for line in p.stdout:
                    if line != b"%010d" % self.got * (len(line) // 10) + b"\n":
                        self.wrong = (self.got, line[:40])
                    self.got += 1
                p.wait()
                time.sleep(0.3)

        for work in feed, read:
            threading.Thread(target=work, daemon=True).start()

    def reaches(self, count, seconds):
        """How long it takes until the reader has `count` messages, or None."""
        began = time.time()
        while self.got < count:
            if time.time() > began + seconds or self.dead():
                return None
            time.sleep(0.02)
        return round(time.time() - began, 2)


def chain(n):
    names = ["sender", *(f"r{i}" for i in range(n)), "receiver"]
    return list(itertools.pairwise(names))


def layers(width, depth):
    ranks = [["sender"], *([f"r{i * width + j}" for j in range(width)] for i in range(depth)), ["receiver"]]
    return [(a, b) for near, far in itertools.pairwise(ranks) for a in near for b in far]
