//! A file as people really save it gives the same result as a clean one, or a message that names the cause.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;

use crate::access::{client, guarded_mesh};
use crate::mesh::{Mesh, Process};

const CHECK: &str = "check --config sender/config.toml";
const TEXTS_OF_A_NODE: [&str; 6] =
    ["sender/config.toml", "sender/node.key", "sender/root.pub", "pki/sender.crt", "pki/sender.key", "pki/ca.crt"];

/// By Notepad, by PowerShell's `>`, and by pasting from a page.
fn as_saved(text: &str) -> [Vec<u8>; 6] {
    let windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [
        format!("\u{feff}{text}").into(),
        windows.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        windows.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        windows.into(),
        format!("\n  {}\n\n", text.replace('\n', " \t\n  ")).into(),
        text.trim_end().into(),
    ]
}

/// Leaves out the days to an expiry, which change as the test runs.
#[track_caller]
fn result_of(mesh: &Mesh, command: &str) -> String {
    mesh.succeed(command, "").lines().map(|line| line.split(" expires in").next().unwrap()).collect()
}

#[test]
fn text_is_read_alike_however_it_was_saved() {
    let mesh = guarded_mesh();
    let of_a_node = TEXTS_OF_A_NODE.map(|file| (file, CHECK));
    for (file, command) in of_a_node.into_iter().chain([("topology.json", "check --topology topology.json")]) {
        let (text, clean) = (fs::read_to_string(mesh.path(file)).unwrap(), result_of(&mesh, command));
        for (index, variant) in as_saved(&text).iter().enumerate() {
            fs::write(mesh.path(file), variant).unwrap();
            assert_eq!(result_of(&mesh, command), clean, "{file}, variant {index}");
        }
    }
}

#[test]
fn the_offline_ca_signs_the_same_key_however_it_and_the_roster_were_saved() {
    let mesh = Mesh::init();
    for index in 0..as_saved("").len() {
        let roster = fs::read_to_string(mesh.path("roster.json")).unwrap();
        fs::write(mesh.path("roster.json"), &as_saved(&roster)[index]).unwrap();
        fs::write(mesh.path("next.pub"), &as_saved(&mesh.succeed("keygen next.key", ""))[index]).unwrap();
        mesh.succeed("member rekey r0 --key next.pub", "");
        mesh.succeed("install --config r0/config.toml --key next.key", "");
    }
}

#[test]
fn each_authority_counts_in_a_bundle_of_marked_files() {
    let mut mesh = guarded_mesh();
    let first = client(&mesh, "first", "--submit *");
    mesh.succeed("access init --dir other", "");
    mesh.succeed("access issue second --dir other --submit *", "");
    let marked = |file| format!("\u{feff}{}", fs::read_to_string(mesh.path(file)).unwrap().trim_end());
    fs::write(mesh.path("pki/ca.crt"), marked("pki/ca.crt") + &marked("other/ca.crt")).unwrap();
    mesh.start_all();
    mesh.succeed(&format!("send {first}"), "open\n");
    mesh.succeed("send --ca pki/ca.crt --cert other/second.crt --key other/second.key", "close\n");
}

#[test]
fn a_file_that_cannot_be_understood_is_named_with_the_cause() {
    let mesh = guarded_mesh();
    let [config, _, _, _, key, ca] = TEXTS_OF_A_NODE.map(|file| fs::read_to_string(mesh.path(file)).unwrap());
    let charter = fs::read(mesh.path("sender/charter")).unwrap();
    for (file, content, complaint) in [
        ("sender/config.toml", [b"\n# Z\xfcrich\n", config.as_bytes()].concat(), "line 2 is not text in UTF-8"),
        ("sender/config.toml", config.encode_utf16().flat_map(u16::to_le_bytes).collect(), "not text in UTF-8"),
        ("sender/charter", [&charter[..], b"\n"].concat(), "copied as text"),
        ("pki/ca.crt", format!("{ca}{}", &ca[..200]).into(), "ca.crt has a PEM block that is damaged"),
        ("pki/ca.crt", format!("{}{ca}", &ca[1..]).into(), "ca.crt has a PEM block that is damaged"),
        ("pki/ca.crt", b"\x30\x82\x01\x0a".into(), "ca.crt holds no certificate in PEM form"),
        ("pki/sender.key", key.replace("PRIVATE", "ENCRYPTED PRIVATE").into(), "sender.key is encrypted"),
        ("pki/sender.key", key.repeat(2).into(), "sender.key holds 2 private keys"),
    ] {
        let good = fs::read(mesh.path(file)).unwrap();
        fs::write(mesh.path(file), content).unwrap();
        mesh.fail(CHECK, "", complaint);
        fs::write(mesh.path(file), good).unwrap();
    }
}

#[test]
fn an_empty_or_huge_file_and_a_folder_are_named() {
    let mesh = guarded_mesh();
    for file in TEXTS_OF_A_NODE.into_iter().chain(["sender/charter"]) {
        let (path, name) = (mesh.path(file), file.split('/').next_back().unwrap());
        fs::rename(&path, mesh.path("good")).unwrap();
        let other = File::create(&path).unwrap();
        mesh.fail(CHECK, "", &format!("{name}: it is empty"));
        other.set_len(1 << 30).unwrap();
        mesh.fail(CHECK, "", &format!("{name}: it is larger than"));
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        mesh.fail(CHECK, "", &format!("{name}: Is a directory"));
        fs::remove_dir(&path).and_then(|()| fs::rename(mesh.path("good"), &path)).unwrap();
    }
    mesh.fail("receipt verify --root-key root.pub /dev/zero", "", "it is larger than");
}

#[test]
fn a_secret_that_is_given_for_another_file_is_not_quoted() {
    let mesh = Mesh::init();
    let secret = fs::read_to_string(mesh.path("root.key")).unwrap();
    for command in ["check --config", "check --topology", "member rekey r0 --key", "receipt verify root.pub --root-key"]
    {
        let complaint = mesh.fail(&format!("{command} root.key"), "", "root.key");
        assert!(!complaint.contains(&secret[20..30]), "{complaint}");
    }
}

#[test]
fn a_file_may_be_a_pipe_and_its_name_need_not_be_text() {
    let mesh = Mesh::init();
    let check = mesh.command("check --topology /dev/stdin").stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
    let mut check = Process(check.unwrap());
    check.feed(&fs::read_to_string(mesh.path("topology.json")).unwrap());
    check.succeed();

    let dir = mesh.path("").join(OsStr::from_bytes(b"Z\xfcrich mesh"));
    let init = format!("init --topology topology.json --first-port {} --dir", mesh.first_port);
    let config = dir.join("sender/config.toml");
    for (command, path) in [(&*init, &dir), ("member renew --dir", &dir), ("check --config", &config)] {
        let output = mesh.command(command).arg(path).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_setting_that_cannot_be_meant_stops_the_check_and_the_start_alike() {
    let mesh = Mesh::init();
    let (path, api) = (mesh.path("sender/config.toml"), mesh.api("sender").to_string());
    let (good, listen) = (fs::read_to_string(&path).unwrap(), mesh.config("sender").listen.to_string());
    for (from, to, complaint) in [
        ("\"data\"", "'~/x'", "neither `~` nor a variable"),
        ("\"data\"", "'$STATE_DIRECTORY'", "neither `~` nor a variable"),
        ("\"data\"", "'data '", "stray white space"),
        ("\"data\"", "''", "a path is empty"),
        ("\"data\"", "'data'\nanchor = './data/'", "are the same folder"),
        (&*api, "127.0.0.1:0", "`api` has port 0"),
        (&*listen, "224.0.0.1:1", "`listen` is a multicast address"),
        (&*listen, &*api.replace("127.0.0.1", "0.0.0.0"), "`listen` and `api` both use port"),
        ("[neighbours]", "[neighbours]\nr0 = '0.0.0.0:1'", "is a wildcard"),
        ("segment_bytes = ", "segment_bytes = 64 #", "segment_bytes must be"),
        ("segment_bytes = ", "segment_bytes = 9999", "segment_bytes must be"),
        ("node = ", "guarantee_bytes = 48\nnode = ", "guarantee_bytes must be"),
        ("readers = []", "readers = ['scada ']", "stray white space"),
    ] {
        fs::write(&path, good.replace(from, to)).unwrap();
        let checked = mesh.fail(CHECK, "", complaint);
        assert_eq!(Process::start(&mesh, "sender --config sender/config.toml").fail(complaint), checked);
    }
}

#[test]
fn a_log_setting_is_followed_or_named() {
    let mesh = Mesh::init();
    let first_lines = |name: &str, value: &str| {
        let log = File::create(mesh.path("r0.log")).unwrap();
        let relay = mesh.command("relay --config r0/config.toml").env(name, value).stderr(log).spawn();
        let _relay = Process(relay.unwrap());
        crate::mesh::wait_until("it warns", || mesh.log("r0").contains("the charter expired"));
        mesh.log("r0")
    };
    mesh.succeed("member renew --days 0", "");
    for level in ["warning", "WARN\r"] {
        assert!(!first_lines("SCREE_LOG", level).contains("relaying"), "{level}");
    }
    assert!(first_lines("SCREE_LOG", "").contains("relaying"));
    assert!(first_lines("SCREE_LOG", "loud").contains("SCREE_LOG=\"loud\" is ignored"));
    assert!(first_lines("SCREE_LOG_FORMAT", "JSON").starts_with('{'));
    assert!(first_lines("SCREE_LOG_FORMAT", "yaml").contains("expected text or json"));
}
