//! The operator's commands cover all streams, or say which one they are about.

use std::fs;

use super::{STREAMS, accept, leave_out, read, running, save};
use crate::mesh::{Mesh, wait_until};

fn note(mesh: &Mesh, arguments: &str) -> String {
    String::from_utf8(mesh.run(arguments, "").stderr).unwrap()
}

#[test]
fn a_backup_has_every_stream_and_one_restore_brings_back_all() {
    let mut mesh = running();
    assert_eq!(mesh.succeed("backup --config sender/config.toml all", "").matches("whole at positions 1").count(), 3);
    assert!(mesh.succeed("backup --config sender/config.toml --stream results one", "").contains("stream results"));
    assert_eq!(mesh.succeed("backup --verify one", "").lines().count(), 1);

    ["sender", "receiver"].into_iter().for_each(|site| mesh.kill(site));
    ["sender/data", "receiver/data"].into_iter().for_each(|data| fs::remove_dir_all(mesh.path(data)).unwrap());
    mesh.copy_folder(&mesh.path("all/data"), &mesh.path("sender/data"));
    ["sender", "receiver"].into_iter().for_each(|site| mesh.start(site));
    for (name, _, to) in STREAMS {
        wait_until("it is back", || read(&mesh, to, name).is_ok_and(|it| it == [format!("{name} 1")]));
    }

    fs::remove_dir_all(mesh.path("all/data/stream-history")).unwrap();
    fs::remove_file(mesh.path("all/stream-history.json")).unwrap();
    mesh.fail("backup --verify all", "", "in the stream history");
    leave_out(&mut mesh, "sender", "history");
    mesh.fail("backup --config sender/config.toml short", "", "has no stream history");
    mesh.fail("backup --verify short", "", "in the stream history");
    assert!(mesh.succeed("check --config sender/config.toml", "").contains("had the stream history"));
}

#[test]
fn one_stream_can_be_drained_while_the_others_go_on() {
    let mesh = running();
    let at = mesh.at(&["sender"]);
    mesh.succeed(&format!("drain --stream history {at}"), "");
    assert_eq!([accept(&mesh, "history", 2), accept(&mesh, "main", 2)], [false, true]);
    mesh.fail(&format!("drain --stream results {at}"), "", "only the sender can be drained");
    mesh.fail(&format!("drain --stream nothing {at}"), "", "no such stream");
    mesh.succeed(&format!("drain --undo {at}"), "");
    save(&mesh, "sender", "history", 2);
}

#[test]
fn salvage_and_vouch_take_a_stream_and_name_those_that_they_leave() {
    let mut mesh = running();
    let at = mesh.at(&["sender"]);
    ["r0", "r2"].into_iter().for_each(|relay| mesh.kill(relay));
    assert!(accept(&mesh, "history", 2));
    mesh.kill("sender");
    fs::create_dir(mesh.path("old")).unwrap();
    for name in ["data", "config.anchor"] {
        fs::rename(mesh.path("sender").join(name), mesh.path("old").join(name)).unwrap();
    }
    assert!(note(&mesh, "reinstate --overrule --config sender/config.toml").contains("others: history, results"));
    mesh.succeed("reinstate --overrule --stream history --config sender/config.toml", "");
    ["r0", "r2", "sender"].into_iter().for_each(|node| mesh.start(node));
    wait_until("it runs", || mesh.status("sender")["streams"]["history"]["state"] == "running");

    let salvage = format!("salvage old/data old/config.anchor {at}");
    assert!(note(&mesh, &salvage).contains("others: history, results"));
    mesh.fail(&format!("salvage old/data/stream-history --submit {at}"), "", "these files are of the stream");
    mesh.succeed(&format!("{salvage} --stream history --submit"), "");
    assert_eq!(read(&mesh, "receiver", "history").unwrap(), ["history 1", "history 2"]);

    assert!(note(&mesh, &format!("vouch 1 2 {at}")).contains("others: history, results"));
    mesh.fail(&format!("vouch 1 2 --stream history {at}"), "", "no unproven files");
}
