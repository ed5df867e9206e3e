# A manual that can be read

**Summary.** The README and `docs/` had grown to 73,000 words, with a glossary of well over a hundred terms. They were written anew in about 16,000, in the field's own words.
Rules, formats and the proof moved beside the code, and past runs moved here.

## The problem

Each bug's fix had added a sentence to a page, and each page had then been kept short by compressing its sentences. The result was exact, and unreadable without the glossary: "A start cuts a floor that lies beyond the checkpoint."
The README took 1,500 words to reach its first command. Three pages measured routers that were gone, and the list of promises was mostly a record of runs.

## The options

| option | outcome |
|---|---|
| Cut each page in place | Not tried. Cutting words is how the riddles arose, and the pages had too many facts, not too many words for each |
| One set of pages for users and contributors | The formats and the proof alone take 7,000 words, and an operator needs none of them |
| Put the rules in module comments | Most rules span several modules, and tables of bytes read badly there. The router's heuristics were already in its modules, so the manual's second copy was dropped |
| **A manual for users, and a reference in each crate** | Chosen |

## Where things went

| was | is |
|---|---|
| The rules and formats in `stream.md` | [The stream's rules](../crates/stream/README.md) and [formats](../crates/stream/FORMATS.md) |
| The same in `protocol.md`, and its proof | [The mesh's rules](../crates/mesh/README.md), [formats](../crates/mesh/FORMATS.md) and [proof](../crates/mesh/PROOF.md) |
| The tables of `security.md` | [Defences](../crates/mesh/DEFENCES.md), and [the endpoint's budgets](../crates/endpoint/README.md) |
| How a transport is chosen; how clients retry | [`net`](../crates/net/README.md); [`api`](../crates/api/README.md) |
| `lab.md`, and the methods of `testing.md` | [The lab's guide](../testing/lab/README.md) and [the rigs'](../testing/README.md) |
| Past runs | [Benchmarks](earlier-benchmarks.md), [scale](first-router-at-scale.md), [Spines](spines.md), [the rigs' campaigns](what-the-rigs-found.md) and [the promises by number](promises-by-number.md) |
| The glossary | [The journal's words](glossary.md) |

The lists of drills and of causes of a stop were dropped, since the code has each with its description. So were the heuristics' constants, which changed faster than the page did.
The page gave the endpoints' protocol version as 10, when it was 12.

A second reader then held the new pages against the old ones and the code. **The cut had lost eight facts** that operators rely on, and several short rows promised more than is true.
The upgrade steps also put the new units after the restart that needs them. All of that is mended.

## Following it as a new user

I ran the pages' own command blocks from an empty folder, in a network namespace. That covered the quick start, Kafka, both Python programs, groups and TLS. It also covered re-keying, rotation, growth, a replaced member, a lost disk, two restored ends, and an evacuation both ways.
Signals stood in for `systemctl`, and Ansible was not run. Every procedure worked, but four things surprised me, and the pages now say them:

- Both endpoints greet a first start with an `ERROR` line, for `catching_up`.
- The confirming pipeline fails with an empty `$last`, and needs 0.
- `publish` waits in vain for new members, which the guide starts only afterwards.
- Kafka's sample config, if pasted as it stood, would have advertised a host that does not exist.

## A second cut, for 0.6.0

With streams and tunnels the manual had 25,800 words (`cat README.md docs/*.md | wc -w`), against a target of 19,000. It now has about 21,400, so **the target is missed.**

| change | words |
|---|---|
| Guides for contributors and for authors of clients moved beside the code: [testing](../testing/README.md), [the crates](../crates/README.md) and [the gRPC rules](../crates/api/PROTOCOL.md). These are not gone. | about 1,500 |
| Repeats removed, and sentences shortened. Rare recoveries went to [one page](../docs/recovery.md). | about 3,000 |

As a check, every number and every span of code in the old pages was looked for in the new. Those missing were replaced measurements, a sample output and rephrasings.

Two ways to the target were rejected. Moving the pages on storage and routing to the crates, and dropping the glossary, would take 1,800 words out of the count and leave an operator
without reasons. Compressing further brings back the riddles. What is left is mostly limits and their remedies, so the manual shrinks when those are mended: the known issues alone take 2,400 words.

## The cut for 0.6.0

With streams, tunnels and the new status, the manual had 22,259 words by `wc -w`, against a target of 19,000. What a user needs on a first reading stayed. The rest went here:

| From | To |
|---|---|
| The known issues' rare paths, slowdowns and recoveries | [Case by case](bugs/case-by-case.md). The page sums them up by kind, and keeps every loss, wrong answer and hole in full |
| Kafka's limits and error codes | [`crates/kafka`](../crates/kafka/README.md) |
| The cases of `scree read`, limits of files, larger buffers, and charters by hand | [`crates/scree`](../crates/scree/README.md) |
| Leases after a restart, and what the stream remembers of names | [`crates/api`](../crates/api/README.md) |
| The streams' exact shares, and a tunnel's ages | [`crates/carrier`](../crates/carrier/README.md), [`crates/tunnel`](../crates/tunnel/README.md) |

The cost is that the Debian package has only the manual, so these references need the source.
