//! Nothing is signed that the operator did not mean, and each command shows what it has signed.

use std::fs;

use crate::mesh::{Mesh, wait_until};

const INIT: &str = "init --topology topology.json --dir new";

/// Runs a command whose last argument may have blanks. Returns whether it worked, and all that it printed.
fn try_with(mesh: &Mesh, command: &str, last: &str) -> (bool, String) {
    let output = mesh.command(command).arg(last).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
fn refuses(mesh: &Mesh, command: &str, last: &str, complaint: &str) {
    let (has_worked, words) = try_with(mesh, command, last);
    assert!(!has_worked && words.contains(complaint), "{command} {last}: {words}");
}

fn edit_roster(mesh: &Mesh, from: &str, to: &str) {
    let roster = fs::read_to_string(mesh.path("roster.json")).unwrap();
    assert!(roster.contains(from));
    fs::write(mesh.path("roster.json"), roster.replacen(from, to, 1)).unwrap();
}

#[track_caller]
fn claims(mesh: &Mesh, change: &str) -> Vec<String> {
    let is_claim = |line: &&str| line.starts_with("signed: ") || line.starts_with("withdrawn: ");
    mesh.succeed(&format!("member {change}"), "").lines().filter(is_claim).map(str::to_owned).collect()
}

#[test]
fn init_refuses_hosts_that_could_be_misread() {
    let mesh = Mesh::empty("tcp");
    for (hosts, complaint) in [
        ("010.000.001.010", "without leading zeros"),
        ("10.0.12", "four numbers"),
        ("167772161", "four numbers"),
        ("10.0.0.1:7400", "with no port"),
        ("10.0.0.1,,10.0.0.2", "expected a host"),
        ("localhost,10.0.0.2", "the host localhost has the loopback address"),
        ("0.0.0.0", "is a wildcard"),
        ("224.0.0.1", "multicast"),
        ("fe80::1", "link-local"),
    ] {
        refuses(&mesh, &format!("{INIT} --hosts"), hosts, complaint);
        assert!(!mesh.path("new").exists());
    }
    refuses(&mesh, "init --topology topology.json", "--dir=~/mesh", "neither `~`");
}

#[test]
fn init_shows_each_address_and_link() {
    let hosts = "10.0.0.1, [fd00::2], fd00::3 ,fd00::3";
    let (has_worked, words) = try_with(&Mesh::empty("tcp"), &format!("{INIT} --hosts"), hosts);
    let shown = ["sender is at 10.0.0.1:7404", "receiver is at [fd00::2]:7405", "r3 is at [fd00::3]:7409", "to r0 r2"];
    assert!(has_worked && shown.iter().all(|fact| words.contains(fact)), "{words}");
}

#[test]
fn init_and_check_refuse_the_same_topologies() {
    let mesh = Mesh::empty("tcp");
    for (json, complaint) in [
        (r#"{"relays": 2, "links": [["sender", "r0"], ["r1", "receiver"]]}"#, "no path"),
        (r#"{"relays": 0, "links": [["sender", "receiver"]], "link": []}"#, "unknown field `link`"),
        (r#"{"relays": 0, "links": [["sender", "receiver"]], "links": []}"#, "duplicate field `links`"),
    ] {
        fs::write(mesh.path("topology.json"), json).unwrap();
        assert_eq!(mesh.fail(INIT, "", complaint), mesh.fail("check --topology topology.json", "", complaint));
        assert!(!mesh.path("new").exists());
    }
    mesh.fail("check --topology /dev/stdin", r#"{"relays": 4000000000, "links": []}"#, "may have 1000000 relays");
}

#[test]
fn init_overwrites_nothing_where_the_root_key_has_been_taken_away() {
    let mesh = Mesh::init();
    for file in ["root.key", "root.pub", "roster.json"] {
        fs::remove_file(mesh.path(file)).unwrap();
        mesh.fail("init --topology topology.json --dir .", "", "already holds a mesh");
        assert!(!mesh.path("root.key").exists());
    }
}

#[test]
fn no_member_gets_an_address_that_cannot_be_called_or_is_taken() {
    let mesh = Mesh::init();
    fs::write(mesh.path("r4.pub"), mesh.succeed("keygen r4.key", "")).unwrap();
    let (roster, taken) = (fs::read(mesh.path("roster.json")).unwrap(), mesh.config("r0").listen.to_string());
    let add = "member add --key r4.pub --links sender --address";
    for (address, complaint) in [
        ("0.0.0.0:7400", "is a wildcard"),
        ("[::]:7400", "is a wildcard"),
        ("255.255.255.255:7400", "broadcast"),
        ("10.0.0.1:0", "has port 0"),
        ("10.0.0.1", "and a port"),
        ("010.0.0.1:7400", "without leading zeros"),
        (&taken, "in use by both r0 and"),
    ] {
        refuses(&mesh, "member move r1", address, complaint);
        refuses(&mesh, add, address, complaint);
    }
    assert_eq!(fs::read(mesh.path("roster.json")).unwrap(), roster);

    mesh.succeed("member remove r0", "");
    mesh.succeed(&format!("{add} {taken}"), "");
    mesh.fail("member link r0 sender", "", "in use by both r0 and r4");
}

#[test]
fn a_change_of_members_shows_all_that_it_signs_and_withdraws() {
    let mesh = Mesh::init();
    assert_eq!(claims(&mesh, "link r3 r0"), ["signed: r0 is linked to r3"]);
    let old = mesh.config("r2").listen;
    edit_roster(&mesh, &old.to_string(), "10.0.0.9:1");
    let moved = ["signed: r2 is at 10.0.0.9:1", &format!("withdrawn: r2 is at {old}"), "withdrawn: r0 is linked to r3"];
    assert_eq!(claims(&mesh, "unlink r0 r3"), moved);

    let public = mesh.succeed("keygen next.key", "");
    fs::write(mesh.path("next.pub"), &public).unwrap();
    let key = &public.split(' ').nth(1).unwrap()[..16];
    assert_eq!(claims(&mesh, "rekey sender --key next.pub"), [format!("signed: sender has key {key}")]);
}

#[test]
fn an_offline_ca_whose_files_do_not_belong_together_signs_nothing() {
    let (mesh, other) = (Mesh::init(), Mesh::init());
    let backup = fs::read(mesh.path("roster.json")).unwrap();
    mesh.succeed("member remove r0", "");
    edit_roster(&mesh, "\"r1\": {", "\"r0\": {");
    mesh.fail("member renew", "", "r0 is listed twice");
    fs::write(mesh.path("roster.json"), backup).unwrap();
    mesh.fail("member renew", "", "roster.json is an old one");
    fs::copy(other.path("root.key"), mesh.path("root.key")).unwrap();
    mesh.fail("member renew", "", "root.key is not the key of");
}

#[test]
fn a_certificate_grants_just_what_was_meant_and_says_so() {
    let mesh = Mesh::empty("tcp");
    mesh.succeed("access init --dir pki", "");
    for (options, last, complaint) in [
        ("a --host", "010.0.0.1", "without leading zeros"),
        ("a --host", "10.0.0.1:7400", "with no port"),
        ("a --submit", "plant,ops", "repeat the option"),
        ("a --submit", "*-plant", "only be at the end"),
        ("a --submit", "", "is empty"),
        ("a --confirm", "scada\r", "stray white space"),
        ("--read", "../a", "no `/`"),
    ] {
        refuses(&mesh, &format!("access issue --dir pki {options}"), last, complaint);
    }
    let (_, words) = try_with(&mesh, "access issue end --dir pki --host", "[fd00::1], *.plant.example");
    assert!(words.contains("signed: end has fd00::1 *.plant.example, for 730 days"), "{words}");

    mesh.succeed("access init --dir other", "");
    fs::copy(mesh.path("other/ca.key"), mesh.path("pki/ca.key")).unwrap();
    mesh.fail("access issue a --dir pki --read", "", "pki/ca.key is not the key of pki/ca.crt");
    assert!(!mesh.path("pki/a.key").exists());
}

#[test]
fn an_endpoint_whose_key_was_retired_names_that_as_a_cause() {
    let mesh = Mesh::running();
    fs::write(mesh.path("next.pub"), mesh.succeed("keygen next.key", "")).unwrap();
    mesh.succeed("member rekey sender --key next.pub", "");
    mesh.succeed("member retire sender", "");
    ["r0", "r2"].into_iter().for_each(|relay| mesh.hang_up(relay, "reloaded serial"));
    wait_until("it says so", || mesh.get("sender", "/status").1.contains("this endpoint's key has been retired"));
}
