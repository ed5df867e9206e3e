# S8: small faults in the commands, the units and the guide

**Found by** the review of 96a3072.

## How it showed

- A command that could not print aborted with 134.
- `access init` replaced `ca.crt` once `ca.key` had been taken offline.
- `systemctl reload` failed on a system without `/bin/kill`.
- Step 4 of the guide put the stream one folder too deep if the disk was mounted as advised, and both ends stopped.

## Cause

In that order: `println!` panics; only the key was protected from being overwritten; procps
is not everywhere; `mv` goes into a folder that exists.

## Fix

A failed print is an error, and `keygen` then removes the secret whose public half is lost. `access init` refuses a folder with a `ca.crt`.
The units use the shell's `kill`. The guide moves the folder's content.

## Test

The last three tests of `bad_input.rs` in `crates/scree/tests/plain`, and `test_a_unit_runs_nothing_that_a_minimal_system_lacks` in
`tests/test_deployment.py`. The units were not run under systemd again.

## Cost

None.

**Attacked.** The script passes. Nothing more was tried.
