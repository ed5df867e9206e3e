//! What `scree status` and the health endpoints say of a mesh in trouble. The reasons that need a narrow link or a hung
//! disk are in `tests/test_watching.py`.

use std::fs;

use scree_api::PAYLOAD_BYTES_MAX;
use scree_api::v1::sender_client::SenderClient;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;

use crate::clients::{channel, ready_mesh, request, submit};
use crate::mesh::{Mesh, Process, lines, wait_until};
use crate::storage::fail_writes;

#[track_caller]
fn expect(mesh: &Mesh, node: &str, reasons: &[&str], code: i32, words: &str) {
    let verdict = mesh.await_findings(node, reasons);
    assert!(verdict.0 == code && verdict.1.contains(words), "{verdict:?}");
}

fn probes(mesh: &Mesh) -> [u16; 3] {
    ["/livez", "/readyz", "/healthz"].map(|path| mesh.get("sender", path).0)
}

fn plain_status(mesh: &Mesh) -> String {
    let output = mesh.run(&format!("status --at {}", mesh.config("sender").endpoint.unwrap().admin), "");
    String::from_utf8(output.stdout).unwrap()
}

/// It follows the file's length field and the stream's id, or a member's index and term.
pub fn checkpoint_position(mesh: &Mesh, node: &str) -> Option<u64> {
    let read = |name| fs::read(mesh.path(node).join(name));
    let bytes = read("data/snapshot.1").or_else(|_| read("data/checkpoint.1")).ok()?;
    Some(u64::from_le_bytes(*bytes.get(8 + 16..)?.first_chunk()?))
}

/// Waits until the sender's anchor has noted that so much is saved, which it does just after the producer is told. Until
/// then it brings those messages back to a restored folder.
pub fn await_noted_as_saved(mesh: &Mesh, position: u64) {
    // It follows a note's number, what is written, a tag and a generation.
    let has_it = |page: &[u8]| page[8 + 20 + 1 + 12..].starts_with(&position.to_le_bytes());
    let read = || fs::read(mesh.path("sender/config.anchor/reach")).unwrap();
    wait_until("the anchor notes it", || read().chunks(4096).any(has_it));
}

/// A file is sealed some time after its last commit, and a checkpoint may come first.
pub fn await_segments(mesh: &Mesh, node: &str, count: usize) {
    wait_until("files are sealed", || segments(mesh, node).len() >= count);
}

/// The sealed files of the log, oldest first.
pub fn segments(mesh: &Mesh, node: &str) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(mesh.path(node).join("data")).unwrap().map(|entry| entry.unwrap().path());
    let mut segments: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "log")).collect();
    segments.sort();
    segments
}

#[test]
fn a_stall_is_traced_to_the_path_and_then_to_the_senders_own_links() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.window_messages = 10);
    mesh.start_all();
    mesh.succeed("send", "first\n");
    mesh.kill("r3");
    wait_until("the route that is left is shown", || {
        let text = plain_status(&mesh);
        text.starts_with("OK") && text.contains("sender r0 r1 receiver") && text.contains("through position 1,")
    });
    assert_eq!((mesh.await_findings("sender", &[]).0, probes(&mesh)), (0, [200, 200, 200]));

    mesh.kill("r1");
    expect(&mesh, "sender", &["no_path"], 2, "The receiver has not been heard");
    expect(&mesh, "receiver", &["no_path"], 2, "The sender has not been heard");
    assert_eq!(probes(&mesh), [200, 200, 503]);
    mesh.fail("send --patience 2", &lines(1..=10), "gave up");
    expect(&mesh, "sender", &["no_path", "window_full"], 2, "the window is full: 10 wait");
    assert!(mesh.status("sender")["window"]["oldest_s"].as_f64() > Some(0.0));
    assert!(plain_status(&mesh).contains("10, 100% of the window; the oldest has waited"));

    mesh.kill("r0");
    mesh.kill("r2");
    expect(&mesh, "sender", &["no_neighbours", "window_full"], 2, "no neighbouring relay answers");
    ["r2", "r3"].into_iter().for_each(|relay| mesh.start(relay));
    expect(&mesh, "sender", &[], 0, "");
    mesh.kill("sender");
    expect(&mesh, "sender", &["unreachable"], 3, "No status from");
}

#[test]
fn a_disk_that_takes_no_writes_is_named_from_either_end() {
    let mut mesh = ready_mesh();
    fail_writes(&mut mesh, "sender", true);
    mesh.fail("send --patience 2", "second\n", "STORAGE_FAILED");
    expect(&mesh, "sender", &["storage_failed"], 2, "File too large");
    assert_eq!(probes(&mesh), [200, 503, 503]);

    fail_writes(&mut mesh, "receiver", true);
    fail_writes(&mut mesh, "sender", false);
    expect(&mesh, "sender", &["receiver_not_saving"], 2, "signs no receipt");
    expect(&mesh, "receiver", &["storage_failed"], 2, "File too large");

    mesh.kill("sender");
    mesh.start("sender");
    expect(&mesh, "sender", &["catching_up"], 2, "refuses messages until");
    fail_writes(&mut mesh, "receiver", false);
    expect(&mesh, "sender", &[], 0, "");
}

#[tokio::test]
async fn a_producer_that_is_refused_for_its_own_mistake_is_a_warning() {
    let mesh = ready_mesh();
    submit(&mesh, vec![request("p", 7, 1, 1)]).await.unwrap();
    expect(&mesh, "sender", &["out_of_sequence"], 1, "the next message is 1, not 7");
    submit(&mesh, vec![request("p", 1, 1, PAYLOAD_BYTES_MAX + 1)]).await.unwrap();
    expect(&mesh, "sender", &["too_large"], 1, "a payload may have 65536 bytes");
    assert!(mesh.get("sender", "/metrics").1.contains("scree_refusals_total{reason=\"too_large\"} 1\n"));
}

#[test]
fn a_hole_in_both_logs_is_a_loss_and_no_backfill_is_promised() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.segment_bytes = 1 << 20);
    mesh.start_all();
    mesh.succeed("send", &lines(1..=10_000));
    let both = ["sender", "receiver"];
    // A hole past the checkpoint would rightly stop the stream instead.
    wait_until("both have a checkpoint", || both.iter().all(|node| checkpoint_position(&mesh, node) == Some(10_000)));
    both.into_iter().for_each(|node| await_segments(&mesh, node, 1));
    both.into_iter().for_each(|node| mesh.kill(node));
    both.into_iter().for_each(|node| fs::remove_file(&segments(&mesh, node)[0]).unwrap());
    both.into_iter().for_each(|node| mesh.start(node));
    expect(&mesh, "sender", &["data_lost"], 1, "positions 1 to");
}

#[test]
fn rot_in_the_only_copy_that_is_kept_is_a_loss_also_after_a_restart() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.parity) = (1 << 20, false));
    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().stream.keep_bytes = Some(0));
    mesh.start_all();
    mesh.succeed("send", &lines(1..=10_000));
    wait_until("the sender has pruned", || mesh.status("sender")["pruned_through"].as_u64() > Some(0));
    wait_until("a checkpoint", || checkpoint_position(&mesh, "receiver") == Some(10_000));
    await_segments(&mesh, "receiver", 1);
    let oldest = fs::File::options().write(true).open(&segments(&mesh, "receiver")[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&oldest, b"?", 0).unwrap();
    mesh.fail("read", "", "were saved, and are lost");
    for node in ["sender", "receiver"] {
        expect(&mesh, node, &["data_lost"], 1, "positions 1 to");
        assert!(!mesh.get(node, "/metrics").1.contains("scree_lost_messages 0\n"));
    }
    wait_until("the loss is on disk", || fs::read(mesh.path("receiver/data/alarms.1")).unwrap().len() > 50);
    ["sender", "receiver"].into_iter().for_each(|node| mesh.kill(node));
    mesh.start("receiver");
    expect(&mesh, "receiver", &["no_path", "data_lost"], 2, "positions 1 to");
    mesh.fail("read --allow-behind", "", "were saved, and are lost");
}

#[test]
fn a_reader_that_is_beyond_the_end_is_refused_until_it_is_reset() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into()]);
    mesh.start_all();
    for (saved, claim) in [(0, "confirm --as scada 5"), (10, "read --as scada --from 16")] {
        mesh.succeed("send", "first\n");
        mesh.fail(claim, "", "scree reset-reader");
        mesh.kill("receiver");
        mesh.start("receiver");
        mesh.succeed("send", &"more\n".repeat(9));
        mesh.fail(claim, "", "scree reset-reader");
        mesh.fail("read --as scada", "", "scree reset-reader");
        assert_eq!(mesh.succeed("read", "").lines().count(), saved + 10);
        expect(&mesh, "sender", &["reader_refused"], 1, "beyond the end");
        expect(&mesh, "receiver", &["reader_refused"], 1, &format!("claimed position {}", saved + 5));
        mesh.succeed("reset-reader scada", "");
        mesh.succeed(claim, "");
        expect(&mesh, "sender", &[], 0, "");
    }
}

#[test]
fn a_failure_of_work_that_the_stream_does_not_wait_for_is_a_warning() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into()]);
    mesh.start_all();
    mesh.succeed("send", "first\n");
    mesh.succeed("confirm --as scada 1", "");
    fail_writes(&mut mesh, "receiver", true);
    fs::remove_file(mesh.path("receiver/data/term.0")).unwrap();
    expect(&mesh, "receiver", &["upkeep_failed"], 1, "File too large");
}

#[test]
fn a_log_that_cannot_be_written_does_not_end_a_node() {
    let mut mesh = Mesh::init();
    ["r0", "r1", "receiver"].into_iter().for_each(|node| mesh.start(node));
    let mut sender = mesh.command("sender --config sender/config.toml");
    let _sender = Process(sender.stderr(fs::File::create("/dev/full").unwrap()).spawn().unwrap());
    expect(&mesh, "sender", &[], 0, "");
    mesh.succeed("send", "first\n");
}

#[test]
fn a_window_that_takes_nothing_is_refused() {
    for (window_messages, window_bytes) in [(0, 1 << 20), (1000, 0)] {
        let mesh = Mesh::init();
        mesh.configure_stream(|stream| (stream.window_messages, stream.window_bytes) = (window_messages, window_bytes));
        mesh.fail("check --config sender/config.toml", "", "a window of 0");
    }
}

#[test]
fn a_scheduled_mode_that_was_chosen_is_no_fallback() {
    let mut mesh = Mesh::init();
    for node in ["sender", "receiver"] {
        mesh.configure(node, |config| config.endpoint.as_mut().unwrap().mesh.fast_router = false);
    }
    mesh.start_all();
    mesh.succeed("send", "first\n");
    expect(&mesh, "sender", &[], 0, "");
}

#[tokio::test]
async fn a_producer_is_not_blamed_for_the_requests_behind_a_refused_one() {
    let (mesh, (requests, outgoing)) = (ready_mesh(), mpsc::channel(1));
    let mut client = SenderClient::new(channel(&mesh, "sender").await);
    let mut answers = client.submit(ReceiverStream::new(outgoing)).await.unwrap().into_inner();
    for request in [request("p", 1, 1, PAYLOAD_BYTES_MAX + 1), request("p", 2, 1, 1)] {
        expect(&mesh, "sender", &[], 0, "");
        requests.send(request).await.unwrap();
        assert!(answers.message().await.unwrap().unwrap().refusal.is_some());
    }
    assert!(!mesh.status("sender")["findings"].to_string().contains("out_of_sequence"));
}
