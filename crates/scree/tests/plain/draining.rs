//! `scree drain`

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;

use crate::groups::SENDERS;
use crate::mesh::{Mesh, Process, wait_until};

#[test]
fn it_succeeds_only_once_all_is_saved_and_outlasts_a_restart() {
    let mut mesh = Mesh::running();
    let drain = format!("drain {}", mesh.at(&["sender"]));
    mesh.succeed("send", "first\n");
    mesh.kill("receiver");
    let mut producer = Process::start(&mesh, "send");
    producer.feed("second\n");
    wait_until("that is accepted", || mesh.status("sender")["synced_through"] == 2);
    mesh.fail(&format!("{drain} --wait 0"), "", "may still be unsaved");
    wait_until("the order is logged", || mesh.log("sender").contains("order=\"POST /intake/close\""));
    producer.feed("third\n");
    mesh.kill("sender");
    ["sender", "receiver"].into_iter().for_each(|node| mesh.start(node));
    mesh.fail("send --patience 1", "refused\n", "gave up");
    assert_eq!(mesh.succeed(&drain, ""), "All that was accepted is saved, through position 2.\n");
    mesh.await_findings("sender", &["intake_closed"]);

    mesh.succeed(&format!("{drain} --undo"), "");
    producer.succeed();
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\nthird\n");
}

#[test]
fn a_member_that_loses_its_disk_gets_the_order_back() {
    let mut mesh = Mesh::running_groups();
    let [_, follower, _] = mesh.await_whole(SENDERS);
    let at = mesh.at(&SENDERS);
    mesh.succeed(&format!("drain {at}"), "");
    mesh.kill(follower);
    fs::remove_dir_all(mesh.path(&format!("{follower}/data"))).unwrap();
    mesh.start(follower);
    wait_until("it is closed", || mesh.status(follower)["intake_closed"] == true);
    mesh.succeed(&format!("drain --undo {at}"), "");
    mesh.succeed("send", "first\n");
}

#[test]
fn it_fails_at_once_if_the_group_loses_the_order_with_all_its_disks() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    let [leader, ..] = mesh.await_whole(SENDERS);
    ["r0", "r2"].into_iter().for_each(|relay| mesh.kill(relay));
    let mut producer = Process::start(&mesh, "send");
    producer.feed("second\n");
    wait_until("that is accepted", || mesh.status(leader)["synced_through"] == 2);
    let mut drain = mesh.command(&format!("drain {}", mesh.at(&SENDERS))).stderr(Stdio::piped()).spawn().unwrap();
    let mut words = BufReader::new(drain.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(words.next().unwrap().contains("takes no new messages"));
    assert!(SENDERS.iter().all(|member| mesh.status(member)["intake_closed"] == true));
    SENDERS.into_iter().for_each(|member| mesh.kill(member));
    for folder in ["data", "config.anchor"] {
        SENDERS.iter().for_each(|member| fs::remove_dir_all(mesh.path(member).join(folder)).unwrap());
    }
    SENDERS.into_iter().chain(["r0"]).for_each(|node| mesh.start(node));
    let words: String = words.collect();
    assert!(!drain.wait().unwrap().success() && words.contains("takes messages again"), "{words}");
}

#[test]
fn every_member_must_be_told_so_that_no_successor_takes_messages() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    let [leader, others @ ..] = mesh.await_whole(SENDERS);
    mesh.fail(&format!("drain {}", mesh.at(&[leader])), "", "every member must be told");
    let drain = format!("drain {}", mesh.at(&SENDERS));
    mesh.succeed(&drain, "");
    mesh.kill(leader);
    wait_until("another leads", || others.iter().any(|member| mesh.get(member, "/readyz").0 == 200));
    mesh.fail("send --patience 1", "refused\n", "gave up");
    assert!(mesh.succeed(&format!("{drain} --without {leader}"), "").ends_with("through position 1.\n"));
}

/// The follower's stand-in keeps the order for itself, as a member of 0.4.0 does.
#[test]
fn an_order_is_answered_only_once_each_member_has_it() {
    let mesh = Mesh::running_groups();
    let [leader, other, follower] = mesh.await_whole(SENDERS);
    mesh.succeed(&format!("drain {}", mesh.at(&SENDERS)), "");
    let (closed, admin) = (mesh.status(follower), TcpListener::bind("127.0.0.1:0").unwrap());
    let undo = format!("drain --undo {},{}", mesh.at(&[leader, other]), admin.local_addr().unwrap());
    let (sender, requests) = mpsc::channel();
    thread::spawn(move || {
        for mut caller in admin.incoming().flatten() {
            let mut request = [0; 4096];
            let length = caller.read(&mut request).unwrap();
            sender.send(request[..length].to_vec()).unwrap();
            write!(caller, "HTTP/1.0 200 OK\r\n\r\n{closed}").ok();
        }
    });
    mesh.succeed(&undo, "");
    assert!(requests.try_iter().any(|request| request.starts_with(b"POST /intake/open ")));
    assert_eq!(mesh.status(other)["intake_closed"], false);
}
