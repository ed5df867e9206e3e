//! `scree status` exits with 0 only on fresh word from every holder of a copy, and an order succeeds only if it holds.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use itertools::Itertools;
use rustix::process::Signal;

use crate::clients::{request, submit};
use crate::groups::{RECEIVERS, SENDERS};
use crate::load::Load;
use crate::mesh::{Mesh, NODES, lines, wait_until};
use crate::status::{await_segments, checkpoint_position, segments};

impl Mesh {
    /// The exit code and the words of `scree status`.
    fn verdict(&self, members: &[&str]) -> (i32, String) {
        let output = self.run(&format!("status {}", self.at(members)), "");
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    }

    /// Gives the first words of `scree status` that come with 0.
    #[track_caller]
    pub fn await_ok(&self, members: &[&str]) -> String {
        let mut last = String::new();
        wait_until("the status is good", || {
            let (code, words) = self.verdict(members);
            if words.lines().next() != last.lines().next() {
                eprintln!("{}", words.lines().next().unwrap_or_default());
            }
            last = words;
            code == 0
        });
        last
    }

    /// Whether that one of [`lines`] is in the node's data folder.
    fn holds(&self, node: &str, number: u32) -> bool {
        let files = fs::read_dir(self.path(node).join("data")).unwrap().filter_map(|it| fs::read(it.ok()?.path()).ok());
        files.into_iter().any(|bytes| String::from_utf8_lossy(&bytes).contains(&lines(number..=number)[..100]))
    }
}

#[test]
fn the_last_words_of_a_far_end_are_no_evidence() {
    let mut mesh = Mesh::running();
    for (asked, frozen) in [("sender", "receiver"), ("receiver", "sender")] {
        mesh.await_ok(&[asked]);
        mesh.signal(frozen, Signal::STOP);
        assert_ne!(mesh.verdict(&[asked]).0, 0);
        mesh.signal(frozen, Signal::CONT);
    }
}

#[test]
fn nor_are_those_of_any_member_at_any_address() {
    let mut mesh = Mesh::running_groups();
    let all = [SENDERS, RECEIVERS].concat();
    for (&frozen, distance) in all.iter().flat_map(|frozen| [(frozen, 1), (frozen, 2), (frozen, 3)]) {
        let asked = all[(all.iter().position(|&it| it == frozen).unwrap() + distance) % all.len()];
        mesh.await_ok(&[asked]);
        mesh.signal(frozen, Signal::STOP);
        assert_ne!(mesh.verdict(&[asked]).0, 0, "{asked} has not missed {frozen}");
        mesh.signal(frozen, Signal::CONT);
    }
}

#[test]
fn an_emptied_member_has_the_stream_at_the_first_good_status() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", &lines(1..=20_000));
    for asked in [SENDERS, RECEIVERS, SENDERS] {
        let [_, follower, _] = mesh.await_whole(SENDERS);
        crate::storage::replace_disk(&mut mesh, follower);
        mesh.await_ok(&asked);
        mesh.signal(follower, Signal::STOP);
        assert!([1, 10_000, 20_000].iter().all(|&number| mesh.holds(follower, number)));
        mesh.signal(follower, Signal::CONT);
    }
}

#[test]
fn a_member_that_hears_no_majority_says_to_ask_the_others_first() {
    let mut mesh = Mesh::init_with_members(3);
    mesh.start("sender.1");
    assert!(mesh.verdict(&["sender.1"]).1.contains("ask the others first"));
}

#[test]
fn a_file_that_came_back_short_is_mended_before_the_first_good_status() {
    harm_a_file_and_lose_the_other_copy(|file| file.set_len(1 << 18));
}

#[test]
fn so_is_one_that_came_back_rotted() {
    harm_a_file_and_lose_the_other_copy(|file| std::os::unix::fs::FileExt::write_all_at(file, b"rot", 1 << 18));
}

fn harm_a_file_and_lose_the_other_copy(harm: fn(&fs::File) -> std::io::Result<()>) {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.parity) = (1 << 20, false));
    mesh.start_all();
    (0..20).for_each(|round| drop(mesh.succeed("send", &lines(1000 * round + 1..=1000 * round + 1000))));
    wait_until("a checkpoint", || checkpoint_position(&mesh, "receiver") == Some(20_000));
    await_segments(&mesh, "receiver", 2);
    mesh.kill("receiver");
    let newest = fs::File::options().write(true).open(segments(&mesh, "receiver").iter().nth_back(1).unwrap());
    harm(&newest.unwrap()).unwrap();
    mesh.start("receiver");
    mesh.await_ok(&["sender"]);
    crate::storage::replace_disk(&mut mesh, "sender");
    assert!(mesh.succeed("read", "") == lines(1..=20_000));
}

#[test]
fn files_that_go_under_a_running_end_are_back_at_the_next_good_status() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.segment_bytes = 1 << 16);
    mesh.start_all();
    (0..5).for_each(|round| drop(mesh.succeed("send", &lines(1000 * round + 1..=1000 * round + 1000))));
    for (asked, emptied) in [("sender", "receiver"), ("receiver", "sender")] {
        mesh.await_ok(&[asked]);
        await_segments(&mesh, emptied, 1);
        segments(&mesh, emptied).iter().for_each(|file| fs::remove_file(file).unwrap());
        mesh.await_ok(&[asked]);
        mesh.signal(emptied, Signal::STOP);
        assert!(mesh.holds(emptied, 1), "the {emptied} has no copy");
        mesh.signal(emptied, Signal::CONT);
    }
}

#[test]
fn a_listed_address_that_does_not_answer_is_a_warning() {
    let mesh = Mesh::running();
    mesh.await_ok(&["sender"]);
    let unused = format!("127.0.0.1:{}", mesh.first_port + 10);
    wait_until("it is named", || {
        let output = mesh.run(&format!("status {},{unused}", mesh.at(&["sender"])), "");
        assert!(!output.status.success());
        String::from_utf8(output.stdout).unwrap().contains(&unused)
    });
}

#[test]
fn a_member_that_answers_but_falls_behind_is_no_spare() {
    let (mut mesh, slow) = (Mesh::init_with_members(3), "receiver.2");
    let [inner, outer] = [8495, 8496].map(|port| SocketAddr::new(mesh.api(slow).ip(), port));
    mesh.configure(slow, |config| config.endpoint.as_mut().unwrap().group_listen = Some(inner));
    let is_narrow = line(outer, inner);
    mesh.succeed(&format!("member replace {slow} --key {} --peer-address {outer}", mesh.make_key(slow)), "");
    mesh.start_groups();
    mesh.await_ok(&RECEIVERS);
    mesh.succeed(&format!("group handover --to receiver {}", mesh.at(&RECEIVERS)), "");
    let load = Load::start(&mesh, "");
    is_narrow.store(true, Ordering::Relaxed);
    wait_until("it is behind", || {
        let (code, words) = mesh.verdict(&RECEIVERS);
        code == 1 && words.contains(&format!("Member {slow} is ")) && words.contains("0 more of 3 may fail")
    });
    assert_ne!(mesh.verdict(&SENDERS).0, 0);
    is_narrow.store(false, Ordering::Relaxed);
    assert!(mesh.await_ok(&RECEIVERS).contains("1 more of 3 may fail"));
    load.finish();
}

/// While the switch is on, each connection from `outer` to `inner` carries at most 400 kB a second.
fn line(outer: SocketAddr, inner: SocketAddr) -> Arc<AtomicBool> {
    let (listener, is_narrow) = (TcpListener::bind(outer).unwrap(), Arc::<AtomicBool>::default());
    let switch = is_narrow.clone();
    let pass_on = move |mut from: TcpStream, mut to: TcpStream| {
        let (is_narrow, mut buffer) = (is_narrow.clone(), [0; 4096]);
        thread::spawn(move || {
            while let Ok(length @ 1..) = from.read(&mut buffer)
                && to.write_all(&buffer[..length]).is_ok()
            {
                if is_narrow.load(Ordering::Relaxed) {
                    thread::sleep(Duration::from_nanos(2500) * length as u32);
                }
            }
            to.shutdown(Shutdown::Both).ok();
        });
    };
    thread::spawn(move || {
        for (caller, called) in listener.incoming().filter_map(|it| Some((it.ok()?, TcpStream::connect(inner).ok()?))) {
            pass_on(caller.try_clone().unwrap(), called.try_clone().unwrap());
            pass_on(called, caller);
        }
    });
    switch
}

#[tokio::test]
async fn a_plain_producer_that_is_refused_is_a_warning_until_an_order_has_ended_that() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    SENDERS.into_iter().for_each(|member| mesh.kill(member));
    for member in SENDERS {
        mesh.succeed(&format!("member replace {member} --key {}", mesh.make_key(member)), "");
    }
    ["r0", "r1", "r2", "r3"].into_iter().chain(RECEIVERS).for_each(|node| mesh.hang_up(node, "reloaded"));
    SENDERS.into_iter().for_each(|member| mesh.start(member));
    assert!(mesh.await_ok(&SENDERS).contains("need a bookmark"));
    let hand_over = format!("group handover --to sender {}", mesh.at(&SENDERS));
    mesh.succeed(&hand_over, "");
    mesh.await_ok(&SENDERS);
    submit(&mesh, vec![request("plain", 1, 1, 1)]).await.unwrap_err();
    assert!(mesh.await_findings("sender", &["plain_client_refused"]).1.contains("--allow-plain-clients"));

    mesh.succeed(&format!("reinstate --allow-plain-clients {}", mesh.at(&SENDERS)), "");
    // The order is committed by now.
    SENDERS.into_iter().for_each(|member| mesh.kill(member));
    SENDERS.into_iter().for_each(|member| mesh.start(member));
    assert!(!mesh.await_ok(&SENDERS).contains("need a bookmark"));
}

#[test]
fn an_order_is_not_hidden_by_the_empty_folder_that_the_unit_makes() {
    for state in ["var/lib/scree", "elsewhere"] {
        let mut mesh = Mesh::running();
        mesh.succeed("send", "first\n");
        mesh.kill("sender");
        let data = mesh.path(state).join("sender");
        fs::remove_dir_all(mesh.path("sender/config.anchor")).and_then(|()| fs::create_dir_all(&data)).unwrap();
        mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().data = data.clone());
        mesh.succeed("reinstate --overrule --allow-plain-clients --config sender/config.toml", "");
        assert_eq!(mesh.path("sender/config.anchor").exists(), state == "elsewhere");
        fs::create_dir_all(data.with_extension("anchor")).unwrap();
        mesh.start("sender");
        assert!(!mesh.await_ok(&["sender"]).contains("need a bookmark"));
    }
}

#[test]
fn messages_that_have_just_been_given_up_are_a_warning() {
    let (mut mesh, ends) = (Mesh::running(), ["sender", "receiver"]);
    for (from, to) in [("data", "backup"), ("backup", "data")] {
        mesh.succeed("send", "one more\n");
        ends.into_iter().for_each(|end| mesh.kill(end));
        for end in ends {
            fs::remove_dir_all(mesh.path(end).join(to)).ok();
            mesh.copy_folder(&mesh.path(end).join(from), &mesh.path(end).join(to));
            mesh.start(end);
        }
    }
    mesh.await_findings("sender", &["stopped"]);
    mesh.await_findings("receiver", &["stopped"]);
    mesh.kill("sender");
    mesh.succeed("reinstate --overrule --config sender/config.toml", "");
    mesh.start("sender");
    assert!(mesh.await_findings("sender", &["given_up"]).1.contains("Positions 2 to 2"));
}

#[test]
fn an_endpoint_of_another_version_is_named_as_that() {
    let (mesh, admin) = (Mesh::empty("tcp"), TcpListener::bind("127.0.0.1:0").unwrap());
    let status = format!("status --at {}", admin.local_addr().unwrap());
    thread::spawn(move || {
        let (mut caller, _) = admin.accept().unwrap();
        assert!(caller.read(&mut [0; 4096]).unwrap() > 0);
        caller.write_all(b"HTTP/1.0 200 OK\r\n\r\n{\"node\": \"sender\", \"health\": \"ok\", \"findings\": []}")
    });
    let output = mesh.run(&status, "");
    assert!(output.status.code() == Some(1) && String::from_utf8_lossy(&output.stdout).contains("another version"));
}

#[test]
fn a_sender_that_no_relay_can_call_is_not_called_well() {
    let mut mesh = Mesh::init();
    mesh.configure("sender", |config| config.listen.set_port(mesh.first_port + 10));
    mesh.start_all();
    mesh.succeed("send", &lines(1..=10));
    assert_eq!(mesh.await_findings("sender", &["not_reachable"]).0, 1);
    assert_eq!(mesh.await_findings("receiver", &["far_end_unwell"]).0, 1);
    mesh.succeed(&format!("member move sender {}", mesh.config("sender").listen), "");
    mesh.succeed(&format!("publish membership {}", mesh.at(&["sender"])), "");
    mesh.await_ok(&["sender"]);
}

#[test]
fn nor_is_one_without_a_udp_port_among_relays_that_dial_only_quic() {
    let mut mesh = Mesh::init();
    for node in NODES {
        mesh.links = if node == "sender" { "tcp" } else { "quic" };
        mesh.start(node);
    }
    mesh.succeed("send", &lines(1..=10));
    assert_eq!(mesh.await_findings("sender", &["not_reachable"]).0, 1);
    assert_eq!(mesh.await_findings("receiver", &["far_end_unwell"]).0, 1);
}

/// A firewall that passes UDP only from the `listen` ports passes the links, and so must pass this.
#[test]
fn a_relay_that_dials_only_quic_tries_an_endpoints_udp_port_from_the_port_of_its_links() {
    let mut mesh = Mesh::init();
    let address = mesh.config("sender").listen;
    let (_calls, datagrams) = (TcpListener::bind(address).unwrap(), std::net::UdpSocket::bind(address).unwrap());
    datagrams.set_read_timeout(Some(crate::mesh::PATIENCE)).unwrap();
    mesh.links = "quic";
    mesh.start("r0");
    let mut bytes = [0; 64];
    let mut sources = std::iter::repeat_with(|| datagrams.recv_from(&mut bytes).unwrap());
    let (_, source) = sources.find(|&(length, _)| length == scree_mesh::fleet::MAGIC.len()).unwrap();
    assert_eq!(source, mesh.config("r0").listen);
}

#[test]
fn nor_is_a_receiver_that_can_call_no_relay() {
    let mut mesh = Mesh::init();
    let nowhere = SocketAddr::from(([127, 0, 0, 1], mesh.first_port + 10));
    let relays = mesh.config("receiver").identity().unwrap().addresses;
    mesh.configure("receiver", |config| config.neighbours = relays.keys().map(|&relay| (relay, nowhere)).collect());
    mesh.start_all();
    mesh.succeed("send", &lines(1..=10));
    assert_eq!(mesh.await_findings("receiver", &["cannot_call"]).0, 1);
    assert_eq!(mesh.await_findings("sender", &["far_end_unwell"]).0, 1);
    mesh.configure("receiver", |config| config.neighbours.clear());
    mesh.hang_up("receiver", "reloaded");
    mesh.await_ok(&["sender"]);
}

#[test]
fn a_scan_has_rot_in_the_open_file_mended_before_the_other_disk_is_replaced() {
    let mut mesh = Mesh::running();
    ["first\n", "open breaker\n", "last\n"].iter().for_each(|line| drop(mesh.succeed("send", line)));
    mesh.await_ok(&["receiver"]);
    let rot = |path: PathBuf| {
        let offset = fs::read(&path).ok()?.windows(7).position(|it| it == b"breaker")?;
        fs::File::options().write(true).open(path).and_then(|it| it.write_all_at(b"x", offset as u64)).ok()
    };
    assert!(fs::read_dir(mesh.path("receiver/data")).unwrap().filter_map(|it| rot(it.unwrap().path())).count() > 0);
    let scan = format!("scan {}", mesh.at(&["receiver"]));
    wait_until("it finds no damage", || mesh.run(&scan, "").status.success());
    crate::storage::replace_disk(&mut mesh, "sender");
    assert_eq!(mesh.succeed("read", ""), "first\nopen breaker\nlast\n");
}

#[test]
fn what_only_a_single_receiver_keeps_is_named_and_stops_the_replacement_of_its_disk() {
    let mut mesh = Mesh::init();
    mesh.configure("sender", |config| {
        let stream = &mut config.endpoint.as_mut().unwrap().stream;
        (stream.segment_bytes, stream.keep_bytes) = (1 << 14, Some(0));
    });
    mesh.start_all();
    wait_until("the sender has pruned", || {
        mesh.succeed("send", &crate::mesh::lines(1..=30));
        mesh.status("receiver")["single_copy"][0]["first"] == 1
    });
    for end in ["sender", "receiver"] {
        mesh.await_ok(&[end]);
        assert_eq!(mesh.status(end)["answers"]["redundancy"]["is_good"], false);
        let status = mesh.run(&format!("status {}", mesh.at(&[end])), "").stdout;
        assert!(String::from_utf8(status).unwrap().contains("one copy positions 1 to "));
    }
    mesh.fail(&format!("scan {}", mesh.at(&["sender"])), "", "the other end's disk has the only copy");
    mesh.succeed(&format!("scan {}", mesh.at(&["receiver"])), "");

    // Only the sender hears of a growth.
    let keys = crate::groups::RECEIVERS[1..].iter().map(|member| mesh.make_key(member)).join(",");
    let host = mesh.api("receiver").ip();
    let [addresses, peers] = [8490..8492, 8492..8495].map(|ports| ports.map(|it| format!("{host}:{it}")).join(","));
    mesh.succeed(&format!("member grow receiver --keys {keys} --addresses {addresses} --peer-addresses {peers}"), "");
    mesh.hang_up("sender", "reloaded");
    mesh.fail(&format!("scan {}", mesh.at(&["sender"])), "", "the other end's disk has the only copy");
}

#[test]
fn a_scan_of_a_group_passes_only_if_it_has_read_every_member() {
    let mesh = Mesh::running_groups();
    let members = mesh.await_whole(crate::groups::RECEIVERS);
    mesh.fail(&format!("scan {}", mesh.at(&members[..1])), "", "whose log is unread");
    mesh.succeed(&format!("scan {}", mesh.at(&members)), "");
}
