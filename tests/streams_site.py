"""A mesh of one relay with the streams `control` and `results`, whose configs a test may add to."""

import tomllib

from conftest import PROGRAMS, eventually, free_ports, issue, run_scree, start, write_topology

STREAMS = {"control": {"from": "sender", "class": "live"}, "results": {"from": "receiver", "class": "live"}}
SITES = ["sender", "receiver"]


class Sites:
    """`settings` go to every stream at both sites, and replace its own."""

    def __init__(self, stack, folder, **settings):
        self.stack, self.folder, self.processes, self.first_port = stack, folder, {}, free_ports(16)
        topology = write_topology(folder / "topology.json", [["sender", "r0", "receiver"]], streams=STREAMS)
        run_scree("init", "--topology", topology, "--dir", folder, "--first-port", str(self.first_port))
        for site in SITES:
            lines = []
            for line in self.config(site).read_text().splitlines():
                lines += [line] * (line.split(" ")[0] not in settings)
                lines += [f"{name} = {value}" for name, value in settings.items() if line.endswith(".stream]")]
            self.config(site).write_text("\n".join([*lines, ""]))
        self.sender_api, self.receiver_api = (self.endpoint(site)["api"] for site in SITES)

    def config(self, node):
        return self.folder / node / "config.toml"

    def endpoint(self, site):
        return tomllib.loads(self.config(site).read_text())["endpoint"]

    def add(self, site, text):
        self.config(site).write_text(f"{self.config(site).read_text()}{text}\n")

    def guard(self):
        run_scree("access", "init", "--dir", self.folder)
        tls = issue(self.folder, "endpoint", "--host", "127.0.0.1")
        for site in SITES:
            self.add(
                site, f'[endpoint.tls]\ncertificate = "{tls.certificate}"\nkey = "{tls.key}"\nclient_ca = "{tls.ca}"'
            )

    def start(self, node):
        command = [PROGRAMS / "scree", "relay" if node == "r0" else node, "--config", self.config(node)]
        self.processes[node] = start(self.stack, command)
        self.stack.callback(self.processes[node].kill)

    def kill(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def start_all(self, *tls_options):
        for node in ["r0", *SITES]:
            self.start(node)
        eventually(lambda: run_scree("status", "--at", self.endpoint("sender")["admin"], *tls_options).returncode == 0)
        return self


def options_of(tls):
    return ["--ca", tls.ca, "--cert", tls.certificate, "--key", tls.key]
