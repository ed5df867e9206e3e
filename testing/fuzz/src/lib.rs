//! Fuzz targets for every decoder, for a relay among hostile neighbours, for a mesh endpoint among lying relays, and
//! for groups.
//!
//! A target takes any bytes, and panics only if it has found a bug. The `explore` script looks for new inputs with
//! libFuzzer, and `cargo test` replays those that were kept. Keys and signatures are real throughout.
#![forbid(unsafe_code)]

mod cast;
mod clock;
mod decoders;
mod endpoint;
mod gossip;
mod group;
mod quic;
mod raft;
mod relay;
mod script;

use std::path::{Path, PathBuf};
use std::{fs, io};

use decoders::{account, anchor, archive, files, kafka, link, log, stream};
use relay::{flooding, fronts, parts};

pub struct Target {
    pub name: &'static str,
    run: fn(&[u8]),
    /// Valid inputs, made afresh so that they follow changes of format. No mutation could forge their signatures.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// The most that the heap may grow by while one input runs.
    heap_bytes_max: usize,
}

/// Borsh reserves up to 1 MiB on the word of a length field. No decoder may take much more than that.
const DECODER_HEAP_BYTES_MAX: usize = (1 << 20) + (256 << 10);

pub const TARGETS: [Target; 29] = [
    Target::decoder("frame", link::frame, link::frame_seeds),
    Target::decoder("connection", link::connection, link::connection_seeds),
    Target::decoder("record", account::record, account::record_seeds),
    Target::decoder("evidence", account::evidence, account::evidence_seeds),
    Target::decoder("docket", account::docket, account::docket_seeds),
    Target::decoder("archive", archive::files, Vec::new),
    Target::decoder("receipt", stream::receipt, stream::receipt_seeds),
    Target::decoder("stream", stream::message, stream::message_seeds),
    Target::decoder("batch", stream::batch, stream::batch_seeds),
    Target::decoder("config", files::config, files::config_seeds),
    Target::decoder("keys", files::keys, files::keys_seeds),
    Target::decoder("membership", gossip::file, gossip::file_seeds),
    Target::decoder("gossip", gossip::calls, gossip::call_seeds),
    Target::decoder("raft", raft::message, raft::message_seeds),
    Target { name: "kafka", run: kafka::request_or_batch, seeds: kafka::seeds, heap_bytes_max: kafka::HEAP_BYTES_MAX },
    Target { name: "member", run: raft::member, seeds: Vec::new, heap_bytes_max: raft::HEAP_BYTES_MAX },
    Target { name: "log", run: log::folder, seeds: log::folder_seeds, heap_bytes_max: log::HEAP_BYTES_MAX },
    Target { name: "anchor", run: anchor::files, seeds: Vec::new, heap_bytes_max: log::HEAP_BYTES_MAX },
    Target {
        name: "parity",
        run: quic::parity::datagrams,
        seeds: Vec::new,
        heap_bytes_max: quic::parity::HEAP_BYTES_MAX,
    },
    Target { name: "calls", run: quic::calls::first_packets, seeds: Vec::new, heap_bytes_max: quic::HEAP_BYTES_MAX },
    Target { name: "relay", run: relay::skirmish, seeds: Vec::new, heap_bytes_max: relay::HEAP_BYTES_MAX },
    Target { name: "siege", run: relay::siege, seeds: Vec::new, heap_bytes_max: relay::HEAP_BYTES_MAX },
    Target { name: "timed", run: relay::timed, seeds: Vec::new, heap_bytes_max: relay::HEAP_BYTES_MAX },
    Target { name: "spread", run: flooding::run, seeds: flooding::seeds, heap_bytes_max: flooding::HEAP_BYTES_MAX },
    Target { name: "parts", run: parts::run, seeds: flooding::seeds, heap_bytes_max: flooding::HEAP_BYTES_MAX },
    Target { name: "fronts", run: fronts::run, seeds: fronts::seeds, heap_bytes_max: relay::HEAP_BYTES_MAX },
    Target { name: "ladder", run: endpoint::rate_classes, seeds: Vec::new, heap_bytes_max: endpoint::HEAP_BYTES_MAX },
    Target { name: "port", run: endpoint::run, seeds: Vec::new, heap_bytes_max: endpoint::HEAP_BYTES_MAX },
    Target { name: "group", run: group::run, seeds: Vec::new, heap_bytes_max: group::HEAP_BYTES_MAX },
];

impl Target {
    pub fn named(name: &str) -> Option<&'static Target> {
        TARGETS.iter().find(|target| target.name == name)
    }

    pub fn check(&self, input: &[u8]) {
        let heap_bytes = allocation_counter::measure(|| (self.run)(input)).bytes_max as usize;
        assert!(heap_bytes <= self.heap_bytes_max, "the heap grew by {heap_bytes} bytes");
    }

    /// The seeds, and the inputs that were kept.
    pub fn corpus(&self) -> io::Result<Vec<Vec<u8>>> {
        Ok([(self.seeds)(), borsh::from_slice(&fs::read(self.corpus_path())?)?].concat())
    }

    /// Replaces the kept inputs. They share one file, since there are thousands and most are tiny.
    pub fn keep(&self, mut inputs: Vec<Vec<u8>>) -> io::Result<()> {
        inputs.sort_unstable();
        fs::write(self.corpus_path(), scree_base::encode(&inputs))
    }

    const fn decoder(name: &'static str, run: fn(&[u8]), seeds: fn() -> Vec<Vec<u8>>) -> Target {
        Target { name, run, seeds, heap_bytes_max: DECODER_HEAP_BYTES_MAX }
    }

    fn corpus_path(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(self.name)
    }
}
