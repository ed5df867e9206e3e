# Fuzzing code that is mostly signatures

**In short.** Random changes to an input never get past a signature, so a plain fuzzer would test little here. Rather
than add a switch that weakens signatures, the fuzz targets hold real keys, and the input says what a hostile neighbour
signs and sends. The fuzzer found three bugs, and reading the code five. [testing.md](what-the-rigs-found.md#fuzzing) lists
the targets and the bugs.

## The problem

The aim was ten million inputs for each decoder and for a relay, on a few shared cores. A relay checks one signature and
makes another for each packet, and no mutation gets past a signature or a checksum.

## Options

- **Fake signatures in a fuzzing build.** The usual answer, and not built. It puts a bypass into the one function that
  all safety rests on, and "its own record never convicts it" would be checked against a fake.
- **cargo-fuzz.** Its installation failed on a dependency that wants a newer compiler, and it was not tried again. It
  would also count coverage inside the ciphers, which guides nothing.
- **libFuzzer with our own flags.** Chosen. A wrapper round the compiler adds counters to our crates and the parsers
  alone, on the stable toolchain. Packets come from a stock that is signed once, and the log's inputs are given valid
  checksums.

## Measured

Inputs a second on one core of a busy machine: decoders 33,000 to 185,000, a data folder 15,000, a relay 2,400 to 3,300,
the ports about 180. Filling a relay's buffer takes hundreds of signatures, so that is a target apart, `siege`, at
about 150. Three of the planted bugs were caught there and not by the short inputs.

## What went wrong

- The first bound on a decoder's heap was 1 MiB, and failed after 87 inputs: Borsh reserves exactly that much on the
  word of a length field, and frees it when the frame turns out short. That is a constant, so the bound became 1.25 MiB.
- One bug was that a relay could repeat a false report, and cost the sender signature checks each time. The first fix
  looked at only one signed statement for each hop. Convictions in the simulator's test of a sweeping attack fell from
  31-36 to 20-24 over five seeds, and that test failed. It would also still have allowed a check for every hop of every
  packet. A cap for each reporting relay replaced it.
- I expected that a relay which claims an endless round trip would inflate the sender's average over the whole mesh. Two
  attempts on four relays did not show it.
- Reading found five bugs and the fuzzer three. The five are all about cost or delay, which the targets had no check
  for.

## QUIC

Random bytes never get past the encryption of a first packet, although anybody can derive its keys. So the target
`calls` opens a real one, lets the input flip its bits, and seals it again, which reaches our check of the caller's
secret, the *pass*, and the library's parsers behind it. It runs at about 350 inputs a second, and `parity` at 1,200.
Neither found a bug. `calls` failed once, after 112,000 inputs, by a mistake of its own: it allowed 100 calls, each is
opened twice, and that passed the stated limit of 128 first packets at once. It now makes 60.

Two bugs were planted. `calls` caught a skipped check of the pass. `parity` at first missed short datagrams being filled
up, since it set all senders' bytes in against all bytes out, and the honest sender's parity covered the difference. It
now keeps an account for each.
