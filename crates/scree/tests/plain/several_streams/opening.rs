//! A stream that opens late is as one that opens at once, and what it finds out counts for the whole machine.

use std::fs;
use std::net::TcpStream;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use scree_node::folder;

use super::isolation::give_own_volumes;
use super::{STREAMS, read, running, save};
use crate::mesh::{Mesh, Process, wait_until};

/// In one step, since an empty folder would be made in between.
pub fn exchange(mesh: &Mesh, one: &str, other: &str) {
    renameat_with(CWD, mesh.path(one), CWD, mesh.path(other), RenameFlags::EXCHANGE).unwrap();
}

/// No reader is attached, so the far end's status never changes again.
#[test]
fn each_stream_catches_up_at_either_site_however_late_it_opens() {
    let mut mesh = running();
    let mut seq = 1;
    for site in ["sender", "receiver"] {
        for (name, from, _) in STREAMS {
            let folder = if name == "main" { format!("{site}/data") } else { format!("{site}/data/stream-{name}") };
            let other = if name == "history" { "main" } else { "history" };
            mesh.kill(site);
            for copy in 0..2 {
                fs::write(mesh.path(&format!("damaged.{copy}")), [7; 300]).unwrap();
                exchange(&mesh, &format!("damaged.{copy}"), &format!("{folder}/checkpoint.{copy}"));
            }
            mesh.start(site);
            mesh.succeed(&format!("send --stream {other} --to {}", mesh.api("sender")), "the far site is heard\n");
            (0..2).for_each(|it| exchange(&mesh, &format!("damaged.{it}"), &format!("{folder}/checkpoint.{it}")));
            mesh.succeed(&format!("send --stream {name} --to {}", mesh.api(from)), &format!("{seq}\n"));
            seq += 1;
        }
    }
}

#[test]
fn a_stream_with_folders_of_its_own_opens_although_mains_anchor_cannot_be_found() {
    let mut mesh = running();
    mesh.kill("sender");
    give_own_volumes(&mesh, "sender");
    std::os::unix::fs::symlink("data.anchor", mesh.path("sender/data.anchor")).unwrap();
    mesh.start("sender");
    save(&mesh, "sender", "history", 2);
    assert_eq!(read(&mesh, "receiver", "history").unwrap(), ["history 1", "history 2"]);
}

/// All else has been restored from before a change, which may have withdrawn keys.
#[test]
fn a_later_charters_note_in_any_streams_folder_keeps_the_whole_machine_from_serving() {
    let mut mesh = running();
    mesh.kill("sender");
    let folder = "sender/data/stream-history";
    let note = folder::list(&mesh.path(folder)).unwrap().into_iter().find(|it| it.starts_with("charter-")).unwrap();
    fs::write(mesh.path(folder).join(format!("{note}0")), "").unwrap();
    Process::start(&mesh, "sender --config sender/config.toml").fail("does not go back to charter");

    fs::write(mesh.path("dead"), "no folder").unwrap();
    exchange(&mesh, "dead", folder);
    mesh.start("sender");
    save(&mesh, "sender", "main", 2);
    exchange(&mesh, "dead", folder);
    wait_until("it has ended", || TcpStream::connect(mesh.api("sender")).is_err());
}

#[test]
fn the_commands_know_a_running_endpoint_and_reinstate_a_stream_without_mains_folder() {
    let mut mesh = running();
    mesh.kill("sender");
    give_own_volumes(&mesh, "sender");
    fs::remove_dir_all(mesh.path("sender/data")).and_then(|()| fs::write(mesh.path("sender/data"), "")).unwrap();
    let order = "reinstate --overrule --stream history --config sender/config.toml";
    mesh.succeed(order, "");
    mesh.start("sender");
    save(&mesh, "receiver", "results", 2);
    mesh.fail(order, "", "another process");
}
