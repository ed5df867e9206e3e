//! What befalls one stream stops no other.

use std::sync::mpsc;
use std::{fs, thread};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use scree_net::Tcp;
use scree_node::Config;
use scree_node::courier::{Courier, Direct};
use tonic::Code;

use super::{STREAMS, accept, init, leave_out, message, read, running, save, submit};
use crate::mesh::{Mesh, PATIENCE, advised_order, wait_until};

#[test]
fn a_stream_whose_folder_cannot_be_opened_holds_up_no_other_and_opens_once_it_can() {
    let mut mesh = running();
    let (folder, away) = (mesh.path("sender/data/stream-history"), mesh.path("away"));
    mesh.kill("sender");
    fs::rename(&folder, &away).and_then(|()| fs::write(&folder, "no folder")).unwrap();
    mesh.fail("check --config sender/config.toml", "", "the stream history would not open");
    mesh.start("sender");
    save(&mesh, "sender", "main", 2);
    save(&mesh, "receiver", "results", 2);
    assert_eq!(submit(&mesh, "sender", vec![message("history", 2)]).unwrap_err().code(), Code::Unavailable);
    assert_eq!(mesh.await_findings("sender", &["stream_not_open"]).0, 2);
    assert_eq!(mesh.get("sender", "/healthz").0, 503);
    let metrics = mesh.get("sender", "/metrics").1;
    assert!(metrics.contains("scree_health{stream=\"history\"} 2\n"), "{metrics}");
    assert!(metrics.contains("scree_saved_position{stream=\"results\"} 2\n"), "{metrics}");
    mesh.fail(&format!("drain {}", mesh.at(&["sender"])), "", "the stream history is not open");

    fs::remove_file(&folder).and_then(|()| fs::rename(&away, &folder)).unwrap();
    save(&mesh, "sender", "history", 2);
    assert_eq!(read(&mesh, "receiver", "history").unwrap(), ["history 1", "history 2"]);
}

#[test]
fn swapped_folders_are_not_opened() {
    let mut mesh = init();
    mesh.configure("sender", |config| {
        for (own, other) in config.endpoint.as_mut().unwrap().streams.values_mut().zip(["results", "history"]) {
            own.data = Some(format!("data/stream-{other}").into());
        }
    });
    mesh.fail("check --config sender/config.toml", "", "another of this site's streams");
    mesh.start_all();
    save(&mesh, "sender", "main", 1);
    let words = mesh.await_findings("sender", &["stream_not_open", "stream_not_open"]).1;
    assert!(words.contains("another of this site's streams"), "{words}");
}

#[test]
fn a_stream_without_its_declaration_holds_up_no_other() {
    let mut mesh = init();
    fs::remove_file(mesh.path("sender/history.stream")).unwrap();
    mesh.start_all();
    save(&mesh, "receiver", "results", 1);
    assert!(mesh.await_findings("sender", &["stream_not_open"]).1.contains("history.stream"));
}

#[test]
fn nor_does_one_whose_file_others_can_read_and_which_therefore_stays_closed() {
    let mut mesh = init();
    let open_to_all = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    fs::set_permissions(mesh.path("sender/history.stream"), open_to_all).unwrap();
    mesh.fail("check --config sender/config.toml", "", "chmod 600");
    mesh.start_all();
    save(&mesh, "receiver", "results", 1);
    assert!(mesh.await_findings("sender", &["stream_not_open"]).1.contains("chmod 600"));
}

/// Such a stop makes `main` leave the mesh.
#[test]
fn a_stream_that_has_lost_its_anchor_stops_alone_and_is_reinstated_by_name() {
    let mut mesh = running();
    mesh.kill("sender");
    for folder in ["data", "config.anchor"] {
        fs::remove_dir_all(mesh.path(&format!("sender/{folder}/stream-history"))).unwrap();
    }
    mesh.start("sender");
    wait_until("it stops", || mesh.status("sender")["streams"]["history"]["state"] == "stopped");
    assert!(mesh.await_findings("sender", &["stopped"]).1.contains("--overrule --stream history`"));
    (2..5).for_each(|seq| {
        thread::sleep(std::time::Duration::from_millis(300));
        save(&mesh, "sender", "main", seq);
    });

    let refusal = submit(&mesh, "sender", vec![message("history", 2)]).unwrap_err();
    assert!(refusal.message().contains("--overrule --stream history`"), "{refusal}");

    mesh.fail("reinstate --overrule --stream history --config sender/config.toml", "", "another process");
    mesh.kill("sender");
    mesh.succeed("reinstate --overrule --allow-plain-clients --stream history --config sender/config.toml", "");
    mesh.start("sender");
    save(&mesh, "sender", "history", 2);
    assert_eq!(read(&mesh, "receiver", "history").unwrap(), ["history 1", "history 2"]);
}

/// The stops of two streams can have the same id.
#[test]
fn the_order_that_a_streams_status_advises_overrules_no_other() {
    let mut mesh = running();
    let sites = ["sender", "receiver"];
    sites
        .into_iter()
        .for_each(|site| drop(mesh.succeed(&format!("backup --config {site}/config.toml {site}/old"), "")));
    STREAMS.into_iter().for_each(|(name, from, _)| drop(save(&mesh, from, name, 2)));
    sites.into_iter().for_each(|site| mesh.kill(site));
    for site in sites {
        fs::remove_dir_all(mesh.path(&format!("{site}/data"))).unwrap();
        fs::rename(mesh.path(&format!("{site}/old/data")), mesh.path(&format!("{site}/data"))).unwrap();
        mesh.start(site);
    }
    let state = |mesh: &Mesh, name: &str| {
        let status = mesh.run(&format!("status --json --stream {name} {}", mesh.at(&["sender"])), "").stdout;
        serde_json::from_slice::<serde_json::Value>(&status).unwrap()["state"].clone()
    };
    wait_until("all have stopped", || STREAMS.iter().all(|(name, ..)| state(&mesh, name) == "stopped"));
    let words = mesh.run(&format!("status --stream history {}", mesh.at(&["sender"])), "").stdout;
    mesh.kill("sender");
    let order = format!("{} --config sender/config.toml", advised_order(str::from_utf8(&words).unwrap()));
    mesh.fail(&order.replace(" --stream history", ""), "", "whether you mean that or main");
    mesh.succeed(&order, "");
    mesh.start("sender");
    wait_until("one runs again", || STREAMS.iter().any(|(name, ..)| state(&mesh, name) == "running"));
    assert_eq!(STREAMS.map(|(name, ..)| state(&mesh, name) == "running"), [false, true, false]);
}

pub fn damage_checkpoint(mesh: &mut Mesh, node: &str, folder: &str) {
    mesh.kill(node);
    for copy in 0..2 {
        fs::write(mesh.path(&format!("{node}/{folder}/checkpoint.{copy}")), [7; 300]).unwrap();
    }
}

/// Another stream's folder may have the only copy of what its sender has pruned.
#[test]
fn the_remedy_for_a_damaged_folder_spares_those_of_the_other_streams() {
    let (mut mesh, spared) = (running(), "the folders stream-* in it are other streams', and must stay");
    damage_checkpoint(&mut mesh, "receiver", "data/stream-history");
    mesh.start("receiver");
    assert!(mesh.await_findings("receiver", &["stream_not_open"]).1.contains("concerns only that folder"));
    damage_checkpoint(&mut mesh, "receiver", "data");
    mesh.fail("check --config receiver/config.toml", "", spared);
    mesh.start("receiver");
    assert!(mesh.await_findings("receiver", &["stream_not_open", "stream_not_open"]).1.contains(spared));
}

#[test]
fn a_main_whose_log_cannot_be_opened_holds_up_no_other_stream() {
    let mut mesh = running();
    damage_checkpoint(&mut mesh, "receiver", "data");
    mesh.start("receiver");
    save(&mesh, "sender", "history", 2);
    save(&mesh, "receiver", "results", 2);
    assert_eq!(read(&mesh, "receiver", "main").unwrap_err().code(), Code::Unavailable);
    assert!(mesh.await_findings("receiver", &["stream_not_open"]).1.contains("the stream main is not open"));
    assert!(!mesh.run(&format!("status {}", mesh.at(&["sender"])), "").status.success());
    let codes =
        ["/livez", "/readyz", "/leaderz", "/streams/history/status", "/healthz"].map(|it| mesh.get("receiver", it).0);
    assert_eq!(codes, [200, 200, 200, 200, 503]);
    assert!(mesh.get("receiver", "/metrics").1.contains("scree_health 2\n"));
}

/// Nothing is sent, and the far site answers in the mesh. Only `scree status` asks it anything.
#[test]
fn a_stream_that_is_closed_at_the_far_site_does_not_pass_for_healthy_at_either_end() {
    let mut mesh = running();
    ["data", "data/stream-results"].iter().for_each(|folder| {
        damage_checkpoint(&mut mesh, "receiver", folder);
        mesh.start("receiver");
    });
    let is_silent = |path| mesh.get("sender", path).1.contains("far_stream_silent");
    wait_until("both are named", || is_silent("/streams/main/status") && is_silent("/streams/results/status"));
    assert!(!is_silent("/streams/history/status"));
    assert!(mesh.get("sender", "/streams/results/status").1.contains("The receiver is heard"));
    assert_eq!(mesh.get("sender", "/healthz").0, 503);
}

/// Moves a node's further streams out of `main`'s folders.
pub fn give_own_volumes(mesh: &Mesh, node: &str) {
    mesh.configure(node, |config| {
        for (name, own) in &mut config.endpoint.as_mut().unwrap().streams {
            for (folder, place) in [("data", &mut own.data), ("config.anchor", &mut own.anchor)] {
                let path = mesh.path(&format!("{node}/{name}.{folder}"));
                fs::rename(mesh.path(&format!("{node}/{folder}/stream-{name}")), &path).unwrap();
                *place = Some(path);
            }
        }
    });
}

#[test]
fn without_mains_data_folder_or_anchor_the_others_go_on_and_main_comes_back_with_it() {
    let mut mesh = running();
    mesh.kill("sender");
    give_own_volumes(&mesh, "sender");
    for (seq, folder) in [(2, "sender/data"), (3, "sender/config.anchor")] {
        let (folder, away) = (mesh.path(folder), mesh.path("away"));
        fs::rename(&folder, &away).and_then(|()| fs::write(&folder, "no folder")).unwrap();
        mesh.start("sender");
        save(&mesh, "sender", "history", seq);
        save(&mesh, "receiver", "results", seq);
        assert_eq!(mesh.await_findings("sender", &["stream_not_open"]).0, 2);
        mesh.fail(&format!("drain --undo {}", mesh.at(&["sender"])), "", "it holds in history; in main");

        // In one step, since an empty folder would be made in between.
        renameat_with(CWD, &away, CWD, &folder, RenameFlags::EXCHANGE).unwrap();
        fs::remove_file(&away).unwrap();
        wait_until("it starts again", || mesh.log("sender").matches("serving").count() == 2);
        save(&mesh, "sender", "main", seq);
        assert_eq!(mesh.await_findings("sender", &[]).0, 0);
        assert_eq!(read(&mesh, "receiver", "main").unwrap(), Vec::from_iter((1..=seq).map(|it| format!("main {it}"))));
        mesh.kill("sender");
    }
}

/// `main` is to keep as much as the whole disk holds, so none of it is left for another stream.
#[test]
fn a_stream_stops_before_it_takes_the_room_that_main_needs_and_goes_on_once_there_is_more() {
    let mut mesh = init();
    let volume = rustix::fs::statvfs(mesh.path(".")).unwrap();
    let keep = |mesh: &Mesh, keep_bytes| {
        mesh.configure("sender", |config| {
            let endpoint = config.endpoint.as_mut().unwrap();
            endpoint.stream.keep_bytes = keep_bytes;
            endpoint.streams.get_mut("history").unwrap().stream.segment_bytes = 1 << 10;
        });
    };
    keep(&mesh, Some(volume.f_blocks * volume.f_frsize));
    mesh.start_all();
    let mut seq = 1;
    wait_until("history is refused", || {
        seq += u64::from(accept(&mesh, "history", seq));
        mesh.status("sender")["streams"]["history"]["state"] == "storage_failed"
    });
    assert!(mesh.status("sender")["findings"].to_string().contains("kept for the site's other streams"));
    (1..4).for_each(|seq| drop(save(&mesh, "sender", "main", seq)));

    mesh.kill("sender");
    keep(&mesh, None);
    mesh.start("sender");
    save(&mesh, "sender", "history", seq);
    assert_eq!(
        read(&mesh, "receiver", "history").unwrap(),
        Vec::from_iter((1..=seq).map(|it| format!("history {it}")))
    );
}

#[test]
fn a_full_window_holds_up_no_other_stream() {
    let mut mesh = init();
    mesh.configure("sender", |it| {
        it.endpoint.as_mut().unwrap().streams.get_mut("history").unwrap().stream.window_messages = 2
    });
    mesh.start_all();
    save(&mesh, "sender", "history", 1);
    leave_out(&mut mesh, "receiver", "history");
    assert_eq!([2, 3, 4].map(|seq| accept(&mesh, "history", seq)), [true, true, false]);
    (1..5).for_each(|seq| drop(save(&mesh, "sender", "main", seq)));
}

/// The sender runs in this process, and so until that ends.
#[test]
fn a_disk_that_hangs_at_the_start_holds_up_no_other_stream() {
    let mut mesh = init();
    ["r0", "r1", "receiver"].into_iter().for_each(|node| mesh.start(node));
    let (config, (ready, is_ready)) = (mesh.config("sender"), mpsc::channel());
    let lock_folders = |config: &Config| {
        while config.endpoint()?.data.ends_with("stream-history") {
            thread::park();
        }
        scree_endpoint::lock_folders(config)
    };
    thread::spawn(move || {
        let (identity, folders) = (config.identity()?, scree_endpoint::Folders::lock(&config, lock_folders)?);
        let mut wire = Tcp::new(config.listen()?, &identity)?;
        let courier = Courier::beside(&mut wire, config.listen, Direct)?;
        scree_endpoint::run_endpoint(&config, identity, wire, courier, folders, || ready.send(()).unwrap())
    });
    is_ready.recv_timeout(PATIENCE).unwrap();
    save(&mesh, "sender", "main", 1);
    save(&mesh, "receiver", "results", 1);
    assert!(mesh.status("sender")["findings"].to_string().contains("history is not open"));
}
