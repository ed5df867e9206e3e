//! The anchor's folder: its ring, and what the first upgrade does to it.

use std::fs;

use crate::mesh::{Mesh, NODES, Process, lines, wait_until};
use crate::storage::replace_disk;

#[test]
fn accepted_messages_are_output_after_the_senders_data_folder_is_lost() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", &lines(1..=10));
    mesh.kill("receiver");
    let mut producer = Process::start(&mesh, "send");
    producer.feed(&lines(11..=30));
    wait_until("they are synced", || mesh.status("sender")["synced_through"] == 30);
    drop(producer);
    NODES.into_iter().filter(|&node| node != "receiver").for_each(|node| mesh.kill(node));
    fs::remove_dir_all(mesh.path("sender/data")).unwrap();
    mesh.start_all();
    assert!(mesh.succeed("read", "") == lines(1..=30));
}

#[test]
fn a_good_status_means_that_an_anchor_which_was_moved_away_is_back() {
    let mesh = Mesh::running();
    mesh.succeed("send", "first\n");
    for round in 0..10 {
        let anchor = mesh.path("sender/config.anchor");
        fs::rename(&anchor, mesh.path(&format!("moved-{round}"))).unwrap();
        wait_until("the status is good", || mesh.run(&format!("status {}", mesh.at(&["sender"])), "").status.success());
        let lacked = ["reach", "anchor.0", "session.0"].into_iter().find(|name| !anchor.join(name).exists());
        assert_eq!(lacked, None);
    }
}

/// A crash can leave any number of the files copied, and then any number removed.
#[test]
fn an_anchor_in_the_data_folder_is_moved_out_by_the_first_start() {
    const FILES: [&str; 3] = ["reach", "anchor.0", "anchor.1"];
    let mut mesh = Mesh::running();
    let (anchor, data) = (mesh.path("sender/config.anchor"), mesh.path("sender/data"));
    for (sent, (copied, left)) in (1..).zip([(0, 3), (1, 3), (2, 3), (3, 3), (3, 2), (3, 1)]) {
        mesh.succeed("send", &lines(sent..=sent));
        ["sender", "receiver"].into_iter().for_each(|node| mesh.kill(node));
        // Anchors of format 3 do not know each other.
        ["0", "1"]
            .iter()
            .for_each(|copy| fs::remove_file(mesh.path(&format!("receiver/config.anchor/session.{copy}"))).unwrap());
        mesh.start("receiver");
        FILES.iter().for_each(|name| fs::rename(anchor.join(name), data.join(name)).unwrap());
        fs::remove_dir_all(&anchor).and_then(|()| fs::create_dir(&anchor)).unwrap();
        fs::rename(data.join("format-7"), data.join("format-3")).unwrap();
        mesh.fail("reinstate --overrule --config sender/config.toml", "", "start the endpoint once");
        FILES[..copied].iter().try_for_each(|name| fs::copy(data.join(name), anchor.join(name)).map(drop)).unwrap();
        FILES[left..].iter().for_each(|name| fs::remove_file(data.join(name)).unwrap());
        mesh.start("sender");
        mesh.await_findings("sender", &[]);
        assert!(FILES.iter().all(|name| anchor.join(name).exists() && !data.join(name).exists()));
    }
    replace_disk(&mut mesh, "sender");
    assert!(mesh.succeed("read", "") == lines(1..=6));
}

#[test]
fn an_upgrade_without_room_for_the_ring_is_refused_and_changes_nothing() {
    let mesh = Mesh::init();
    fs::write(mesh.path("sender/data/format-3"), "").unwrap();
    let count = || fs::read_dir(mesh.path("sender/data")).unwrap().count();
    let before = count();
    mesh.configure_stream(|stream| stream.window_bytes = 1 << 55);
    mesh.fail("sender --config sender/config.toml", "", "Nothing has been upgraded");
    assert_eq!(count(), before);
}
