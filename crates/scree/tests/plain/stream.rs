//! From `init` to `read`.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::mesh::{Mesh, NODES, Process, lines};

#[test]
fn every_line_comes_out_once_and_in_order_through_kills_of_both_endpoints_and_a_relay() {
    let mut mesh = Mesh::running();
    let mut send = Process(mesh.command("send --receipt receipt").stdin(Stdio::piped()).spawn().unwrap());
    let mut follow = Process(mesh.command("read --follow").stdout(Stdio::piped()).spawn().unwrap());
    let (mut input, mut output) = (send.0.stdin.take().unwrap(), BufReader::new(follow.0.stdout.take().unwrap()));
    let (mut sent, mut followed) = (0, String::new());
    for victims in [&["sender"][..], &["receiver"], &["r0", "r3"], &["sender", "receiver"]] {
        // The kill comes once the first of these lines are out, and the rest are under way.
        input.write_all(lines(sent + 1..=sent + 5000).as_bytes()).unwrap();
        while followed.lines().count() <= sent as usize {
            (0..100).for_each(|_| assert!(output.read_line(&mut followed).unwrap() > 0));
        }
        victims.iter().for_each(|node| mesh.kill(node));
        victims.iter().for_each(|node| mesh.start(node));
        sent += 5000;
    }
    drop(input);
    assert!(send.0.wait().unwrap().success());

    let expected = lines(1..=sent);
    while followed.len() < expected.len() {
        assert!(output.read_line(&mut followed).unwrap() > 0);
    }
    assert!(followed == expected && mesh.succeed("read", "") == expected);
    assert_eq!(mesh.succeed("receipt verify --root-key root.pub receipt", ""), format!("position {sent}\n"));
    assert_eq!(mesh.get("sender", "/exclusions"), (200, "[]".to_owned()));
}

#[test]
fn a_second_send_is_never_taken_for_a_repeat_of_the_first() {
    let mesh = Mesh::running();
    assert_eq!(mesh.succeed("read", ""), "");
    mesh.succeed("send --label ops", "open\n\nclose\n");
    mesh.succeed("send --label ops", "trip\n");
    assert_eq!(mesh.succeed("read", ""), "open\n\nclose\ntrip\n");
    fs::write(mesh.path("file"), "two\nlines").unwrap();
    mesh.succeed("send --files", "file\n");
    assert_eq!(mesh.succeed("read --long", "").lines().count(), 5);
    assert!(mesh.succeed("read --from 5 --long", "").ends_with("\t1\ttwo\\nlines\n"));
}

#[test]
fn a_send_that_is_not_saved_fails_and_can_be_resumed_without_duplicates() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    mesh.kill("receiver");
    let complaint = mesh.fail("send --patience 1", "a\nb\n", "only 0 messages are known to be saved");
    mesh.start("receiver");
    mesh.succeed(&format!("send {}", complaint.split('`').nth(1).unwrap()), "a\nb\nc\n");
    assert_eq!(mesh.succeed("read", ""), "first\na\nb\nc\n");
}

#[test]
fn a_window_smaller_than_the_input_only_slows_it() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.window_messages = 40);
    mesh.start_all();
    mesh.succeed("send", &lines(1..=300));
    assert!(mesh.succeed("read", "") == lines(1..=300));
}

#[test]
fn a_restarted_receiver_serves_those_who_allow_it_to_be_behind() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "kept\n");
    mesh.kill("sender");
    mesh.kill("receiver");
    mesh.start("receiver");
    assert_eq!(mesh.succeed("read --allow-behind", ""), "kept\n");

    let mut held = Process(mesh.command("read").stderr(Stdio::piped()).spawn().unwrap());
    let hint = BufReader::new(held.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(hint.contains("--allow-behind"));
    mesh.start("sender");
    assert!(held.0.wait().unwrap().success());
}

#[test]
fn sigterm_ends_each_node_cleanly() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "kept\n");
    for node in NODES {
        kill_process(Pid::from_child(mesh.process(node)), Signal::TERM).unwrap();
        assert!(mesh.process(node).wait().unwrap().success());
    }
    mesh.start_all();
    assert_eq!(mesh.succeed("read", ""), "kept\n");
}
