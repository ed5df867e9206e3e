# Circles of imports, and the field's words

**In short.** No two files import each other, and a test keeps it so. The code uses the field's words where the field has one.

## Circles

A review by eye had counted nine. Reading each crate with `syn` and following re-exports found 18. The largest had 27 of the stream's files,
and hung on four edges: the checkpoint sent itself, `wire` re-exported a message of the members, the outbox took a type from the trait above it, and the store made readers.
Each was broken by moving an item, with no change of logic.

| what counts as an import | |
|---|---|
| `use` lines, as text | misses `crate::Name`, which is how most of them were written |
| every edge | a large type has its methods in the files below its own, so each such folder would be a circle |
| **all but those to an enclosing module** | chosen. It is in `testing/tidy`, and takes about a second |

Names inside macros and behind glob imports are not followed.

## Re-exports, and a site apart from its stream

Since c4ebe6b3, a module that re-exports a name counts as imported by whoever uses that name. That showed circles in five crates, which were untied by moving
shared items: the mesh's `ids`, `statement` and `tally`, and the stream's `progress` and `token`, for example.

The same commit groups the daemon's files in `crates/endpoint` by what they serve, since a site will have several streams. `site/` has the mesh, the peers and the evidence, which
streams share. `stream.rs`, `sending/` and `receiving/` belong to one stream, and `folders/` has the data folder's opening and upgrade.

## What was left

- `duplicates` finds 12 pairs of six or more equal lines. Three are in the product: two traits of rustls with the same methods, the two ends' getters, and one pair of eight lines in QUIC. The rest are in tests and rigs.
- Old formats are read in `store/migration.rs` (now `store/format.rs` and `store/legacy/`), and in three more places for a reason. Old batches and checkpoints also cross the mesh, so their decoders keep them.
  The anchor's old note is read beside the new one, which has the same file. And the anchor is moved before the store is opened.
- `Discard::Refused` is no longer booked, but stored evidence has its tally.

## Words

[The journal's glossary](glossary.md) has the old and new words. A script renamed identifiers, files, comments and messages at once, word by word and for each crate,
since *life*, *floor*, *port*, *exit*, *tie* and *doubt* each had a second sense. It listed each clash of names, each changed string, and each name that serde or clap derives.
Four of those would have changed what users parse or type, and keep their old spelling by an attribute.
*Incarnation* already meant a group's restart after a disaster, so that became *recovery epoch*. *Turn*, *call* and *trial* stayed, as plain English.
