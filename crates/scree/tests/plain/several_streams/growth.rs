//! A single sender grows with all its streams or with none, and gives up no accepted message in silence.

use std::fs;

use itertools::Itertools;
use scree_node::{Config, folder};

use super::{accept, read, running};
use crate::mesh::{Mesh, wait_until};

const HISTORY: &str = "sender/data/stream-history";

/// `history` has a message that only the sender has, which is stopped, with a charter that makes it one of three.
fn about_to_grow(is_rotated: bool) -> Mesh {
    let mut mesh = running();
    let publish = format!("publish membership {}", mesh.at(&["sender"]));
    if is_rotated {
        fs::write(mesh.path("next.pub"), mesh.succeed("rekey --config sender/config.toml", "")).unwrap();
        mesh.succeed("member rekey sender --key next.pub", "");
        mesh.succeed(&publish, "");
        let next = folder::list(&mesh.path("sender")).unwrap().into_iter().find(|it| it.starts_with("next-")).unwrap();
        mesh.succeed(&format!("install --config sender/config.toml --key sender/{next}"), "");
        mesh.hang_up("sender", "reloaded");
        mesh.succeed("member retire sender", "");
        mesh.succeed(&publish, "");
    }
    mesh.kill("receiver");
    wait_until("it is accepted", || accept(&mesh, "history", 2));
    let keys = ["sender.1", "sender.2"].map(|member| mesh.make_key(member));
    let spare_port = Mesh::empty("tcp").first_port;
    let addresses = |above: &[u16]| above.iter().map(|it| format!("127.0.0.1:{}", spare_port + it)).join(",");
    let places = format!("--addresses {} --peer-addresses {}", addresses(&[0, 1]), addresses(&[2, 3, 4]));
    mesh.succeed(&format!("member grow sender --keys {} {places}", keys.join(",")), "");
    mesh.run(&format!("{publish} --wait 0"), "");
    wait_until("it has heard", || mesh.log("sender").contains("joins its group at its next start"));
    mesh.kill("sender");
    mesh
}

fn starts_as_member(mesh: &Mesh) -> bool {
    let config = Config::load(&mesh.path("sender/config.toml")).unwrap();
    scree_endpoint::starts_as_member(&config, &config.identity().unwrap())
}

/// As 0.6.0 has left it, which noted a new key only in `main`'s anchor.
#[test]
fn an_anchor_that_lacks_the_rotated_key_is_still_this_machines() {
    let mut mesh = about_to_grow(true);
    let (anchor, key) =
        (mesh.path("sender/config.anchor/stream-history"), mesh.config("sender").identity().unwrap().key);
    let note = folder::list(&anchor).unwrap().into_iter().find(|it| it.ends_with(&key.public().signing.to_string()));
    fs::remove_file(anchor.join(note.expect("each anchor has been told"))).unwrap();
    fs::remove_dir_all(mesh.path(HISTORY)).unwrap();
    assert!(!starts_as_member(&mesh));
    ["sender", "receiver"].into_iter().for_each(|site| mesh.start(site));
    wait_until("it arrives", || read(&mesh, "receiver", "history").is_ok_and(|it| it == ["history 1", "history 2"]));
}

#[test]
fn it_stays_alone_while_any_stream_cannot_be_read() {
    let mesh = about_to_grow(false);
    assert!(starts_as_member(&mesh));
    let away = mesh.path("away");
    for path in [HISTORY, "sender/config.anchor/stream-history", "sender/history.stream", "sender/data"] {
        let path = mesh.path(path);
        fs::rename(&path, &away).and_then(|()| fs::write(&path, "unreadable")).unwrap();
        assert!(!starts_as_member(&mesh), "{path:?}");
        fs::remove_file(&path).and_then(|()| fs::rename(&away, &path)).unwrap();
    }
    mesh.configure("sender", |config| drop(config.endpoint.as_mut().unwrap().streams.remove("history")));
    assert!(!starts_as_member(&mesh));
}

/// 0.6.0 has grown `main` beside a dead disk.
#[test]
fn a_stream_that_the_site_has_grown_without_joins_and_sets_its_accepted_messages_aside() {
    let mut mesh = about_to_grow(false);
    let (anchor, away) = (mesh.path("sender/config.anchor/stream-history"), mesh.path("away"));
    fs::rename(&anchor, &away).and_then(|()| fs::remove_dir_all(mesh.path(HISTORY))).unwrap();
    mesh.start("sender");
    wait_until("main has grown", || mesh.path("sender/config.anchor/retired").exists());
    mesh.kill("sender");
    for folder in [&anchor, &mesh.path(HISTORY)] {
        fs::remove_dir_all(folder).ok();
    }
    fs::rename(&away, &anchor).unwrap();
    mesh.start("sender");
    let is_aside = || mesh.status("sender")["findings"].to_string().contains("set_aside");
    wait_until("the status names it", is_aside);
}
