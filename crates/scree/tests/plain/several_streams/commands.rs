//! The operator's commands cover all streams, or say which one they are about.

use std::fs;
use std::os::unix::fs::FileExt;

use scree_node::folder;

use super::{STREAMS, accept, init, leave_out, read, running, save};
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
fn a_backup_of_the_site_that_has_nothing_of_main_fails_its_check() {
    let mut mesh = running();
    mesh.kill("sender");
    super::isolation::give_own_volumes(&mesh, "sender");
    fs::remove_dir_all(mesh.path("sender/data")).and_then(|()| fs::create_dir(mesh.path("sender/data"))).unwrap();
    mesh.fail("backup --config sender/config.toml all", "", "no stream yet");
    mesh.fail("backup --verify all", "", "cannot read manifest.json");
    mesh.succeed("backup --verify all --stream history", "");
}

#[test]
fn a_drain_closes_nothing_while_a_stream_has_messages_set_aside_and_a_scan_reads_those() {
    let mut mesh = running();
    let (at, data) = (mesh.at(&["sender"]), mesh.path("sender/data/stream-history"));
    mesh.kill("sender");
    let aside = data.join(format!("{:020}-{:020}-99-{:016x}.contradicted.aside", 1, 1, 7));
    fs::write(&aside, [0; 99]).unwrap();
    mesh.start("sender");
    wait_until("it is reported", || mesh.status("sender")["findings"].to_string().contains("set_aside"));
    mesh.fail(&format!("drain {at}"), "", "may lack: positions 1 to 1 of history");
    save(&mesh, "sender", "history", 2);
    mesh.fail(&format!("scan {at}"), "", "damage in what it has set aside, at positions 1 to 1");
    fs::remove_file(aside).unwrap();
    wait_until("it drains", || mesh.run(&format!("drain {at}"), "").status.success());
}

#[test]
fn the_sites_status_and_a_drain_name_what_a_further_stream_has_given_up() {
    let mut mesh = running();
    let (at, sites) = (mesh.at(&["sender"]), ["sender", "receiver"]);
    for site in sites {
        mesh.succeed(&format!("backup --config {site}/config.toml {site}.backup"), "");
    }
    (2..=3).for_each(|seq| drop(save(&mesh, "sender", "history", seq)));
    mesh.await_ok(&["sender"]);
    sites.into_iter().for_each(|site| mesh.kill(site));
    for site in sites {
        let data = mesh.path(site).join("data/stream-history");
        fs::remove_dir_all(&data).unwrap();
        mesh.copy_folder(&mesh.path(&format!("{site}.backup/data/stream-history")), &data);
        mesh.start(site);
    }
    let stop_id = |mesh: &Mesh| mesh.status("sender")["streams"]["history"]["stop_id"].as_str().map(str::to_owned);
    wait_until("it stops", || stop_id(&mesh).is_some());
    let order = format!("reinstate --overrule --stream history --stop {}", stop_id(&mesh).unwrap());
    mesh.kill("sender");
    mesh.succeed(&format!("{order} --config sender/config.toml"), "");
    mesh.start("sender");
    let given_up = "positions 2 to 3 of history, which may have been saved and read";
    wait_until("the status says so", || {
        String::from_utf8(mesh.run(&format!("status {at}"), "").stdout).unwrap().contains(given_up)
    });
    assert_eq!(mesh.status("sender")["streams"]["history"]["report"]["rolled_back"][0]["last"], 3);
    wait_until("all streams are open", || mesh.status("sender")["streams"]["results"]["state"].is_string());
    assert!(mesh.succeed(&format!("drain {at}"), "").contains(given_up));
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

#[test]
fn a_stream_is_added_to_a_mesh_that_has_data_one_site_at_a_time() {
    let mut mesh = Mesh::running();
    save(&mesh, "sender", "main", 1);
    mesh.succeed("stream add results --from receiver --class live", "");
    mesh.fail("stream add results --from sender", "", "there is a stream results already");
    mesh.fail("stream add ../up --from sender", "", "cannot name a further stream");
    mesh.kill("sender");
    mesh.start("sender");
    save(&mesh, "sender", "main", 2);
    assert_eq!(mesh.await_findings("receiver", &["streams_differ"]).0, 1);
    mesh.kill("receiver");
    mesh.start("receiver");
    save(&mesh, "receiver", "results", 1);
    assert_eq!(read(&mesh, "sender", "results").unwrap(), ["results 1"]);
    assert_eq!(read(&mesh, "receiver", "main").unwrap(), ["main 1", "main 2"]);
    assert_eq!(["sender", "receiver"].map(|site| mesh.await_findings(site, &[]).0), [0, 0]);

    (2..8).for_each(|number| drop(mesh.succeed(&format!("stream add s{number} --from sender"), "")));
    mesh.fail("stream add ninth --from sender", "", "at most 8 streams");
    assert!(!mesh.path("sender/data/stream-ninth").exists());
}

#[test]
fn streams_go_on_under_a_new_root_key_once_it_has_signed_them() {
    let (mut old, mut new) = (running(), Mesh::init());
    for site in ["sender", "receiver"] {
        old.kill(site);
        fs::remove_dir_all(new.path(&format!("{site}/data"))).unwrap();
        for folder in ["data", "config.anchor"].map(|name| format!("{site}/{name}")) {
            fs::rename(old.path(&folder), new.path(&folder)).unwrap();
        }
    }
    assert!(new.succeed("check --config sender/config.toml", "").contains("leaves out"));
    let [senders, receivers] = ["sender", "receiver"].map(|it| old.path(it).join("config.toml").display().to_string());
    new.succeed(&format!("stream adopt --config {senders} --config {receivers}"), "");
    new.start_all();
    for (name, from, to) in STREAMS {
        fs::write(new.path("receipt"), save(&new, from, name, 2)).unwrap();
        assert_eq!(
            new.succeed(&format!("receipt verify --root-key root.pub --stream {name} receipt"), ""),
            "position 2\n"
        );
        assert_eq!(read(&new, to, name).unwrap(), [1, 2].map(|seq| format!("{name} {seq}")));
    }
}

#[test]
fn every_stream_outlasts_the_rotation_of_an_endpoints_key() {
    let mut mesh = running();
    let at = mesh.at(&["sender"]);
    fs::write(mesh.path("next.pub"), mesh.succeed("rekey --config receiver/config.toml", "")).unwrap();
    mesh.succeed("member rekey receiver --key next.pub", "");
    mesh.succeed(&format!("publish membership {at}"), "");
    let next =
        folder::list(&mesh.path("receiver")).unwrap().into_iter().find(|name| name.starts_with("next-")).unwrap();
    mesh.succeed(&format!("install --config receiver/config.toml --key receiver/{next}"), "");
    mesh.hang_up("receiver", "reloaded");
    mesh.succeed("member retire receiver", "");
    mesh.succeed(&format!("publish membership {at}"), "");
    STREAMS.into_iter().for_each(|(name, from, _)| drop(save(&mesh, from, name, 2)));
    mesh.kill("receiver");
    mesh.start("receiver");
    STREAMS.into_iter().for_each(|(name, from, _)| drop(save(&mesh, from, name, 3)));
}

#[test]
fn an_evacuation_moves_every_stream_and_a_spare_that_lacks_one_is_not_well() {
    let mut mesh = running();
    let mut config = mesh.config("sender");
    let endpoint = config.endpoint.as_mut().unwrap();
    let spare_ports = Mesh::empty("tcp").first_port..;
    for (address, port) in [&mut config.listen, &mut endpoint.api, &mut endpoint.admin].into_iter().zip(spare_ports) {
        address.set_port(port);
    }
    [config.key, config.charter, endpoint.data] = ["node.key", "charter", "data"].map(Into::into);
    let history = endpoint.streams.remove("history").unwrap();
    let spare = "spare-sender";
    fs::create_dir(mesh.path(spare)).unwrap();
    fs::write(mesh.path("spare-sender/config.toml"), toml::to_string(&config).unwrap()).unwrap();

    let at = mesh.at(&["sender"]);
    assert!(mesh.succeed(&format!("drain {at}"), "").contains("through position 1, and in history through position 1"));
    mesh.kill("sender");
    mesh.succeed(&format!("member replace sender --key {} --address {}", mesh.make_key(spare), config.listen), "");
    fs::copy(mesh.path("sender/charter"), mesh.path("spare-sender/charter")).unwrap();
    mesh.start(spare);
    mesh.succeed(&format!("publish membership --wait 60 {}", mesh.at(&["receiver"])), "");
    assert_eq!(mesh.await_findings(spare, &["streams_differ"]).0, 1);

    mesh.kill(spare);
    mesh.configure(spare, |it| it.endpoint.as_mut().unwrap().streams.extend([("history".into(), history)]));
    for (name, ..) in STREAMS {
        mesh.succeed(&format!("reinstate --allow-plain-clients --stream {name} --config {spare}/config.toml"), "");
    }
    mesh.start(spare);
    assert_eq!(mesh.await_findings(spare, &[]).0, 0);
    for (name, from, to) in STREAMS {
        let [from, to] = [from, to].map(|site| if site == "sender" { spare } else { site });
        save(&mesh, from, name, 2);
        assert_eq!(read(&mesh, to, name).unwrap(), [1, 2].map(|seq| format!("{name} {seq}")));
    }
}

#[test]
fn a_scan_finds_damage_in_any_stream() {
    let mut mesh = running();
    let scan = format!("scan {}", mesh.at(&["receiver"]));
    assert_eq!(mesh.succeed(&scan, "").matches("found no damage").count(), 3);
    save(&mesh, "sender", "history", 2);
    mesh.kill("sender");
    let logs = mesh.path("receiver/data/stream-history");
    for path in folder::list(&logs).unwrap().iter().filter(|name| name.ends_with(".open")).map(|it| logs.join(it)) {
        if let Some(at) = fs::read(&path).unwrap().windows(9).position(|bytes| bytes == b"history 1") {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", at as u64).unwrap();
        }
    }
    mesh.fail(&scan, "", "in the stream history, has damage at positions 1");
    mesh.succeed(&format!("{scan} --stream main"), "");
}

#[test]
fn a_new_root_key_leaves_each_site_its_own_settings() {
    let old = init();
    for site in ["sender", "receiver"] {
        old.configure(site, |config| {
            let own = config.endpoint.as_mut().unwrap().streams.get_mut("history").unwrap();
            (own.stream.keep_bytes, own.data) = (Some(1 << 20), Some(old.path(site).join("volume")));
            own.stream.readers.extend((site == "receiver").then(|| "gateway".to_owned()));
        });
    }
    let [senders, receivers] = ["sender", "receiver"].map(|it| old.path(it).join("config.toml").display().to_string());
    // The second has been made from the same topology, streams included.
    for new in [Mesh::init(), init()] {
        new.fail(&format!("stream adopt --config {senders}"), "", "add --config for the old receiver");
        new.succeed(&format!("stream adopt --config {senders} --config {receivers}"), "");
        for site in ["sender", "receiver"] {
            let [was, is] = [&old, &new].map(|mesh| mesh.config(site).endpoint.unwrap().streams["history"].clone());
            assert!(is.stream == was.stream && is.data == was.data, "{site}");
        }
    }
}

#[test]
fn the_receipt_of_a_removed_stream_does_not_pass_for_one_that_has_its_name() {
    let mut mesh = running();
    fs::write(mesh.path("receipt"), save(&mesh, "sender", "history", 2)).unwrap();
    let verify = "receipt verify --root-key root.pub --stream history --charter sender/charter receipt";
    assert_eq!(mesh.succeed(verify, ""), "position 2\n");
    for site in ["sender", "receiver"] {
        mesh.kill(site);
        mesh.configure(site, |config| drop(config.endpoint.as_mut().unwrap().streams.remove("history")));
        fs::remove_file(mesh.path(site).join("history.stream")).unwrap();
        fs::remove_dir_all(mesh.path(site).join("data/stream-history")).unwrap();
    }
    mesh.succeed("stream add history --from sender", "");
    mesh.fail(verify, "", "it is of another stream named history");
}

#[test]
fn the_check_refuses_streams_that_share_a_folder() {
    let cases = [
        (None, Some("config.anchor"), "is also the"),
        (Some("data/stream-results"), None, "is also the"),
        (None, Some("data/inside"), "which it must outlast"),
    ];
    for (data, anchor, complaint) in cases {
        let mesh = init();
        mesh.configure("sender", |config| {
            let own = config.endpoint.as_mut().unwrap().streams.get_mut("history").unwrap();
            (own.data, own.anchor) = (data.map(Into::into), anchor.map(Into::into));
        });
        mesh.fail("check --config sender/config.toml", "", complaint);
    }
}

#[test]
fn a_topologys_streams_are_checked_as_init_would_and_none_is_named_twice() {
    let (mesh, own) = (Mesh::empty("tcp"), r#"{"from": "sender"}"#);
    let many = Vec::from_iter((0..8).map(|number| format!(r#""s{number}": {own}"#))).join(", ");
    let cases = [
        (format!(r#""Results": {own}"#), "cannot name a further stream"),
        (r#""a": {"from": "r0"}"#.to_owned(), "and not from r0"),
        (many, "at most 8 streams"),
        (format!(r#""a": {own}, "a": {{"from": "receiver"}}"#), "two streams are named"),
    ];
    for (streams, complaint) in cases {
        let links = r#"[["sender", "r0"], ["r0", "receiver"]]"#;
        fs::write(mesh.path("t.json"), format!(r#"{{"relays": 1, "links": {links}, "streams": {{{streams}}}}}"#))
            .unwrap();
        mesh.fail("check --topology t.json", "", complaint);
        mesh.fail("init --topology t.json --dir new", "", complaint);
    }
}

#[test]
fn a_group_refuses_too_many_readers_in_each_stream_that_it_receives() {
    let mesh = Mesh::init_planned(3, super::declare);
    for (name, _, to) in STREAMS.into_iter().skip(1) {
        mesh.configure(to, |config| {
            let own = config.endpoint.as_mut().unwrap().streams.get_mut(name).unwrap();
            own.stream.readers = (0..1000).map(|number| format!("reader-{number}")).collect();
        });
        mesh.fail(
            &format!("check --config {to}/config.toml"),
            "",
            &format!("too long for a group in the stream {name}"),
        );
    }
}
