"""Machines that boot this host's systemd in namespaces, with the shipped units, and a workstation that runs the playbooks."""

import json
import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import PROGRAMS, ROOT, eventually

OPERATOR = "--ca pki/ca.crt --cert pki/operator.crt --key pki/operator.key"
PLANT_FILES = "--ca pki/ca.crt --cert pki/plant.crt --key pki/plant.key"
PLANT = f"--label plant {PLANT_FILES}"
TARGETS = "sysinit basic multi-user local-fs local-fs-pre network network-online shutdown umount sockets slices paths"
# As deploy/debian/build lays them out. Each machine has them from the start, so the playbooks install nothing.
PACKAGE = f"""
mkdir -p package/{{units/sysinit.target.wants,generators,usr/bin,usr/lib/sysusers.d}}
cp {PROGRAMS}/scree package/usr/bin
cp {ROOT}/deploy/systemd/*.service package/units
sed -i 's|/usr/local/bin/|/usr/bin/|' package/units/*.service
cp {ROOT}/deploy/systemd/scree.sysusers package/usr/lib/sysusers.d/scree.conf
for it in {TARGETS} timers; do cp /lib/systemd/system/$it.target package/units; done
cp /lib/systemd/system/systemd-journald.{{service,socket}} package/units
ln -s ../systemd-journald.service package/units/sysinit.target.wants
cp /lib/systemd/system-generators/systemd-fstab-generator package/generators
cp -r {ROOT}/deploy/ansible playbooks
echo '[]' > playbooks/roles/scree/tasks/install.yml
ip link set lo up; ip link add bridge0 up type bridge; ip address add 10.213.0.254/8 dev bridge0
"""
BOOT = r"""
set -e
touch ready; until ip link set eth0 up 2>/dev/null; do sleep 0.05; done
ip link set lo up; ip address add $1/8 dev eth0
mount -t tmpfs -o mode=755 none root; cd root
mkdir -p usr etc/systemd/system proc sys dev run tmp var/{tmp,log,lib,cache} root mnt srv old; chmod 1777 tmp var/tmp
for it in bin sbin lib lib64; do ln -s usr/$it $it; done
mount -t overlay none -o lowerdir=../../package/usr:/usr,upperdir=../upper,workdir=../work usr
mount --bind ../../package/units usr/lib/systemd/system
mount --bind ../../package/generators usr/lib/systemd/system-generators
mount -t proc none proc; mount --bind proc/sys proc/sys; mount -o remount,ro,bind proc/sys
mount -t sysfs -o ro none sys; mount -t cgroup2 none sys/fs/cgroup
mount -t tmpfs -o mode=755 none dev
for it in null zero full random urandom tty; do cp -a /dev/$it dev/; done
ln -s /proc/self/fd dev/fd; mkdir dev/{pts,shm}; touch dev/console
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts; ln -s pts/ptmx dev/ptmx
cp -a /etc/{os-release,alternatives,pam.d,security,login.defs,ld.so.cache} etc/
echo 'root:x:0:0::/root:/bin/bash' > etc/passwd; echo 'root:x:0:' > etc/group; touch etc/fstab
tr -d - < /proc/sys/kernel/random/uuid > etc/machine-id
pivot_root . old; cd /; umount -l /old; hash -r; mount --make-rshared /
/usr/bin/systemd-sysusers scree.conf
exec env -i container=test /usr/bin/setpriv --bounding-set -sys_time,-sys_module,-sys_rawio,-syslog \
  /lib/systemd/systemd --unit=multi-user.target
"""
ENTER = "nsenter -a -t {} env -i HOME=/root LC_ALL=C.UTF-8 PATH=/usr/sbin:/usr/bin"
SSH = f"""#!/bin/bash
for word; do [ ! -f "${{0%/*}}/pid-${{word:0:20}}" ] || pid=$(cat "${{0%/*}}/pid-$word"); done 2>/dev/null
[ -d /proc/$pid/root ] || {{ echo "no such machine" >&2; exit 255; }}
exec {ENTER.format("$pid")} /bin/sh -c "${{@: -1}}"
"""

Outcome = subprocess.CompletedProcess[str]


def own_cgroup() -> Path:
    """Skips the test where no machine can boot."""
    if os.geteuid() != 0 or not Path("/lib/systemd/systemd").exists():
        pytest.skip("booting a machine needs root and systemd")
    mount = re.search(r"(?m)^\S+ (\S+) cgroup2 ", Path("/proc/self/mounts").read_text())
    own = re.search(r"(?m)^0::/(.*)", Path("/proc/self/cgroup").read_text())
    if not (mount and own and os.access(Path(mount[1], own[1]), os.W_OK)):
        pytest.skip("booting a machine needs a cgroup2 that can be written")
    probe = "mount -t tmpfs none /mnt; cd /mnt; mkdir a b; mount -t overlay none -o lowerdir=a:/usr b; ip link add type veth"
    apart = ["unshare", "--net", "--mount", "--pid", "--cgroup", "--fork", "--mount-proc", "sh", "-ec"]
    if subprocess.run([*apart, probe + "; ip link add type bridge"], capture_output=True, check=False).returncode:
        pytest.skip("booting a machine needs namespaces, overlays, bridges and veth")
    return Path(mount[1], own[1])


class Shell:
    prefix: list[str]

    def run(self, script: str) -> Outcome:
        """Its `stdout` has the errors too."""
        command = [*self.prefix, "bash", "-ec", script]
        return subprocess.run(
            command, input="", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )

    def must(self, script: str) -> str:
        done = self.run(script)
        assert done.returncode == 0, f"{script}\n{done.stdout}"
        return done.stdout


class Workstation(Shell):
    """It has a network of its own, and its files are in memory. All machines end with it."""

    def __init__(self, stack: ExitStack, folder: Path) -> None:
        self.stack, self.folder, self.cgroup = stack, folder, own_cgroup() / f"scree-{folder.name}"
        self.cgroup.mkdir()
        remove = ["find", self.cgroup, "-depth", "-type", "d", "-exec", "rmdir", "{}", "+"]
        stack.callback(eventually, lambda: subprocess.run(remove, capture_output=True, check=False).returncode == 0)
        apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec"]
        # It ends once its input is closed.
        script = f"mount -t tmpfs -o mode=755 none {folder}; cd {folder}; echo; read _"
        holder = stack.enter_context(subprocess.Popen([*apart, script], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout and holder.stdout.readline()
        pid = Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text().strip()
        self.files = Path(f"/proc/{pid}/cwd")
        self.prefix = ["nsenter", "-t", pid, "-n", "-m", "-p", "-w", "env", f"PATH={PROGRAMS}:{os.environ['PATH']}"]
        self.must(PACKAGE)
        (self.files / "boot").write_text(BOOT)
        (self.files / "ssh").write_text(SSH)
        (self.files / "ssh").chmod(0o755)

    def ansible_settings(self) -> str:
        settings = {
            "HOME": f"{self.folder}/ansible",
            "REMOTE_TMP": f"{self.folder}/ansible/remote",
            "PIPELINING": 1,
            "FORKS": 6,
            "REMOTE_USER": "root",
            "SSH_EXECUTABLE": f"{self.folder}/ssh",
            "SSH_TRANSFER_METHOD": "piped",
            "SSH_USETTY": 0,
            "PYTHON_INTERPRETER": "/usr/bin/python3",
        }
        return "LC_ALL=C.UTF-8 " + " ".join(f"ANSIBLE_{name}={value}" for name, value in settings.items())

    def play(self, playbook: str, options: str = "") -> Outcome:
        program = f"{self.ansible_settings()} {sys.executable} -m ansible playbook"
        return self.run(f"{program} -i hosts.ini playbooks/{playbook}.yml {options}")

    def must_play(self, playbook: str, options: str = "") -> None:
        done = self.play(playbook, options)
        assert done.returncode == 0, done.stdout


class Machine(Shell):
    def __init__(self, desk: Workstation, number: int, address: str = "") -> None:
        self.desk, self.address = desk, address or f"10.213.0.{number}"
        self.pid = desk.must(f"""
            mkdir -p machine-{number}/{{root,upper,work}} {desk.cgroup}/{number}; cd machine-{number}
            (echo $BASHPID > {desk.cgroup}/{number}/cgroup.procs
             exec unshare --net --mount --ipc --uts --cgroup --pid --fork bash ../boot {self.address}) &> log &
            until [ -e ready ]; do kill -0 $!; sleep 0.02; done
            pid=$(echo $(< /proc/$!/task/$!/children)); echo $pid | tee ../pid-{self.address}
            ip link add v{number} master bridge0 up type veth peer name eth0 netns $pid
            until [ $(< /proc/$pid/comm) = systemd ]; do kill -0 $pid || {{ cat log; exit 1; }}; sleep 0.02; done
        """).strip()
        self.root, self.prefix = f"/proc/{self.pid}/root", [*desk.prefix, *ENTER.format(self.pid).split()]
        eventually(lambda: self.run("systemctl is-active multi-user.target").returncode == 0)

    def lose(self) -> None:
        self.desk.must(f"kill -KILL {self.pid}; rm pid-{self.address}")

    def add_disk(self, name: str) -> None:
        """An empty XFS, as /disks/NAME, since in a container systemd ignores what fstab has under /dev."""
        if not (shutil.which("mkfs.xfs") and Path("/dev/loop-control").exists()):
            pytest.skip("a disk that fails needs loop devices and xfsprogs")
        self.desk.must(f"truncate -s 2G {name}.img; mkfs.xfs -q {name}.img; mkdir {name}")
        if self.desk.run(f"mount -o loop {name}.img {name}").returncode:
            pytest.skip("a disk that fails needs a kernel with XFS and loop devices")
        device = self.desk.must(f"findmnt -no SOURCE {name}").strip()
        # The device is freed once nobody has it open.
        self.desk.stack.callback(os.close, os.open(device, os.O_RDONLY))
        self.desk.must(f"umount {name}; mkdir -p {self.root}/disks; cp -a {device} {self.root}/disks/{name}")

    def move_to_disk(self, name: str, folder: str) -> None:
        self.add_disk(name)
        self.must(f"""mkdir /new; mount /disks/{name} /new; cp -a {folder}/. /new; chown -R scree /new
            umount /new; rmdir /new; find {folder} -mindepth 1 -delete; mount /disks/{name} {folder}""")

    def fail_disk(self, folder: str) -> None:
        self.desk.must(f"xfs_io -x -c shutdown {self.root}{folder}")


class Deployment:
    """The machines of a mesh with one relay and TLS, before anything is installed."""

    def __init__(self, desk: Workstation, members: int = 1) -> None:
        self.desk = desk
        *ends, self.relay = (Machine(desk, number + 1) for number in range(2 * members + 1))
        self.senders, self.receivers, self.receiver = ends[:members], ends[members:], ends[members]

    def issue_certificates(self) -> None:
        hosts = ",".join(f"10.213.0.{number}" for number in range(1, 10))
        self.desk.must(f"""scree access init --dir pki
            for end in sender receiver; do scree access issue $end --dir pki --host {hosts}; done
            scree access issue operator --dir pki --admin --read --submit '*' --stream main,history""")
        serial = self.desk.must("scree access issue plant --dir pki --submit 'plant-*'").split()[1]
        self.revoke_plant = f"""echo 'revoked = ["{serial}"]' >> """

    def sign_by_playbook(self) -> None:
        """The first deployment of docs/operations.md, up to the second run of the playbook."""
        rows = [f"sender-{seat},sender,{it.address},," for seat, it in enumerate(self.senders)]
        rows += [f"receiver-{seat},receiver,{it.address},," for seat, it in enumerate(self.receivers)]
        rows += [f"ams,relay,{self.relay.address},west,Acme"]
        (self.desk.files / "inventory.csv").write_text("\n".join(["name,role,address,region,provider", *rows]))
        self.desk.must("scree plan inventory.csv --route west --dir .")
        self.desk.must_play("deploy")
        self.desk.must("scree init --topology topology.json --keys keys --dir mesh")
        self.issue_certificates()

    def install_by_hand(self) -> None:
        """As in docs/operations.md, with the further stream `history` in /srv/history. It starts nothing."""
        links, streams = [["sender", "r0"], ["r0", "receiver"]], {"history": {"from": "sender"}}
        (self.desk.files / "topology.json").write_text(json.dumps({"relays": 1, "links": links, "streams": streams}))
        self.desk.must("scree init --topology topology.json --dir mesh --hosts 10.213.0.1,10.213.0.2,10.213.0.3")
        self.issue_certificates()
        self.desk.must("for end in sender receiver; do cp pki/{ca.crt,$end.*} mesh/$end; done")
        for node, machine in [("sender", self.senders[0]), ("receiver", self.receiver), ("r0", self.relay)]:
            self.desk.must(f"mkdir {machine.root}/etc/scree; mv mesh/{node} {machine.root}/etc/scree")
            machine.must(f"chown -R scree /etc/scree/{node}")
        for node, machine in [("sender", self.senders[0]), ("receiver", self.receiver)]:
            machine.must(f"""cd /etc/scree/{node}; mkdir /var/lib/scree
                mv data/stream-history /srv/history; mv data /var/lib/scree/{node}
                sed -i 's|"127.0.0.1:|"{machine.address}:|; s|^data = .*|data = "/var/lib/scree/{node}"|
                    s|^declaration = .*|&\\ndata = "/srv/history"|' config.toml
                printf '[endpoint.tls]\\ncertificate = "{node}.crt"\\nkey = "{node}.key"\\n' >> config.toml
                echo 'client_ca = "ca.crt"' >> config.toml""")

    def start(self) -> None:
        self.relay.must("systemctl enable --now scree-relay@r0")
        self.receiver.must("systemctl daemon-reload; systemctl enable --now scree-endpoint@receiver")
        self.senders[0].must("systemctl daemon-reload; systemctl enable --now scree-endpoint@sender")
        self.await_well()

    def at(self, port: int) -> str:
        return addresses(self.senders, port)

    def await_well(self) -> None:
        eventually(lambda: self.desk.run(f"scree status --at {self.at(7402)} {OPERATOR}").returncode == 0)

    def send(self, line: str, options: str = OPERATOR, patience_s: int = 60) -> Outcome:
        return self.desk.run(f"echo {line} | scree send --to {self.at(7400)} {options} --patience {patience_s}")

    def read(self, options: str = "") -> list[str]:
        return self.desk.must(
            f"scree read --at {addresses(self.receivers, 7401)} {OPERATOR} {options} 2> errors"
        ).splitlines()


def addresses(members: list[Machine], first_port: int) -> str:
    return ",".join(f"{it.address}:{first_port + 10 * seat}" for seat, it in enumerate(members))


@pytest.fixture
def desk(stack: ExitStack, folder: Path) -> Workstation:
    return Workstation(stack, folder)
