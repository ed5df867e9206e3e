# A rehearsal for buyers, and a trial of the package

**The problem.** The simulator could play a planned mesh, but only from a workload folder that took reading its source to write.

| Option | Why not |
|---|---|
| `scree plan --rehearse` | It would link the attacks into the program that runs on every relay. |
| Package `scree-sim` | A buyer has providers, and not timelines of faults. |
| Real processes, as in the lab | 600 of them need a large machine, and give its waits. |
| **`scree-rehearse`** | It shares the inventory's options with `scree plan`, and opens no socket. `scree` has no string of the attack crate. |

The faults strike after 3 s of calm, and the figures count from then, so the first moment of an outage is in them. No one attack is the worst for every mesh, so it plays five.

With 600 relays of five providers, one dark and two corrupt, the seven scenes took 58 s of CPU at 40,000 messages a second, in the test profile. The calm p99 was 45 ms, and
the attacks gave 73 to 193 ms. It plays the mesh layer alone, with lone ends, and has not been compared with real machines.

## The playbooks and streams

`deploy.yml` put every stream's beginning in the main data folder, even if its section named another, and then deleted the other copy. Adding a stream took three steps by hand
on each of up to ten machines, and is now `add-stream.yml`.

Both were run from the package on one machine, in namespaces, with a stand-in for `systemctl` and without the task that installs the package: with lone ends, with a stream
in a folder of its own, and with groups of three. Every stream then carried a message, and with lone ends a second run changed nothing.
The first gate between restarts went by `main_health`, and stuck in a group whose members differed in their streams. It now goes by the findings. `tests/rehearse` was not run, and no test in the
repository plays these tasks.

## The package

A release build of 74dde030 was packaged, and unpacked outside the checkout. These are the commands that are new since c8e918b0:

| Command | Result |
|---|---|
| `scree-rehearse`, `stream add`, `stream adopt`, `scan`, `backup`, `backup --verify` | Exit 0 |
| `tunnel` | Carried a file over HTTP unchanged |
| `read --exec --batch --time-limit` | Exit 0. A program that printed something other than marks got a clear error. |
| `--stream` with `send`, `read`, `status`, `drain` and `access issue` | Exit 0. It was not tried with the other commands. |
| `salvage` | Listed nothing on a sound sender, and brought in a replaced sender's five messages |
| `vouch` | Only its refusal was run, since no file was unproven. |

Of the eleven scripts for known crashes, stops, retention and the status, ten pass with that program. The one on franz-go fails: a group with its default `client.id` is
[refused on purpose](kafka-asks-or-refuses.md) if it restarts before its first commit.

Of the faults seen without a script, these had been mended already: the planned move, the labels in the evacuation and in the lab, the inodes, the Python package's version,
the manual's links and the line of blanks. The labels in the lab, the links and the blanks were tried again here, and the others only read.
