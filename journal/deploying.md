# From an inventory to a running mesh

**In short.** A first deployment of 600 relays took about 6,000 commands. It now takes [eight](../docs/operations.md#first-deployment), with groups and TLS, and one more for each client's certificate.

## Decisions

These were made by reasoning, and only the chosen ones were built.

- **Names lie beside the charter,** and later ones travel in the membership log. In the charter they would have needed a new format for files that evidence and receipts depend on. So evidence still says `r17`.
- **The inventory is CSV,** which any spreadsheet writes, and `scree plan` derives Ansible's from it. Ansible's own has no single format, and the office should not need Ansible.
- **The operator states the route.** Names of regions say nothing of where they lie. Matchings between neighbouring regions give as many disjoint paths as the smallest has relays, which is the most there can be.
- **The providers' cut is exact.** It is NP-hard, but a cut must contain an owner of each path, and the search branches only on those. It agrees with trying every set on 300 random meshes. Past its budget it says "at least".
- **The role enrols a node once.** If it kept configs in step, a run would undo a certificate's revocation that had been made on the machine.
- **The package restarts nothing.** An unattended upgrade could otherwise take a majority of a group at once.

## What running it showed

`tests/rehearse` boots ten containers with systemd 252, and reaches them by SSH. It deploys two groups of three and five relays, with TLS. Under 1,000 messages a second it re-keys all relays, adds one, upgrades all twelve nodes, and kills each member.
From a build of 0.1.0 to one of 0.4.0 with the same protocols, all 92,900 messages were right. The image has run a relay under `buildah run`, and never under Docker.

**The endpoint's unit could not start.** It made its `published` folder with a privileged `ExecStartPre`, which still sees the unit's read-only mounts. `systemd-analyze verify` had passed it. Now systemd makes the folder.

**A group without TLS is of little use,** since each member serves only its own loopback. The first role left TLS to be added on each machine by hand.

`lintian` objects to the package's lack of a copyright file, a Debian changelog, a manual page and a real maintainer's address.
