//! A chain of sender, r0, r1 and receiver, with one producer.

use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{ReadRequest, SubmitRequest, SubmitResponse};
use scree_base::Topology;
use scree_lab::injector::{Client, NodeReport};
use scree_lab::{Extras, Mesh, Retention};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::{self, Runtime};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_scree-lab");
pub const MESSAGE_BYTES: usize = 1024;
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// Many times what an unharmed chain takes to deliver.
const QUIET: Duration = Duration::from_millis(700);

pub struct Rig {
    pub injector: Client,
    mesh: Mesh,
    runtime: Runtime,
    submitted: u64,
    /// That its producer and its reader use. Empty for `main`.
    stream: String,
    dir: TempDir,
}

/// Ends when it is dropped, also in a test that fails.
pub struct Process(pub Child);

pub fn chain() -> Value {
    json!({"relays": 2, "links": [["sender", "r0"], ["r0", "r1"], ["r1", "receiver"]]})
}

#[track_caller]
pub fn eventually(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The letter by which the kernel describes a process, unless it has ended.
pub fn state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|&state| state != 'Z')
}

impl Rig {
    /// The chain has already carried one message.
    pub fn start() -> Rig {
        Rig::start_on(chain())
    }

    /// If it names a further stream, that is the one in use.
    pub fn start_on(topology: Value) -> Rig {
        let extras: Extras = serde_json::from_value(topology.clone()).unwrap();
        let stream = extras.streams.keys().next().cloned().unwrap_or_default();
        let (dir, topology) = (tempfile::tempdir().unwrap(), serde_json::from_value::<Topology>(topology).unwrap());
        let mesh = Mesh::start(
            Path::new(PROGRAM),
            &topology,
            Default::default(),
            dir.path(),
            &Retention { window: 100_000, keep_bytes: None },
            extras,
            false,
        )
        .unwrap();
        let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut rig = Rig { injector: Client::new(&mesh.addresses.injector), mesh, runtime, submitted: 0, stream, dir };
        rig.deliver(1);
        rig
    }

    #[track_caller]
    pub fn inject(&self, event: Value) {
        self.injector.post("/events", json!([event]).to_string().as_bytes()).unwrap();
    }

    pub fn node(&self, name: &str) -> NodeReport {
        self.injector.nodes().unwrap()[&name.parse().unwrap()]
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn sender_admin(&self) -> Client {
        Client::new(&self.mesh.addresses.sender_admin)
    }

    /// Returns how long it took until they were saved.
    #[track_caller]
    pub fn deliver(&mut self, count: usize) -> Duration {
        let began = Instant::now();
        self.submit(count);
        eventually(|| self.all_saved());
        began.elapsed()
    }

    #[track_caller]
    pub fn assert_blocked(&mut self) {
        self.submit(1);
        std::thread::sleep(QUIET);
        assert!(!self.all_saved());
    }

    /// How many messages the receiver has on its own disk.
    pub fn held_by_receiver(&self) -> usize {
        self.runtime.block_on(async {
            let channel = scree_api::connect(&self.mesh.addresses.receiver_api.to_string()).await.unwrap();
            let request = ReadRequest {
                stream: self.stream.clone(),
                from_position: 1,
                allow_behind: true,
                stop_at_end: true,
                ..Default::default()
            };
            let (mut client, start) = (ReceiverClient::new(channel), Instant::now());
            let responses = loop {
                match client.read(request.clone()).await {
                    // A node listens before its further streams are open.
                    Err(status) if status.message().contains("is being read") && start.elapsed() < PATIENCE => {}
                    answer => break answer.unwrap().into_inner(),
                }
            };
            responses.fold(0, |count, response| count + response.unwrap().messages.len()).await
        })
    }

    #[track_caller]
    pub fn submit(&mut self, count: usize) {
        let first_seq = self.submitted + 1;
        self.submitted += count as u64;
        eventually(|| self.ask(first_seq, count).accepted_through == self.submitted);
    }

    fn all_saved(&self) -> bool {
        self.ask(1, 0).saved_through == self.submitted
    }

    fn ask(&self, first_seq: u64, count: usize) -> SubmitResponse {
        let payloads = vec![vec![7; MESSAGE_BYTES].into(); count];
        let request = SubmitRequest {
            stream: self.stream.clone(),
            producer: "rig".into(),
            first_seq,
            payloads,
            ..Default::default()
        };
        self.runtime.block_on(async {
            let channel = scree_api::connect(&self.mesh.addresses.sender_api.to_string()).await.unwrap();
            // The requests must end with the poll, or the call would stay open.
            let (_more, rest) = tokio::sync::mpsc::channel(1);
            let requests = tokio_stream::once(request).chain(ReceiverStream::new(rest));
            let mut answers = SenderClient::new(channel).submit(requests).await.unwrap().into_inner();
            answers.message().await.unwrap().unwrap()
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
