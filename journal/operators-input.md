# What operators type and save

**Summary.** Bug reports of similar systems, tried on Scree, showed four faults in its commands. Each was one of a kind: a dozen
places read files in their own ways, addresses were signed unchecked and unseen, and `check` skipped steps of a start. Now
`input` and `pem_file` read, `output` writes, and the roster checks every address before anything is signed.

## What was wrong

| sample | cause | others of its kind that we then found |
|---|---|---|
| `init` signed `010.000.001.010` as 8.0.1.8 | `getaddrinfo` parses numbers as `inet_aton` does | a host that was named twice gave two relays one address. `access issue --host` signed any text as a name. Unknown keys of a topology, and a member's first entry of two, were dropped. A roster from a backup reused serials |
| a PEM file with a byte order mark lost its first block | rustls skips a line that it does not know | the same in the middle of a bundle that was joined with `cat`. `--config root.key` quoted the secret in its error |
| `install` left the old key behind a link | it renamed over the link | a hard link kept it too. A failure between charter and key left a node that could not start. A new key named `node.key.new` was taken for the draft |
| a key in a secret mount was refused | any bit for the group was | an unreadable folder passed for one with no notes of charters |

## Decisions

| question | chosen | not chosen, and why |
|---|---|---|
| decoding | `encoding_rs`, which follows a byte order mark | guessing at UTF-16 without a mark or at Latin-1: a wrong guess would be signed. The error names the line |
| PEM | the `pem` crate, with its blocks counted against the `BEGIN` and `END` lines, and written anew for TLS | stripping one mark, which misses joined files. The crate alone drops a last block that is cut short |
| modes of secrets | PostgreSQL's rule: root may let a group read | OpenSSH's, which checks only the caller's own files. It takes root's key of mode 644, and `check` would answer differently for root and for the node's user |
| an old key with another hard link | refuse | overwriting it, which would also change a backup that was made with `cp -l` |
| `~` and variables in paths | refuse | expanding them: the operator and the service have different homes, so one config would name two data folders |
| showing what `member` signed | the difference between the charters on file and the new ones | echoing the arguments, which hides an edit of the roster |
| an unknown `SCREE_LOG` | warn, and log at `info` | failing: a slip in a log level would keep a node down |
| a port in use, in `check` | a failure for an endpoint whose data folder is not locked, and otherwise a note | always failing: the units run `check` before each reload |
| names twice in the roster | a visitor of twenty lines | `serde_with`, which was tried, and added eleven packages to the lock file |

## What is left

`check` does not recover the log, so it does not see damage inside a file. It judges access for the user who runs it. It cannot tell
a relay's own port from another program's. Secret mounts were imitated with links and modes; no Kubernetes or systemd was run.
