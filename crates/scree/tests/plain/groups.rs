//! Ends that are groups of three.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering};

use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{ConfirmRequest, ReadRequest};
use scree_node::{KafkaConfig, TlsConfig, charter_file};
use tokio_stream::StreamExt;
use tonic::Code;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::access::client;
use crate::clients::{channel, request};
use crate::load::Load;
use crate::mesh::{Mesh, wait_until};

pub type End = [&'static str; 3];
pub const SENDERS: End = ["sender", "sender.1", "sender.2"];
pub const RECEIVERS: End = ["receiver", "receiver.1", "receiver.2"];
const RELAYS: [&str; 4] = ["r0", "r1", "r2", "r3"];

impl Mesh {
    /// It needs more ports than a lone pair's range has, and so takes a loopback address of its own.
    pub fn init_with_members(members: usize) -> Mesh {
        Mesh::init_planned(members, |_| ())
    }

    /// The same, once `amend` has had its way with the topology.
    pub fn init_planned(members: usize, amend: impl FnOnce(&Mesh)) -> Mesh {
        static MESHES: AtomicU8 = AtomicU8::new(1);
        let (mesh, [.., high, low]) = (Mesh::empty("auto"), std::process::id().to_be_bytes());
        let host = IpAddr::from([127, MESHES.fetch_add(1, Ordering::Relaxed), high, low]);
        let topology = fs::read_to_string(mesh.path("topology.json")).unwrap();
        fs::write(mesh.path("topology.json"), topology.replacen('{', &format!(r#"{{"members": {members},"#), 1))
            .unwrap();
        amend(&mesh);
        mesh.succeed(&format!("init --topology topology.json --dir . --hosts {host} --first-port 8400"), "");
        for member in SENDERS[..members].iter().chain(&RECEIVERS[..members]) {
            mesh.configure(member, |config| {
                let endpoint = config.endpoint.as_mut().unwrap();
                [&mut endpoint.api, &mut endpoint.admin].into_iter().for_each(|address| address.set_ip(host));
                endpoint.stream.segment_bytes = 1 << 20;
            });
        }
        mesh
    }

    pub fn running_groups() -> Mesh {
        let mut mesh = Mesh::init_with_members(3);
        mesh.start_groups();
        mesh
    }

    pub fn start_groups(&mut self) {
        RELAYS.into_iter().chain(RECEIVERS).chain(SENDERS).for_each(|node| self.start(node));
    }

    /// The option that names their admin addresses.
    pub fn at(&self, members: &[&str]) -> String {
        format!("--at {}", members.iter().map(|member| self.config(member).endpoint.unwrap().admin).join(","))
    }

    #[track_caller]
    fn leader_among(&self, members: &[&'static str]) -> &'static str {
        let mut leader = None;
        wait_until("one of them leads", || {
            leader = members.iter().find(|member| self.get(member, "/readyz").0 == 200);
            leader.is_some()
        });
        leader.unwrap()
    }

    /// Waits until a member may fail, and gives the leader first.
    #[track_caller]
    pub fn await_whole(&self, mut end: End) -> End {
        wait_until("all are current", || end.iter().all(|member| self.status(member)["group"]["may_fail"] == 1));
        let leader = self.leader_among(&end);
        end.sort_by_key(|member| *member != leader);
        end
    }

    pub fn signal(&mut self, node: &str, signal: Signal) {
        kill_process(Pid::from_child(self.process(node)), signal).unwrap();
    }

    /// Gives the file with the public half.
    pub fn make_key(&self, node: &str) -> String {
        fs::create_dir_all(self.path(node)).unwrap();
        fs::remove_file(self.path(node).join("node.key")).ok();
        fs::write(self.path(&format!("{node}.pub")), self.succeed(&format!("keygen {node}/node.key"), "")).unwrap();
        format!("{node}.pub")
    }
}

#[test]
fn a_leader_that_dies_or_hangs_is_replaced_without_the_root_key_and_returns_on_an_empty_disk() {
    let mut mesh = Mesh::running_groups();
    fs::remove_file(mesh.path("root.key")).unwrap();
    let load = Load::start(&mesh, "");
    for end in [SENDERS, RECEIVERS] {
        let [killed, others @ ..] = mesh.await_whole(end);
        mesh.kill(killed);
        load.flows();
        let (leader, status) = (mesh.leader_among(&others), format!("status {}", mesh.at(&end)));
        mesh.await_findings(leader, &["member_absent"]);
        let words = String::from_utf8(mesh.run(&status, "").stdout).unwrap();
        assert!(words.starts_with(&format!("WARNING: Member {killed} does not answer. The next failure")), "{words}");
        assert!(words.contains(&format!("0 more of 3 may fail, as {leader} sees it")), "{words}");
        assert!(mesh.get(leader, "/metrics").1.contains(&format!("scree_member_current{{member=\"{killed}\"}} 0\n")));

        fs::remove_dir_all(mesh.path(killed).join("data")).unwrap();
        mesh.start(killed);
        let [paused, ..] = mesh.await_whole(end);
        mesh.signal(paused, Signal::STOP);
        load.flows();
        mesh.signal(paused, Signal::CONT);
        wait_until("all is well", || mesh.run(&status, "").status.success());
    }
    load.finish();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_the_leader_serves_and_it_ends_its_calls_as_it_steps_down() {
    let mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    let ([sender, other_sender, _], [receiver, other_receiver, _]) =
        (mesh.await_whole(SENDERS), mesh.await_whole(RECEIVERS));
    let submit = async |member| {
        let requests = tokio_stream::once(request("plant", 1, 1, 10)).chain(tokio_stream::pending());
        SenderClient::new(channel(&mesh, member).await).submit(requests).await.map(tonic::Response::into_inner)
    };
    let reader = async |member| ReceiverClient::new(channel(&mesh, member).await);
    let all = ReadRequest { from_position: 1, ..Default::default() };
    assert_eq!(submit(other_sender).await.unwrap_err().code(), Code::Unavailable);
    let refusal = reader(other_receiver).await.read(all.clone()).await.unwrap_err();
    assert!(refusal.code() == Code::Unavailable && refusal.message().ends_with(&format!("; {receiver} does")));
    let refusal = reader(other_receiver).await.confirm(ConfirmRequest::default()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable);

    let (mut answers, mut messages) =
        (submit(sender).await.unwrap(), reader(receiver).await.read(all).await.unwrap().into_inner());
    assert!(answers.message().await.unwrap().is_some() && messages.message().await.unwrap().is_some());
    for (end, heir) in [(SENDERS, other_sender), (RECEIVERS, other_receiver)] {
        assert_eq!(
            mesh.succeed(&format!("group handover --to {heir} {}", mesh.at(&end)), ""),
            format!("{heir} leads\n")
        );
        assert_eq!(mesh.leader_among(&end), heir);
        for (member, service) in end.into_iter().cartesian_product(["", scree_api::LEADER_SERVICE]) {
            let mut health = HealthClient::new(channel(&mesh, member).await);
            let answer = health.check(HealthCheckRequest { service: service.into() }).await.unwrap().into_inner();
            assert_eq!(answer.status() == ServingStatus::Serving, member == heir, "{member} {service}");
        }
    }
    assert_eq!(answers.filter_map(Result::err).next().await.unwrap().code(), Code::Unavailable);
    assert_eq!(messages.filter_map(Result::err).next().await.unwrap().code(), Code::Unavailable);
}

#[test]
fn a_silent_member_keeps_no_reader_from_a_group_that_has_started_without_the_sender() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    mesh.await_ok(&RECEIVERS);
    SENDERS.into_iter().chain(RECEIVERS).for_each(|member| mesh.kill(member));
    RECEIVERS.into_iter().for_each(|member| mesh.start(member));
    let is = |member: &str, state: &str| {
        let seat = RECEIVERS.iter().position(|it| *it == member).unwrap();
        mesh.status(member)["group"]["members"][seat]["state"] == state
    };
    wait_until("all are current", || RECEIVERS.iter().all(|it| is(it, "leading") || is(it, "following")));
    let follower = RECEIVERS.into_iter().find(|it| is(it, "following")).unwrap();
    mesh.signal(follower, Signal::STOP);
    let output = mesh.run("read --allow-behind", "");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !said.contains("it does not answer"), "{said}");
}

#[test]
fn all_members_restart_in_turn_under_load_and_a_leader_hands_over_first() {
    let mut mesh = Mesh::running_groups();
    let load = Load::start(&mesh, "");
    for (end, seat) in [SENDERS, RECEIVERS].into_iter().cartesian_product(0..3) {
        let member = end[seat];
        mesh.await_whole(end);
        mesh.succeed(&format!("group handover --to {member} {}", mesh.at(&end)), "");
        mesh.await_whole(end);
        mesh.signal(member, Signal::TERM);
        assert!(mesh.process(member).wait().unwrap().success());
        assert!(mesh.log(member).contains("handed over"), "{}", mesh.log(member));
        mesh.start(member);
    }
    load.finish();
}

#[test]
fn an_order_that_makes_no_sense_or_comes_from_a_web_page_changes_nothing() {
    let mut mesh = Mesh::running_groups();
    let ([leader, follower, dead], at) = (mesh.await_whole(SENDERS), mesh.at(&SENDERS));
    mesh.kill(dead);
    mesh.await_findings(leader, &["member_absent"]);
    mesh.fail(&format!("group handover --to {dead} {at}"), "", "no such member is current");
    mesh.fail(&format!("group handover --to receiver.1 {at}"), "", "receiver.1 is no member of the sender");
    mesh.fail(&format!("group handover --to sender.3 {at}"), "", "sender.3 is no member of the sender");
    mesh.fail(&format!("group handover {}", mesh.at(&[follower])), "", &format!("{leader} leads, and none of these"));
    mesh.fail(&format!("group excuse {dead} {at}"), "", "the group does not wait for");
    let status = mesh.run(&format!("status {}", mesh.at(&[follower, dead])), "");
    assert!(status.status.code() == Some(3) && String::from_utf8_lossy(&status.stdout).contains("which leads"));
    let url = format!("http://{}/group/handover", mesh.config(leader).endpoint.unwrap().admin);
    let posted = ureq::post(url).config().proxy(None).build().header("origin", "http://example.org").send_empty();
    assert!(matches!(posted, Err(ureq::Error::StatusCode(403))));
    assert_eq!(mesh.leader_among(&[leader, follower]), leader);
}

#[test]
fn a_group_that_waits_says_for_whom_and_goes_on_once_that_one_is_excused() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "before\n");
    SENDERS.into_iter().for_each(|member| mesh.kill(member));
    let at = mesh.at(&SENDERS);
    mesh.start("sender.1");
    let status = mesh.run(&format!("status {at}"), "");
    let (code, words) = (status.status.code().unwrap(), String::from_utf8(status.stdout).unwrap());
    assert!(code == 2 && words.contains("waits for sender and sender.2,") && !words.contains("excuse"), "{words}");
    mesh.fail(&format!("group excuse sender {at}"), "", "none of these addresses answers as sender.2");
    mesh.fail(&format!("group excuse sender sender.2 {at}"), "", "no majority");

    mesh.start("sender.2");
    for member in &SENDERS[1..] {
        wait_until("it waits for one", || mesh.get(member, "/readyz").1.contains("waits for sender,"));
    }
    assert!(mesh.get("sender.1", "/healthz").1.contains("`scree group excuse`"));
    assert!(mesh.get("sender.1", "/metrics").1.contains("scree_member_awaited{member=\"sender\"} 1\n"));
    mesh.succeed(&format!("group excuse sender {at}"), "");
    mesh.succeed("send", "after\n");
    assert_eq!(mesh.succeed("read", ""), "before\nafter\n");
}

#[test]
fn a_member_is_replaced_under_load_and_its_successor_serves_the_whole_stream() {
    let mut mesh = Mesh::running_groups();
    mesh.succeed("send", "first\n");
    let load = Load::after(1, &mesh, "");
    let [lost, others @ ..] = mesh.await_whole(RECEIVERS);
    mesh.kill(lost);
    fs::remove_dir_all(mesh.path(lost).join("data")).unwrap();
    let [address, peer_address] = [8490, 8491].map(|port| SocketAddr::new(mesh.api(lost).ip(), port));
    let key = mesh.make_key(lost);
    mesh.succeed(&format!("member replace {lost} --key {key} --address {address} --peer-address {peer_address}"), "");
    mesh.configure(lost, |config| config.listen = address);
    mesh.start(lost);
    mesh.hang_up(others[0], "reloaded");
    wait_until("the other asks for its charter", || mesh.get(others[1], "/status").1.contains("not_configured"));
    RELAYS.into_iter().chain(SENDERS).chain([others[1]]).for_each(|node| mesh.hang_up(node, "reloaded"));
    mesh.await_whole(RECEIVERS);
    mesh.succeed(&format!("group handover --to {lost} {}", mesh.at(&RECEIVERS)), "");
    load.finish();
    assert!(mesh.succeed(&format!("read --at {}", mesh.api(lost)), "").starts_with("first\n000000001 "));
}

#[test]
fn a_change_that_replaces_the_leader_at_which_it_is_published_is_confirmed_through_another_member() {
    let mesh = groups_with_an_offline_ca();
    let [leader, ..] = mesh.await_whole(SENDERS);
    mesh.succeed(&format!("member --dir office replace {leader} --key {}", mesh.make_key("new")), "");
    let said = mesh.succeed(&format!("publish office/membership --force --wait 15 {}", mesh.at(&SENDERS)), "");
    assert!(said.contains("9 of 10 nodes") && said.ends_with(&format!("not confirmed: {leader}\n")), "{said}");
    mesh.fail(&format!("publish office/membership {}", mesh.at(&[leader])), "", "an endpoint that keeps its key");
}

fn groups_with_an_offline_ca() -> Mesh {
    let mut mesh = Mesh::init_with_members(3);
    fs::create_dir(mesh.path("office")).unwrap();
    for name in ["root.key", "roster.json", "history"].into_iter().chain(SENDERS).chain(RECEIVERS) {
        mesh.copy_folder(&mesh.path(name), &mesh.path("office"));
    }
    RELAYS.into_iter().chain(SENDERS).chain(RECEIVERS).for_each(|node| mesh.start(node));
    mesh
}

#[test]
fn a_published_replacement_reaches_followers_too_and_does_not_wait_for_the_successor() {
    let mut mesh = groups_with_an_offline_ca();
    let load = Load::start(&mesh, "");
    let [lost, emptied, _] = mesh.await_whole(RECEIVERS);
    mesh.kill(lost);
    fs::remove_dir_all(mesh.path(lost).join("data")).unwrap();
    mesh.succeed(&format!("member --dir office replace {lost} --key {}", mesh.make_key(lost)), "");
    let publish = format!("publish office/membership {}", mesh.at(&SENDERS));
    let output = mesh.run(&format!("{publish} --wait 0"), "");
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(complaint.contains("may still believe") && !complaint.split(' ').contains(&lost), "{complaint}");

    fs::copy(mesh.path(&format!("office/{lost}/charter")), mesh.path(lost).join("charter")).unwrap();
    mesh.start(lost);
    assert!(mesh.succeed(&format!("{publish} --wait 60"), "").contains("10 of 10 nodes"));
    mesh.await_whole(RECEIVERS);
    mesh.kill(emptied);
    fs::remove_dir_all(mesh.path(emptied).join("data")).unwrap();
    mesh.start(emptied);
    assert_eq!(mesh.status(emptied)["charter_serial"], 2);
    mesh.await_whole(RECEIVERS);
    mesh.succeed(&format!("group handover --to {lost} {}", mesh.at(&RECEIVERS)), "");
    load.finish();
}

/// The far end would refuse the group for good, once that had lost its disks and the later roster with them.
#[test]
fn an_offline_ca_from_a_backup_takes_no_group_back_to_an_earlier_roster() {
    let mesh = Mesh::init_with_members(3);
    fs::create_dir(mesh.path("backup")).unwrap();
    for name in ["root.key", "roster.json", "history"].into_iter().chain(SENDERS).chain(RECEIVERS) {
        mesh.copy_folder(&mesh.path(name), &mesh.path("backup"));
    }
    mesh.succeed(&format!("member replace sender.1 --key {}", mesh.make_key("sender.1")), "");
    mesh.succeed("member undo --restore-keys", "");
    mesh.succeed("member --dir backup restate --published membership", "");
    let serials = ["sender", "backup/sender"].map(|folder| {
        let path = mesh.path(folder).join("charter");
        charter_file::read_group(&path, &charter_file::read(&path, &mesh.path("root.pub")).unwrap()).unwrap().serial
    });
    assert_eq!(serials, [3, 4]);
}

#[test]
fn a_member_works_with_no_successor_that_only_its_data_folder_knows_of() {
    let mut mesh = Mesh::init_with_members(3);
    // Not even root can write there.
    std::os::unix::fs::symlink("nowhere", mesh.path("sender.1/published")).unwrap();
    mesh.start_groups();
    mesh.await_whole(SENDERS);
    mesh.kill("sender.2");
    let (key, installed) = (mesh.make_key("sender.2"), fs::read(mesh.path("sender.1/charter")).unwrap());
    mesh.succeed(&format!("member replace sender.2 --key {key}"), "");
    fs::rename(mesh.path("sender.1/charter"), mesh.path("issued")).unwrap();
    fs::write(mesh.path("sender.1/charter"), installed).unwrap();
    mesh.run(&format!("publish membership --wait 0 --force {}", mesh.at(&["sender.1"])), "");
    wait_until("it has heard", || mesh.log("sender.1").contains("took a published change"));
    mesh.hang_up("sender", "reloaded");
    mesh.start("sender.2");
    wait_until("it asks for its charter", || mesh.get("sender.1", "/status").1.contains("not_configured"));
    mesh.succeed("install --config sender.1/config.toml --charter issued", "");
    mesh.hang_up("sender.1", "reloaded serial");
    mesh.await_whole(SENDERS);
}

#[test]
fn lone_ends_grow_into_groups_under_load_and_then_do_without_their_first_machines() {
    let mut mesh = Mesh::init_with_members(1);
    mesh.start_all();
    let above = |address: SocketAddr, ports: u16| SocketAddr::new(address.ip(), address.port() + ports);
    for (end, seat) in [SENDERS, RECEIVERS].into_iter().cartesian_product(1..3) {
        let (mut config, folder) = (mesh.config(end[0]), mesh.path(end[seat]));
        let endpoint = config.endpoint.as_mut().unwrap();
        for address in [&mut config.listen, &mut endpoint.api, &mut endpoint.admin] {
            *address = above(*address, 10 * seat as u16);
        }
        [config.key, config.charter, endpoint.data] = ["node.key", "charter", "data"].map(Into::into);
        config.node = end[seat].parse().unwrap();
        mesh.make_key(end[seat]);
        fs::write(folder.join("config.toml"), toml::to_string(&config).unwrap()).unwrap();
    }
    let (load, mut running) = (Load::start(&mesh, ""), crate::mesh::NODES.to_vec());
    for end @ [first, second, third] in [SENDERS, RECEIVERS] {
        let listens = end.map(|member| mesh.config(member).listen);
        let (addresses, peers) = (listens[1..].iter().join(","), listens.iter().map(|&at| above(at, 50)).join(","));
        let grow = format!("member grow {first} --keys {second}.pub,{third}.pub --addresses {addresses}");
        mesh.fail(&format!("{grow} --peer-addresses {addresses}"), "", &format!("for each of {}", end.join(", ")));
        mesh.succeed(&format!("{grow} --peer-addresses {peers}"), "");
        running.iter().for_each(|node| mesh.hang_up(node, "reloaded"));
        assert!(
            mesh.succeed(&format!("check --config {second}/config.toml"), "").contains("members: 3, of which 1 may")
        );
        [second, third].into_iter().for_each(|member| mesh.start(member));
        load.flows();
        mesh.kill(first);
        mesh.start(first);
        running.extend([second, third]);
        load.flows();
    }
    for end in [SENDERS, RECEIVERS] {
        wait_until("all is well", || mesh.run(&format!("status {}", mesh.at(&end)), "").status.success());
    }
    [SENDERS[0], RECEIVERS[0]].into_iter().for_each(|first| mesh.kill(first));
    load.finish();
    assert!(mesh.succeed("read", "").starts_with("000000001 "));
}

/// It may be a machine that was restored from before the growth.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_lone_end_that_has_heard_of_its_group_and_is_behind_draws_no_clients() {
    let mut mesh = Mesh::init_with_members(1);
    mesh.start("sender");
    wait_until("it answers", || mesh.get("sender", "/livez").0 == 200);
    let mut health = HealthClient::new(channel(&mesh, "sender").await);
    let question = HealthCheckRequest { service: scree_api::LEADER_SERVICE.into() };
    assert_eq!(health.check(question.clone()).await.unwrap().into_inner().status(), ServingStatus::Unknown);

    announce_growth(&mesh);
    assert_eq!(health.check(question).await.unwrap().into_inner().status(), ServingStatus::NotServing);
}

fn announce_growth(mesh: &Mesh) {
    let keys = SENDERS[1..].iter().map(|member| mesh.make_key(member)).join(",");
    let host = mesh.api("sender").ip();
    let [addresses, peers] = [8490..8492, 8492..8495].map(|ports| ports.map(|it| SocketAddr::new(host, it)).join(","));
    mesh.succeed(&format!("member grow sender --keys {keys} --addresses {addresses} --peer-addresses {peers}"), "");
    mesh.hang_up("sender", "reloaded");
}

#[test]
fn a_lone_end_that_loses_its_disk_after_it_has_heard_of_its_group_catches_up_alone() {
    let mut mesh = Mesh::init_with_members(1);
    mesh.start_all();
    mesh.succeed("send", "first\n");
    announce_growth(&mesh);
    mesh.kill("sender");
    fs::remove_dir_all(mesh.path("sender/data")).unwrap();
    mesh.succeed("check --config sender/config.toml", "");
    mesh.start("sender");
    mesh.succeed("send", "second\n");
    assert_eq!(mesh.succeed("read", ""), "first\nsecond\n");
    wait_until("it asks for its restart", || mesh.get("sender", "/status").1.contains("restart_needed"));
}

#[test]
fn a_growth_that_the_brokers_lack_is_reported_and_bars_no_restart() {
    let mut mesh = Mesh::init_with_members(1);
    let listen = SocketAddr::new(mesh.api("sender").ip(), 8496);
    mesh.configure("sender", |it| it.endpoint.as_mut().unwrap().kafka = Some(KafkaConfig::new(listen, Vec::new())));
    mesh.start("sender");
    let is_reported = |mesh: &Mesh| mesh.get("sender", "/status").1.contains("brokers_missing");
    wait_until("it answers", || mesh.get("sender", "/livez").0 == 200);
    assert!(!is_reported(&mesh));
    announce_growth(&mesh);
    assert!(is_reported(&mesh));
    mesh.kill("sender");
    mesh.start("sender");
    wait_until("it says so again", || is_reported(&mesh));
}

#[test]
fn a_leader_that_reaches_its_peers_but_no_relay_makes_way() {
    let mut mesh = Mesh::init_with_members(3);
    for member in ["sender.1", "receiver.1"] {
        mesh.configure(member, |config| {
            let nowhere = SocketAddr::new(config.listen.ip(), 8499);
            config.neighbours = config.identity().unwrap().charter.neighbours.iter().map(|&it| (it, nowhere)).collect();
            config.listen.set_port(config.listen.port() + 50);
        });
    }
    mesh.start_groups();
    let load = Load::start(&mesh, "");
    for end @ [first, stranded, _] in [SENDERS, RECEIVERS] {
        mesh.await_whole(end);
        wait_until("it warns", || mesh.get(first, "/status").1.contains(&format!("No neighbour reaches {stranded},")));
        mesh.succeed(&format!("group handover --to {stranded} {}", mesh.at(&end)), "");
        load.flows();
    }
    load.finish();
}

#[test]
fn members_that_name_different_readers_say_so() {
    let mut mesh = Mesh::init_with_members(3);
    mesh.configure("receiver.1", |config| config.endpoint.as_mut().unwrap().stream.readers = vec!["scada".into()]);
    RECEIVERS.into_iter().for_each(|member| mesh.start(member));
    for (member, others) in [("receiver", "receiver.1."), ("receiver.1", "receiver and receiver.2.")] {
        let warning = format!("`readers` differs between this member and {others}");
        wait_until("it warns", || mesh.get(member, "/status").1.contains(&warning));
    }
}

pub fn guard_members(mesh: &Mesh) {
    mesh.succeed("access init --dir pki", "");
    mesh.succeed(&format!("access issue site --dir pki --host {}", mesh.api("sender").ip()), "");
    for member in SENDERS.into_iter().chain(RECEIVERS) {
        let [certificate, key, client_ca] = ["site.crt", "site.key", "ca.crt"].map(|file| mesh.path("pki").join(file));
        let tls = TlsConfig { certificate, key, client_ca, revoked: Vec::new() };
        mesh.configure(member, |config| config.endpoint.as_mut().unwrap().tls = Some(tls));
    }
}

#[test]
fn members_that_admit_other_clients_are_reported_until_they_agree() {
    let mut mesh = Mesh::init_with_members(3);
    guard_members(&mesh);
    mesh.start_groups();
    let monitor = client(&mesh, "monitor", "--watch");
    let (senders, admins) = (mesh.at(&SENDERS), mesh.at(&RECEIVERS));
    let status = |at: &str| mesh.run(&format!("status {at} {monitor}"), "");
    let reports = |at: &str, words| String::from_utf8_lossy(&status(at).stdout).contains(words);
    let change = |member, change: &dyn Fn(&mut TlsConfig)| {
        mesh.configure(member, |config| change(config.endpoint.as_mut().unwrap().tls.as_mut().unwrap()));
        mesh.hang_up(member, "reloaded");
    };
    wait_until("all is well", || [&senders, &admins].iter().all(|at| status(at).status.success()));

    change("receiver", &|tls| tls.revoked = vec!["0A".into(), "0b".into()]);
    change("receiver.1", &|tls| tls.revoked = vec!["b".into(), "a".into(), "a".into()]);
    wait_until("it warns", || reports(&admins, "`revoked` or `client_ca` differs"));
    wait_until("the other end warns", || !status(&senders).status.success());
    change("receiver.2", &|tls| tls.revoked = vec!["a".into(), "b".into()]);
    wait_until("only the ends differ", || {
        reports(&admins, "`revoked` differs between the two ends") && !reports(&admins, "`client_ca` differs")
    });
    SENDERS.into_iter().for_each(|member| change(member, &|tls| tls.revoked = vec!["a".into(), "b".into()]));
    wait_until("all is well", || status(&admins).status.success());

    mesh.succeed("access init --dir other", "");
    let both = ["pki/ca.crt", "other/ca.crt"].map(|file| std::fs::read_to_string(mesh.path(file)).unwrap());
    std::fs::write(mesh.path("both.crt"), both.concat()).unwrap();
    change("receiver.2", &|tls| tls.client_ca = mesh.path("both.crt"));
    wait_until("it warns", || reports(&admins, "`revoked` or `client_ca` differs"));
}

#[test]
fn every_member_asks_for_certificates_and_rights() {
    let mut mesh = Mesh::init_with_members(3);
    guard_members(&mesh);
    mesh.start_groups();
    let (plant, scada) = (client(&mesh, "plant", "--submit *"), client(&mesh, "scada", "--read"));
    let monitor = client(&mesh, "monitor", "--watch");
    let operator = client(&mesh, "operator", "--admin");
    for seat in 0..3 {
        for end in [SENDERS, RECEIVERS] {
            wait_until("all is well", || {
                mesh.run(&format!("status {} {operator}", mesh.at(&end)), "").status.success()
            });
            let handover = format!("group handover --to {} {}", end[seat], mesh.at(&end));
            mesh.fail(&format!("{handover} {plant}"), "", "lacks scree:watch");
            mesh.fail(&format!("{handover} {monitor}"), "", "lacks scree:admin");
            mesh.succeed(&format!("{handover} {operator}"), "");
        }
        mesh.fail(&format!("send {scada}"), "close\n", "lacks scree:submit");
        mesh.succeed(&format!("send {plant}"), "open\n");
        mesh.fail(&format!("read {plant}"), "", "lacks scree:read");
        assert_eq!(mesh.succeed(&format!("read {scada}"), ""), "open\n".repeat(seat + 1));
    }
    assert!(mesh.succeed(&format!("fleet {} {monitor}", mesh.at(&SENDERS)), "").contains("s ago"));
}

#[test]
fn exclusions_and_their_evidence_outlast_the_member_that_made_them() {
    let mut mesh = Mesh::init_with_members(3);
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-3/sender");
    for file in ["exclusions.0", "exclusions.1"] {
        fs::copy(stored.join(file), mesh.path("sender/data").join(file)).unwrap();
    }
    mesh.start("sender");
    assert_eq!(mesh.get("sender", "/exclusions").1, "[]", "no majority has them yet");
    mesh.start("sender.1");
    wait_until("they are listed", || mesh.get("sender", "/exclusions").1 != "[]");
    let list = mesh.get("sender", "/exclusions").1;
    let path = serde_json::from_str::<serde_json::Value>(&list).unwrap()[0]["evidence"].as_str().unwrap().to_owned();
    let evidence = mesh.get_bytes("sender", &path);
    assert_eq!(evidence.0, 200);

    mesh.kill("sender");
    fs::remove_dir_all(mesh.path("sender/data")).unwrap();
    for member in ["sender.2", "sender"] {
        mesh.start(member);
        wait_until("it lists them too", || mesh.get(member, "/exclusions").1 == list);
        assert!(mesh.get_bytes(member, &path) == evidence);
    }
}
