"""Each member runs under a group id of its own, so that nft can cut the links between members."""

from rig import *

gid = lambda it: 5000 + it.k + 10 * SITES.index(it.site)
_start = Machine.start
Machine.start = lambda it: _start(it, ("setpriv", "--regid", str(gid(it)), "--clear-groups"))


def cut(*links, one_way=()):
    """Replaces the set of links that are down."""
    pairs = [*one_way, *(pair for link in links for pair in (link, link[::-1]))]
    rules = "".join(f"meta skgid {gid(a)} tcp dport {b.peer.split(':')[1]} meta mark set 1\n" for a, b in pairs)
    text = "flush ruleset\ntable inet t { chain out { type filter hook output priority 0;\n" + rules
    text += "}\n chain in { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def saves(m, line="x", patience=3):
    return scree("send", "--to", m.apis("sender"), "--patience", patience, input=line + "\n").returncode == 0


def findings(it):
    return [(f["reason"], f["words"][:300]) for f in (it.status() or {"findings": []})["findings"]]
