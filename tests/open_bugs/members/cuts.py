"""A mesh whose members can be cut off from each other."""

from rig import *


class CutMesh(Mesh):
    def gid(self, node):
        return 5000 + self.nodes.index(node)

    def start(self, *nodes):
        """Each node has a group id of its own, by which nft can tell its packets."""
        for node in nodes or self.nodes:
            log, role = open(f"{self.dir}/{node}.log", "a"), "relay" if node == "r0" else node.split(".")[0]
            self.procs[node] = subprocess.Popen(
                [SCREE, role, "--config", self.config(node)], stdout=log, stderr=log, group=self.gid(node)
            )

    def cut(self, *links):
        """Replaces the set of links between members that are down, both ways."""
        port = lambda node: 7406 + 10 * int((node + ".0").split(".")[1]) + node.startswith("receiver")
        rules = "".join(
            f"meta skgid {self.gid(a)} tcp dport {port(b)} meta mark set 1\n"
            for link in links
            for a, b in (link, link[::-1])
        )
        text = (
            "flush ruleset\ntable inet t { chain out { type filter hook output priority 0;\n"
            + rules
            + "}\n chain in { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def takes(self, stream):
        return self.send(stream, ["x"], patience=2).returncode == 0
