//! What producers are told, and when, through the client and `scree send`.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use scree_api::Producer;
use scree_api::v1::refusal::Reason;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{Bookmark, SubmitRequest};
use tokio::time::timeout;
use tokio_stream::StreamExt;
use tonic::Code;

use crate::clients::{channel, ready_mesh, request, submit};
use crate::mesh::{Mesh, PATIENCE, Process, wait_until};

#[track_caller]
fn await_count(mesh: &Mesh, count: &str, position: u64) {
    wait_until(&format!("{count} is {position}"), || mesh.status("sender")[count] == position);
}

/// The stream has only three messages of `p`, and the sender has restarted while the receiver is away.
fn catching_up(has_counts: bool) -> Mesh {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.allow_plain_counts = has_counts);
    mesh.start_all();
    mesh.succeed("send --resume p", "a\nb\nc\n");
    ["sender", "receiver"].iter().for_each(|node| mesh.kill(node));
    mesh.start("sender");
    mesh
}

#[tokio::test]
async fn a_sender_that_is_catching_up_offers_no_number_that_is_taken() {
    for has_counts in [false, true] {
        let mut mesh = catching_up(has_counts);
        let mut next_seq = 0;
        for after in [None, Some(Bookmark::default())] {
            let answers = submit(&mesh, vec![SubmitRequest { after, ..request("p", 1, 0, 0) }]).await.unwrap();
            let refusal = answers[0].refusal.clone().unwrap();
            assert!(refusal.reason() == Reason::CatchingUp && refusal.next_seq > 3, "{refusal:?}");
            next_seq = refusal.next_seq;
        }
        mesh.start("receiver");
        mesh.succeed("send", "ready\n");
        let outcome = submit(&mesh, vec![request("p", next_seq, 1, 1)]).await.map_err(|status| status.code());
        let refusal = outcome.map(|answers| answers[0].refusal.as_ref().map(|it| (it.reason(), it.next_seq)));
        assert_eq!(
            refusal,
            if has_counts { Ok(Some((Reason::OutOfSequence, 4))) } else { Err(Code::FailedPrecondition) }
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_producer_that_goes_on_from_next_seq_outlasts_the_catching_up() {
    for has_counts in [false, true] {
        let mut mesh = catching_up(has_counts);
        let (mut client, mut calls) = (SenderClient::new(channel(&mesh, "sender").await), Vec::new());
        for count in [0, 1] {
            let requests = tokio_stream::once(request("p", 4, count, 1)).chain(tokio_stream::pending());
            let mut call = client.submit(requests).await.unwrap().into_inner();
            assert_eq!(call.message().await.unwrap().unwrap().refusal.unwrap().reason(), Reason::CatchingUp);
            calls.push(call);
        }
        mesh.start("receiver");
        for (mut call, is_told) in calls.into_iter().zip([has_counts, true]) {
            let answer = timeout(PATIENCE, call.message()).await.expect("it is told where to go on");
            let told =
                answer.map(|it| it.map(|it| (it.saved_through, it.refusal.unwrap().next_seq))).map_err(|it| it.code());
            assert_eq!(told, if is_told { Ok(Some((3, 4))) } else { Err(Code::FailedPrecondition) });
        }
    }
}

#[tokio::test]
async fn a_run_with_nothing_to_send_has_a_receipt_too() {
    let mesh = Mesh::running();
    for input in ["open 17\n", ""] {
        mesh.succeed(&format!("send --receipt receipt --resume p{}", input.len()), input);
        assert_eq!(mesh.succeed("receipt verify --root-key root.pub receipt", ""), "position 1\n");
    }
    let resumed = Producer::start_after(channel(&mesh, "sender").await, "p8".into(), 1);
    assert_eq!(resumed.finish().await.unwrap().receipt, fs::read(mesh.path("receipt")).unwrap());
}

#[test]
fn a_run_that_is_ended_by_a_signal_can_be_resumed() {
    let mesh = Mesh::running();
    for (position, signal) in (1..).zip([Signal::TERM, Signal::KILL]) {
        let mut send = Process::start(&mesh, "send");
        send.feed("open 17\n");
        await_count(&mesh, "saved_through", position);
        kill_process(Pid::from_child(&send.0), signal).unwrap();
        let (code, words) = send.end();
        assert_eq!(code, (signal == Signal::TERM).then_some(1));
        mesh.succeed(&format!("send {}", words.split('`').nth(1).unwrap()), "open 17\n");
    }
    assert_eq!(mesh.succeed("read", ""), "open 17\nopen 17\n");
}

#[test]
fn a_run_that_cannot_print_still_writes_its_receipt() {
    let mesh = ready_mesh();
    let full = || fs::File::create("/dev/full").unwrap();
    assert!(mesh.command("send --receipt receipt").stderr(full()).status().unwrap().success());
    mesh.succeed("receipt verify --root-key root.pub receipt", "");
}

#[test]
fn the_other_endpoints_port_is_called_that() {
    let mesh = Mesh::running();
    let [sender, receiver] = ["sender", "receiver"].map(|node| mesh.api(node));
    mesh.fail(&format!("send --to {receiver}"), "line\n", "the other endpoint");
    mesh.fail(&format!("read --at {sender}"), "", "the other endpoint");
}

#[test]
fn a_run_ends_when_it_is_refused_though_its_input_is_quiet() {
    let mesh = Mesh::running();
    mesh.succeed("send --resume p", "open 17\n");
    let mut send = Process::start(&mesh, "send --resume p");
    send.feed("open 18\n");
    send.fail("other messages");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_producer_takes_messages_and_finishes_while_the_sender_is_away() {
    let mut mesh = ready_mesh();
    let channel = channel(&mesh, "sender").await;
    let [more, done] = ["more", "done"].map(|name| Producer::start(channel.clone(), name.into()));
    for producer in [&more, &done] {
        producer.send("first".into()).await.unwrap();
        producer.progress().wait_for(|progress| progress.saved_through == 1).await.unwrap();
    }
    mesh.kill("sender");
    for producer in [&more, &done] {
        producer.progress().wait_for(|progress| progress.obstacle.is_some()).await.unwrap();
    }
    // That is what `scree send` measures its patience by.
    more.send("second".into()).await.unwrap();
    wait_until("the message counts as waiting", || more.progress().borrow().given == 2);
    let finished = tokio::spawn(done.finish());
    wait_until("the producer has finished", || finished.is_finished());
    assert_eq!(finished.await.unwrap().unwrap().saved_through, 1);
}

#[tokio::test]
async fn a_request_that_needs_the_whole_window_is_sent_in_parts() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.window_messages = 100);
    mesh.start_all();
    mesh.succeed("send", "ready\n");
    mesh.kill("receiver");
    let mut steady = Process::start(&mesh, "send");
    steady.feed("tick\n");
    await_count(&mesh, "synced_through", 2);
    let bulk = Producer::start(channel(&mesh, "sender").await, "bulk".into());
    for _ in 0..100 {
        bulk.send("x".into()).await.unwrap();
    }
    tokio::task::spawn_blocking(move || await_count(&mesh, "synced_through", 101)).await.unwrap();
}

#[test]
fn repeats_that_take_longer_than_the_patience_are_no_stall() {
    let mesh = Mesh::running();
    mesh.succeed("send --resume p", &"again\n".repeat(1400));
    let mut send = Process::start(&mesh, "send --resume p --patience 5");
    for _ in 0..1400 {
        send.feed("again\n");
        std::thread::sleep(Duration::from_millis(5));
    }
    send.succeed();
}

#[test]
fn a_waiting_producer_is_told_that_the_stream_has_stopped() {
    let (mut mesh, other) = (ready_mesh(), Mesh::init());
    mesh.kill("receiver");
    let mut send = Process::start(&mesh, "send --patience 600");
    send.feed("open 17\n");
    await_count(&mesh, "synced_through", 2);
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    mesh.copy_folder(&other.path("receiver/data"), &mesh.path("receiver/data"));
    mesh.start("receiver");
    send.fail("the sender refused");
}

#[test]
fn a_line_is_sent_without_its_ending_and_byte_order_mark_and_is_otherwise_unaltered() {
    let (mesh, longest) = (Mesh::running(), "x".repeat(scree_api::PAYLOAD_BYTES_MAX));
    fs::write(mesh.path("marked"), "\u{feff}a\r\n").unwrap();
    fs::write(mesh.path("wide"), b"\xff\xfea\0\n\0").unwrap();
    let longest_line = format!("\u{feff}{longest}\r\n");
    let table: [(&str, &[u8], &[&str]); 6] = [
        ("send", "\u{feff}open 17\r\n\r\n\u{feff}close 4\n".as_bytes(), &["open 17", "", "close 4"]),
        ("send", "\u{feff}".as_bytes(), &[]),
        ("send", longest_line.as_bytes(), &[&longest]),
        ("send", b"caf\xe9 \na\0b\n\xff\xfe\x01\nab\r\r\n", &[r"caf\xe9 ", r"a\x00b", r"\xff\xfe\x01", r"ab\r"]),
        ("send --unterminated", "\u{feff}a".as_bytes(), &["a"]),
        ("send --files", "\u{feff}marked\r\nwide\r\n".as_bytes(), &[r"\xef\xbb\xbfa\r\n", r"\xff\xfea\x00\n\x00"]),
    ];
    for (command, input, _) in table {
        assert!(mesh.run(command, input).status.success(), "{}", input.escape_ascii());
    }
    let printed = mesh.succeed("read --long", "");
    let payloads = Vec::from_iter(printed.lines().map(|line| line.rsplit('\t').next().unwrap()));
    assert_eq!(payloads, table.map(|(.., payloads)| payloads).concat());
}

#[test]
fn no_part_of_utf32_is_sent() {
    let mesh = Mesh::running();
    for text in ["open\nclose\n", "\u{feff}open\r\nclose\r\n", "открыть\n", "open"] {
        for order in [u32::to_le_bytes, u32::to_be_bytes] {
            let output = mesh.run("send", Vec::from_iter(text.chars().map(u32::from).flat_map(order)));
            assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("UTF-32"), "{text:?}");
        }
    }
    assert_eq!(mesh.succeed("read --long", ""), "");
}

#[test]
fn no_half_of_utf16_is_sent() {
    let mesh = Mesh::running();
    let texts = [("", "\u{feff}開 17\n"), ("", "open 17\n"), ("", "\r\n"), ("a\n", "\u{feff}b\r\n"), ("a\n", "b\r\n")];
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        for (narrow, wide) in texts.into_iter().chain([("", "öffne 17\r\n"), ("", "開 17\r\n"), ("", "上げ\n")]) {
            let output = mesh.run("send", Vec::from_iter(narrow.bytes().chain(wide.encode_utf16().flat_map(order))));
            assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("UTF-16"), "{wide:?}");
        }
    }
    assert_eq!(mesh.succeed("read", ""), "a\n".repeat(4));
}

#[test]
fn lines_that_end_with_cr_alone_are_not_sent_as_one_message() {
    let mesh = Mesh::running();
    for command in ["send", "send --unterminated"] {
        for input in ["open 17\rclose 4", "open 17\rclose 4\r", "open 17\rclose 4\r\n", &"open 17\r".repeat(8200)] {
            let output = mesh.run(command, input);
            assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("CR in place"));
        }
    }
    assert_eq!(mesh.succeed("read", ""), "");
}

#[test]
fn a_name_with_a_stray_blank_does_not_send_all_again() {
    let mesh = Mesh::init();
    for name in ["", "p ", "p\r", "\u{feff}p"] {
        let output = mesh.command("send").args(["--resume", name]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("stray white space"), "{name:?}");
    }
}
