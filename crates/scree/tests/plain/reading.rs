//! What readers are told, through the client and the commands.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use scree_api::Reader;
use scree_api::v1::{Mark, ReadRequest};
use tonic::Code;

use crate::clients::{channel, ready_mesh};
use crate::mesh::{Mesh, PATIENCE, Process, advised_order, lines, wait_until};

const ENDPOINTS: [&str; 2] = ["sender", "receiver"];

/// Replaces a folder of each endpoint by a copy of another, while both are down.
fn copy_disks(mesh: &mut Mesh, from: &str, to: &str) {
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    for node in ENDPOINTS {
        fs::remove_dir_all(mesh.path(node).join(to)).ok();
        mesh.copy_folder(&mesh.path(node).join(from), &mesh.path(node).join(to));
    }
    ENDPOINTS.iter().for_each(|node| mesh.start(node));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_reader_does_not_go_on_in_a_history_that_was_rolled_back() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = ["scada", "archive"].map(String::from).into());
    mesh.start_all();
    mesh.succeed("send", "first\n");
    copy_disks(&mut mesh, "data", "backup");
    mesh.succeed("send", "old 2\nold 3\n");
    let printed = mesh.succeed("read --marks", "");
    let marks: Vec<_> = printed.lines().map(|line| line.split('\t').next().unwrap()).collect();
    let request = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let mut reader = Reader::new(channel(&mesh, "receiver").await, request);
    while reader.next_batch().await.unwrap().unwrap().last().unwrap().position < 3 {}

    crate::status::await_noted_as_saved(&mesh, 3);
    copy_disks(&mut mesh, "backup", "data");
    let refusal = mesh.fail("send", "refused\n", "both data folders have missed a part of the stream");
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    mesh.succeed(&format!("{} --config sender/config.toml", advised_order(&refusal)), "");
    ENDPOINTS.iter().for_each(|node| mesh.start(node));
    mesh.succeed("send", "new 2\nnew 3\nnew 4\n");
    let warning = "positions 2 to 3 any more, and they will go to other messages";
    wait_until("the loss is logged", || mesh.log("sender").contains(warning));
    mesh.fail("read --from 4", "", "the stream was rolled back");
    mesh.fail("confirm --as scada 3", "", "the stream was rolled back");
    assert!(mesh.get("sender", "/metrics").1.contains("\nscree_rolled_back_messages 2\n"));
    assert_eq!(reader.next_batch().await.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(reader.confirm("archive", 2).await.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(mesh.succeed(&format!("read --after {}", marks[0]), ""), "new 2\nnew 3\nnew 4\n");
    mesh.succeed("confirm --as scada", &format!("{}\n", marks[0]));
    mesh.fail(&format!("read --as scada --after {}", marks[1]), "", "at position 2 that the stream does not have");
    mesh.fail("confirm --as scada 4", "", "reset-reader");
    assert_eq!(mesh.status("receiver")["refused_readers"], 2);
    mesh.succeed("reset-reader scada", "");
    mesh.fail(&format!("confirm --as scada {}", marks[2]), "", "at position 3 that the stream does not have");
}

/// With the reader `scada`, and the mark of its one message.
fn marked_mesh() -> (Mesh, String) {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into()]);
    mesh.start_all();
    mesh.succeed("send", "open 17\n");
    let mark = mesh.succeed("read --marks", "").split('\t').next().unwrap().to_owned();
    (mesh, mark)
}

#[test]
fn a_stopped_receiver_says_so_to_a_confirmation_with_a_mark() {
    let ((mut mesh, mark), other) = (marked_mesh(), Mesh::init());
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    mesh.copy_folder(&other.path("receiver/data"), &mesh.path("receiver/data"));
    mesh.start("receiver");
    Process::start(&mesh, &format!("confirm --as scada {mark}")).fail("the stream has stopped");
}

/// A full disk would wait for it, and the reader for a new message.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_confirmation_that_the_receiver_has_forgotten_is_repeated() {
    let (mut mesh, mark) = marked_mesh();
    // A bare position could by then be of another history, which nobody has read.
    mesh.succeed("send", "close 17\n");
    // Not by the command, which does not show when it has its answer. Until then it rightly asks again.
    let mut bare = Reader::new(channel(&mesh, "receiver").await, ReadRequest::default());
    // The sender would keep a copy, and remind the receiver. A first confirmation shows that it is no longer needed.
    bare.confirm("scada", 0).await.unwrap();
    mesh.kill("sender");
    bare.confirm("scada", 2).await.unwrap();
    wait_until("that is confirmed", || mesh.status("receiver")["confirmed_through"] == 2);
    let forget = |mesh: &mut Mesh| {
        mesh.kill("receiver");
        std::fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
        for copy in 0..2 {
            std::fs::remove_file(mesh.path(&format!("receiver/config.anchor/readers.{copy}"))).unwrap();
        }
        mesh.start("receiver");
    };
    forget(&mut mesh);
    mesh.start("sender");
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert_eq!(mesh.status("receiver")["confirmed_through"], 0);

    let mut confirm = Process::start(&mesh, "confirm --as scada");
    confirm.feed(&format!("{mark}\n"));
    wait_until("it is confirmed", || mesh.status("receiver")["confirmed_through"] == 1);
    // This returns once the anchor has it.
    mesh.succeed(&format!("confirm --as scada {mark}"), "");
    forget(&mut mesh);
    wait_until("it is confirmed again", || mesh.status("receiver")["confirmed_through"] == 1);
    confirm.succeed();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_highest_confirmation_of_each_name_is_repeated() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = ["scada", "archive"].map(String::from).into());
    mesh.start_all();
    mesh.succeed("send", "open 17\nclose 4\n");
    let request = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let mut reader = Reader::new(channel(&mesh, "receiver").await, request);
    while reader.next_batch().await.unwrap().unwrap().last().unwrap().position < 2 {}
    for (name, position) in [("scada", 2), ("archive", 2), ("archive", 1)] {
        reader.confirm(name, position).await.unwrap();
    }
    crate::storage::replace_disk(&mut mesh, "receiver");
    wait_until("both are confirmed again", || mesh.status("receiver")["confirmed_through"] == 2);
}

/// The receiver has no room for a new sender's backlog, and only a confirmation could make some.
#[test]
fn a_mark_can_be_confirmed_while_readers_are_held() {
    let (mut mesh, mark) = marked_mesh();
    mesh.kill("receiver");
    mesh.fail("send --patience 2", &format!("{}\n", "x".repeat(60_000)), "gave up");
    mesh.kill("sender");
    mesh.start("receiver");
    let limit = Rlimit { current: Some(50_000), maximum: None };
    prlimit(Some(Pid::from_child(mesh.process("receiver"))), Resource::Fsize, limit).unwrap();
    mesh.start("sender");
    Process::start(&mesh, &format!("confirm --as scada {mark}")).succeed();
}

#[test]
fn commands_that_wait_for_the_sender_say_so_and_end_when_it_is_back() {
    let (mut mesh, mark) = marked_mesh();
    let await_words = |mesh: &Mesh, arguments: &str| {
        let words = mesh.path(&format!("{arguments}.log"));
        let command = Process(mesh.command(arguments).stderr(fs::File::create(&words).unwrap()).spawn().unwrap());
        wait_until("it says why it waits", || fs::read_to_string(&words).unwrap().contains("the sender"));
        command
    };
    mesh.kill("sender");
    let read = await_words(&mesh, "read --from 2");
    mesh.kill("receiver");
    mesh.start("receiver");
    let confirm = await_words(&mesh, &format!("confirm --as scada {mark}"));
    mesh.start("sender");
    [read, confirm].iter_mut().for_each(Process::succeed);
}

#[tokio::test]
async fn a_read_that_may_be_behind_does_not_wait_for_ever_for_a_later_mark() {
    let mut mesh = ready_mesh();
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    mesh.start("receiver");
    for from_position in 1..=3 {
        let after = Some(Mark { position: 2, digest: vec![0; 16].into() });
        let request =
            ReadRequest { from_position, after, allow_behind: true, stop_at_end: true, ..ReadRequest::default() };
        let mut reader = Reader::new(channel(&mesh, "receiver").await, request);
        let outcome = tokio::time::timeout(PATIENCE, reader.next_batch()).await.expect("the read ends");
        assert_eq!(outcome.unwrap_err().code(), Code::FailedPrecondition);
    }
}

/// A standby may have saved more.
#[test]
fn a_read_that_may_be_behind_is_called_ahead_only_on_the_senders_word() {
    let mut mesh = ready_mesh();
    mesh.fail("read --allow-behind --from 61", "", "the stream ends at 1");
    mesh.kill("sender");
    assert_eq!(mesh.succeed("read --allow-behind --from 61", ""), "");
}

#[test]
fn a_named_read_that_may_be_behind_does_not_wait_for_the_senders_word() {
    let (mut mesh, _) = marked_mesh();
    mesh.kill("sender");
    Process::start(&mesh, "read --as scada --allow-behind --from 61").fail("reset-reader");
    mesh.succeed("reset-reader scada", "");
    assert_eq!(mesh.succeed("read --as scada --allow-behind", ""), "open 17\n");
}

#[test]
fn a_reset_that_no_sender_has_taken_says_that_it_is_in_effect() {
    let (mut mesh, _) = marked_mesh();
    Process::start(&mesh, "confirm --as scada 61").fail("reset-reader");
    mesh.kill("sender");
    // A slow disk may not have it at the first try.
    wait_until("it says so", || Process::start(&mesh, "reset-reader scada").end().1.contains("is in effect"));
    mesh.succeed("confirm --as scada 1", "");
}

#[test]
fn a_few_long_lines_need_not_be_read_before_the_command_ends() {
    let mesh = Mesh::running();
    mesh.succeed("send", &("x".repeat(5000) + "\n").repeat(4));
    let mut read = Process(mesh.command("read").stdout(Stdio::piped()).spawn().unwrap());
    wait_until("it ends", || read.0.try_wait().unwrap().is_some());
}

#[test]
fn a_read_that_is_killed_at_a_full_pipe_leaves_only_whole_lines() {
    let (mesh, mut from) = (Mesh::running(), 1);
    for payload_bytes in [1000, 20_000, 64 << 10] {
        let (line, count) = ("x".repeat(payload_bytes) + "\n", (1 << 20) / payload_bytes);
        mesh.succeed("send", &line.repeat(count));
        assert_eq!(mesh.succeed(&format!("read --from {from}"), ""), line.repeat(count));
        let mut read = Process(mesh.command(&format!("read --from {from}")).stdout(Stdio::piped()).spawn().unwrap());
        let (mut pipe, mut held) = (read.0.stdout.take().unwrap(), 0);
        wait_until("the pipe fills no further", || {
            let before = std::mem::replace(&mut held, rustix::io::ioctl_fionread(&pipe).unwrap());
            before > 0 && before == held
        });
        drop(read);
        let left = std::io::read_to_string(&mut pipe).unwrap();
        assert_eq!(left.len() % line.len(), 0, "a line of {payload_bytes} bytes was cut");
        from += count;
    }
}

#[tokio::test]
async fn a_reader_that_is_asked_again_after_an_error_does_not_claim_the_end() {
    let mesh = ready_mesh();
    let request = ReadRequest { from_position: 99, stop_at_end: true, ..ReadRequest::default() };
    let mut reader = Reader::new(channel(&mesh, "receiver").await, request);
    for _ in 0..2 {
        assert_eq!(reader.next_batch().await.unwrap_err().code(), Code::OutOfRange);
    }
}

#[test]
fn one_message_is_never_printed_as_two_lines() {
    let mesh = Mesh::running();
    let breaks = ["\n", "\r", "\r\n", "\x0b", "\x0c", "\x1c", "\x1d", "\x1e", "\u{85}", "\u{2028}", "\u{2029}"];
    for (index, line_break) in breaks.iter().enumerate() {
        fs::write(mesh.path("note"), format!("do not{line_break}open 17")).unwrap();
        let harmless = "\u{2026}\u{145}\t\r\n";
        fs::write(mesh.path("harmless"), harmless.trim_end_matches('\n')).unwrap();
        mesh.succeed("send --files", "harmless\nnote\n");
        let read = format!("read --from {}", 2 * index + 1);
        mesh.fail(&read, "", &format!("position {} has a line break", 2 * index + 2));
        assert_eq!(mesh.run(&read, "").stdout, harmless.as_bytes());
    }
    let mut send = mesh.command("send --unterminated");
    send.arg(format!("--label={}", breaks.concat())).stdin(fs::File::open(mesh.path("note")).unwrap());
    assert!(send.status().unwrap().success());
    let long = mesh.succeed("read --long", "").replace('\t', " ");
    assert_eq!(long.lines().count(), 2 * breaks.len() + 1);
    assert!(long.bytes().all(|byte| byte == b'\n' || (b' '..=b'~').contains(&byte)));
}

#[test]
fn a_read_that_may_be_behind_does_not_wait_for_ever_at_damage() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.parity) = (1 << 14, false));
    mesh.start_all();
    let (first, mut sent) = (mesh.path("receiver/data/00000000000000000001"), 0);
    let files = || fs::read_dir(first.parent().unwrap()).unwrap().map(|file| file.unwrap().path());
    let segment = || files().find(|path| path.to_str().unwrap().starts_with(first.to_str().unwrap()));
    // The damage is to lie before the checkpoint, where a start does not look. The first is of the empty stream.
    let checkpoint = || fs::read(mesh.path("receiver/data/checkpoint.1")).unwrap();
    let mut before = None;
    wait_until("a checkpoint follows a sealed segment", || {
        mesh.succeed("send", &lines(sent + 1..=sent + 10));
        sent += 10;
        segment().is_some() && *before.get_or_insert_with(checkpoint) != checkpoint()
    });
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    fs::File::options().write(true).open(segment().unwrap()).unwrap().write_all_at(b"?", 500).unwrap();
    mesh.start("receiver");
    let complaint = Process::start(&mesh, "read --allow-behind").fail("are missing");
    let next: u32 = complaint.trim().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(mesh.succeed(&format!("read --allow-behind --from {next}"), "") == lines(next..=sent));
}

#[test]
fn a_read_that_may_be_behind_does_not_take_recent_damage_for_the_end() {
    let mut mesh = Mesh::init();
    let checkpoints = ["0", "1"].map(|copy| mesh.path(&format!("receiver/data/checkpoint.{copy}")));
    let first_checkpoint = fs::read(&checkpoints[0]).unwrap();
    mesh.start_all();
    ["open 17\n", "close 4\n", "trip\n"].iter().for_each(|line| drop(mesh.succeed("send", line)));
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    // As if it had ended before its next checkpoint.
    checkpoints.iter().for_each(|path| fs::write(path, &first_checkpoint).unwrap());
    for path in fs::read_dir(mesh.path("receiver/data")).unwrap().map(|file| file.unwrap().path()) {
        if let Some(offset) = fs::read(&path).unwrap().windows(7).position(|bytes| bytes == b"close 4") {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"?", offset as u64).unwrap();
        }
    }
    mesh.start("receiver");
    mesh.fail("read --allow-behind", "", "positions 2 to 3");
    assert_eq!(mesh.run("read --allow-behind", "").stdout, b"open 17\n");
    mesh.start("sender");
    assert_eq!(mesh.succeed("read", ""), mesh.succeed("read --allow-behind", ""));
}

#[test]
fn confirm_takes_positions_as_an_editor_saves_them() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = ["scada"].map(String::from).into());
    mesh.start_all();
    mesh.succeed("send", "a\nb\n");
    mesh.succeed("confirm --as scada", "\u{feff}1\r\n\r\n 2 \r\n");
    wait_until("both are confirmed", || mesh.status("receiver")["confirmed_through"] == 2);
    mesh.fail("confirm --as scada", "2\ntwo\n", "line 2 of the input: \"two\" is not a position");
}
