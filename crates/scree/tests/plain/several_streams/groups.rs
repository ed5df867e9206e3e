//! Sites that are groups of three.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use itertools::Itertools;
use rustix::process::Signal;
use tonic::Code;

use super::isolation::give_own_volumes;
use super::opening::exchange;
use super::{STREAMS, accept, declare, leave_out, message, read, submit};
use crate::access::client;
use crate::groups::{End, RECEIVERS, SENDERS, guard_members};
use crate::mesh::{Mesh, Process, advised_order, lines, wait_until};

fn members(site: &str) -> End {
    if site == "sender" { SENDERS } else { RECEIVERS }
}

/// Each stream has saved one message, and all is well.
fn running() -> Mesh {
    let mut mesh = Mesh::init_planned(3, declare);
    mesh.start_groups();
    save_in_all(&mesh, 1);
    await_well(&mesh);
    mesh
}

/// By the library, which looks for the site's leader.
fn save(mesh: &Mesh, name: &str, from: &str, seq: u64) {
    mesh.succeed(&format!("send --stream {name} --to {}", mesh.apis(from)), &format!("{name} {seq}\n"));
}

fn save_in_all(mesh: &Mesh, seq: u64) {
    STREAMS.into_iter().for_each(|(name, from, _)| save(mesh, name, from, seq));
}

#[track_caller]
fn assert_holds(mesh: &Mesh, name: &str, to: &str, last: u64) {
    let all = mesh.succeed(&format!("read --stream {name} --at {}", mesh.apis(to)), "");
    assert_eq!(all, (1..=last).map(|seq| format!("{name} {seq}\n")).join(""));
}

#[track_caller]
fn assert_all_hold(mesh: &Mesh, last: u64) {
    STREAMS.into_iter().for_each(|(name, _, to)| assert_holds(mesh, name, to, last));
}

/// Gives the exit code and the words.
fn status(mesh: &Mesh, members: &[&str]) -> (Option<i32>, String) {
    let output = mesh.run(&format!("status {}", mesh.at(members)), "");
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[track_caller]
fn await_well(mesh: &Mesh) {
    wait_until("both sites are well", || [SENDERS, RECEIVERS].iter().all(|end| status(mesh, end).0 == Some(0)));
}

/// Whatever it has stored.
fn wipe(mesh: &Mesh, member: &str, folder: &str) {
    for part in ["data", "config.anchor"] {
        fs::remove_dir_all(mesh.path(member).join(part).join(folder)).unwrap();
    }
}

#[test]
fn all_streams_follow_the_sites_leader_when_it_dies_or_hands_over_and_every_disk_may_go_in_turn() {
    let (mut mesh, mut seq) = (running(), 1);
    for end in [SENDERS, RECEIVERS] {
        for member in end {
            mesh.succeed(&format!("group handover --to {member} {}", mesh.at(&end)), "");
            await_well(&mesh);
            let streams = &mesh.status(member)["streams"];
            assert!(["history", "results"].iter().all(|name| streams[name]["leader"] == member), "{streams}");
            mesh.kill(member);
            wipe(&mesh, member, "");
            seq += 1;
            save_in_all(&mesh, seq);
            mesh.start(member);
            await_well(&mesh);
        }
    }
    assert_all_hold(&mesh, seq);
}

#[test]
fn members_that_have_led_forget_the_window_that_was_full() {
    let mut mesh = Mesh::init_planned(3, declare);
    for member in SENDERS {
        mesh.configure(member, |it| {
            it.endpoint.as_mut().unwrap().streams.get_mut("history").unwrap().stream.window_messages = 1
        });
    }
    mesh.start_groups();
    let lead = |mesh: &Mesh, member: &str| {
        let handover = format!("group handover --to {member} {}", mesh.at(&SENDERS));
        wait_until("it leads", || {
            mesh.run(&handover, "").status.success() && mesh.status(member)["streams"]["history"]["leader"] == member
        });
    };
    lead(&mesh, "sender");
    await_well(&mesh);
    RECEIVERS.into_iter().for_each(|member| mesh.kill(member));
    wait_until("it is accepted", || accept(&mesh, "history", 1));
    SENDERS.into_iter().chain(SENDERS).for_each(|member| lead(&mesh, member));
    RECEIVERS.into_iter().for_each(|member| mesh.start(member));
    await_well(&mesh);
}

#[test]
fn a_follower_serves_no_stream_and_the_whole_site_starts_again_from_cold() {
    let mut mesh = running();
    let [_, follower, _] = mesh.await_whole(SENDERS);
    assert_eq!(submit(&mesh, follower, vec![message("history", 2)]).unwrap_err().code(), Code::Unavailable);
    assert_eq!(read(&mesh, follower, "results").unwrap_err().code(), Code::Unavailable);
    for (seq, end) in [(2, &SENDERS[..]), (3, &[SENDERS, RECEIVERS].concat())] {
        end.iter().for_each(|member| mesh.kill(member));
        end.iter().for_each(|member| mesh.start(member));
        save_in_all(&mesh, seq);
    }
    assert_all_hold(&mesh, 3);
}

#[test]
fn a_leader_that_cannot_open_a_stream_makes_way_and_neither_site_allows_the_loss_of_a_disk() {
    let mut mesh = running();
    let [_, lacking, _] = mesh.await_whole(SENDERS);
    mesh.kill(lacking);
    let folder = mesh.path(lacking).join("data/stream-history");
    fs::remove_dir_all(&folder).and_then(|()| fs::write(&folder, "no folder")).unwrap();
    mesh.start(lacking);
    let handover = format!("group handover --to {lacking} {}", mesh.at(&SENDERS));
    wait_until("it leads", || mesh.run(&handover, "").status.success());
    save_in_all(&mesh, 2);
    assert_all_hold(&mesh, 2);
    for member in SENDERS.into_iter().chain(RECEIVERS) {
        assert_ne!(status(&mesh, &[member]).0, Some(0), "{member}");
    }
    assert!(SENDERS.iter().all(|member| mesh.status(member)["group"]["may_fail"] == 0));
    mesh.fail(&format!("drain {}", mesh.at(&SENDERS)), "", "the stream history is not open");
    fs::remove_file(&folder).unwrap();
    wait_until("the drain is undone", || mesh.run(&format!("drain --undo {}", mesh.at(&SENDERS)), "").status.success());
    await_well(&mesh);
}

#[test]
fn a_leader_drops_nothing_unconfirmed_that_the_other_members_would_keep() {
    let mut mesh = Mesh::init_planned(3, declare);
    let configure = |mesh: &Mesh, member, drop_unconfirmed| {
        mesh.configure(member, |it| {
            let own = &mut it.endpoint.as_mut().unwrap().streams.get_mut("history").unwrap().stream;
            (own.readers, own.keep_bytes, own.segment_bytes) = (vec!["gateway".into()], Some(0), 1 << 10);
            own.drop_unconfirmed = drop_unconfirmed;
        });
    };
    RECEIVERS.into_iter().for_each(|member| configure(&mesh, member, member == "receiver"));
    mesh.start_groups();
    let handover = format!("group handover --to receiver {}", mesh.at(&RECEIVERS));
    wait_until("it leads", || mesh.run(&handover, "").status.success());
    let send = format!("send --stream history --to {}", mesh.apis("sender"));
    (0..5).for_each(|_| drop(mesh.succeed(&send, &lines(1..=5))));
    wait_until("it is warned of", || status(&mesh, &RECEIVERS).1.contains("`drop_unconfirmed`"));
    let read = format!("read --stream history --at {}", mesh.apis("receiver"));
    assert_eq!(mesh.succeed(&read, "").lines().count(), 25);

    for member in &RECEIVERS[1..] {
        mesh.kill(member);
        configure(&mesh, member, true);
        mesh.start(member);
    }
    wait_until("it is pruned", || String::from_utf8_lossy(&mesh.run(&read, "").stderr).contains("no longer kept"));
}

/// Each member has one further stream, but no other member could serve the leader's.
#[test]
fn a_stream_without_a_majority_does_not_keep_the_lead_with_a_member_that_lacks_another() {
    let mut mesh = running();
    let [leader, next, last] = mesh.await_whole(SENDERS);
    let spoil = |mesh: &Mesh, member: &str, name: &str| {
        let folder = format!("{member}/data/stream-{name}");
        let file = format!("{member}/away");
        fs::write(mesh.path(&file), "no folder").unwrap();
        exchange(mesh, &folder, &file);
    };
    for member in [next, last] {
        mesh.kill(member);
        spoil(&mesh, member, "results");
        mesh.start(member);
        for whole in ["main", "history"] {
            let status = format!("status --stream {whole} {}", mesh.at(&SENDERS));
            wait_until("it is whole", || mesh.run(&status, "").status.success());
        }
    }
    let handover = format!("group handover --to {leader} {}", mesh.at(&SENDERS));
    wait_until("it leads", || mesh.run(&handover, "").status.success());
    spoil(&mesh, leader, "history");
    wait_until("it makes way", || [next, last].iter().any(|&it| mesh.status(leader)["group"]["leader"] == it));
    save(&mesh, "history", "sender", 2);
}

#[test]
fn a_member_that_cannot_open_main_still_counts_in_the_other_streams() {
    let mut mesh = running();
    let [_, without_main, _] = mesh.await_whole(SENDERS);
    mesh.kill(without_main);
    give_own_volumes(&mesh, without_main);
    let folder = mesh.path(without_main).join("data");
    fs::remove_dir_all(&folder).and_then(|()| fs::write(&folder, "no folder")).unwrap();
    mesh.start(without_main);
    wait_until("it has caught up", || {
        mesh.run(&format!("status --stream history {}", mesh.at(&SENDERS)), "").status.success()
    });
    assert!(status(&mesh, &[without_main]).1.contains("the stream main is not open"));
    assert!(status(&mesh, &SENDERS).1.contains(&format!("Member {without_main} does not answer")));
    save_in_all(&mesh, 2);
    assert_all_hold(&mesh, 2);
}

#[test]
fn a_member_whose_config_lacks_a_stream_sends_its_clients_on_and_only_the_leader_calls_a_name_unknown() {
    let mut mesh = running();
    let [_, lacking, _] = mesh.await_whole(SENDERS);
    leave_out(&mut mesh, lacking, "history");
    mesh.kill(lacking);
    wipe(&mesh, lacking, "stream-history");
    mesh.start(lacking);
    let handover = format!("group handover --to {lacking} {}", mesh.at(&SENDERS));
    wait_until("it leads", || {
        assert_eq!(submit(&mesh, lacking, vec![message("history", 2)]).unwrap_err().code(), Code::Unavailable);
        mesh.run(&handover, "").status.success()
    });
    assert_eq!(submit(&mesh, lacking, vec![message("history", 2)]).unwrap_err().code(), Code::Unavailable);
    save_in_all(&mesh, 2);
    mesh.fail(&format!("send --stream nothing --to {}", mesh.apis("sender")), "a\n", "this site has no stream nothing");
}

/// Both leaders are then alike, and each stream that they know of is well.
#[test]
fn a_stream_that_only_one_follower_knows_of_is_not_overlooked() {
    let mut mesh = running();
    let [.., keeper] = mesh.await_whole(SENDERS);
    for member in SENDERS.into_iter().chain(RECEIVERS).filter(|&member| member != keeper) {
        leave_out(&mut mesh, member, "history");
        mesh.kill(member);
        wipe(&mesh, member, "stream-history");
        mesh.start(member);
    }
    let others = SENDERS.into_iter().filter(|&member| member != keeper).collect_vec();
    let handover = format!("group handover --to {} {}", others[0], mesh.at(&SENDERS));
    let says = |members: &[&str], words: &str| status(&mesh, members).1.contains(words);
    wait_until("the leader tells of it", || {
        mesh.run(&handover, "").status.success() && says(&others, &format!("knows of other streams than {keeper}"))
    });
    wait_until("the far site tells of it", || says(&RECEIVERS, "its members differ in their streams"));
}

/// Only its leader hears the far site.
#[test]
fn a_follower_tells_of_a_stream_that_only_the_far_site_knows_of() {
    let mut mesh = running();
    for member in SENDERS {
        leave_out(&mut mesh, member, "history");
        mesh.kill(member);
        wipe(&mesh, member, "stream-history");
        mesh.start(member);
    }
    let [_, follower, _] = mesh.await_whole(SENDERS);
    wait_until("it tells of it", || status(&mesh, &[follower]).1.contains("The sites differ in their streams"));
}

#[test]
fn a_drain_closes_what_a_site_sends_at_every_member_and_outlasts_its_leader() {
    let mut mesh = running();
    for (site, words) in [("sender", "1, and in history through"), ("receiver", "saved, in results through position 1")]
    {
        let (end, at) = (members(site), mesh.at(&members(site)));
        assert!(mesh.succeed(&format!("drain {at}"), "").contains(words));
        let [leader, ..] = mesh.await_whole(end);
        mesh.signal(leader, Signal::TERM);
        assert!(mesh.process(leader).wait().unwrap().success());
        mesh.start(leader);
        let [heir, ..] = mesh.await_whole(end);
        for (name, ..) in STREAMS.into_iter().filter(|(_, from, _)| *from == site) {
            wait_until("it refuses", || {
                submit(&mesh, heir, vec![message(name, 1)]).is_ok_and(|it| it.refusal.is_some())
            });
        }
        mesh.succeed(&format!("drain --undo {at}"), "");
    }
    save_in_all(&mesh, 2);
    assert_all_hold(&mesh, 2);
}

#[test]
fn each_leader_asks_for_the_right_in_that_stream() {
    let mut mesh = Mesh::init_planned(3, declare);
    guard_members(&mesh);
    let [own, other] = ["results", "main"].map(|it| client(&mesh, it, &format!("--stream {it} --submit * --read")));
    let operator = client(&mesh, "operator", "--admin");
    mesh.start_groups();
    let send = format!("send --stream results --to {}", mesh.apis("receiver"));
    for (count, seat) in [(1, 1), (2, 2)] {
        for end in [SENDERS, RECEIVERS] {
            let handover = format!("group handover --to {} {} {operator}", end[seat], mesh.at(&end));
            wait_until("it leads", || mesh.run(&handover, "").status.success());
        }
        mesh.fail(&format!("{send} {other}"), "closed\n", "lacks scree:stream:results:submit");
        mesh.succeed(&format!("{send} {own}"), "opened\n");
        let read = format!("read --stream results --at {} {own}", mesh.apis("sender"));
        assert_eq!(mesh.succeed(&read, ""), "opened\n".repeat(count));
    }
}

#[test]
fn one_excuse_ends_the_wait_of_every_stream() {
    let mut mesh = running();
    SENDERS.into_iter().for_each(|member| mesh.kill(member));
    SENDERS[..2].iter().for_each(|member| mesh.start(member));
    let waits = |member| {
        mesh.status(member)["findings"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["words"].as_str().unwrap().contains("is excused"))
            .count()
    };
    wait_until("all three streams wait", || SENDERS[..2].iter().all(|member| waits(member) == 3));
    mesh.succeed(&format!("group excuse sender.2 {}", mesh.at(&SENDERS[..2])), "");
    save_in_all(&mesh, 2);
    assert_all_hold(&mesh, 2);
}

#[test]
fn a_stream_that_has_gone_back_at_both_sites_stops_alone_and_is_reinstated_by_name() {
    let mut mesh = running();
    let all = [SENDERS, RECEIVERS].concat();
    all.iter().for_each(|it| drop(mesh.succeed(&format!("backup --config {it}/config.toml {it}/old"), "")));
    save(&mesh, "history", "sender", 2);
    all.iter().for_each(|member| mesh.kill(member));
    for member in all {
        let [folder, old] = ["data", "old/data"].map(|it| mesh.path(member).join(it).join("stream-history"));
        fs::remove_dir_all(&folder).and_then(|()| fs::rename(old, folder)).unwrap();
        mesh.start(member);
    }
    let mut words = String::new();
    wait_until("it stops", || {
        words = status(&mesh, &SENDERS).1;
        words.contains("In the stream history") && words.contains("reinstate --overrule --stop")
    });
    save(&mesh, "main", "sender", 2);
    save(&mesh, "results", "receiver", 2);
    mesh.succeed(&format!("{} {}", advised_order(&words), mesh.at(&SENDERS)), "");
    save(&mesh, "history", "sender", 2);
    assert_all_hold(&mesh, 2);
}

#[test]
fn a_stream_is_added_to_groups_that_have_data_one_member_at_a_time() {
    let mut mesh = Mesh::running_groups();
    save(&mesh, "main", "sender", 1);
    let all = [SENDERS, RECEIVERS].concat();
    let said = mesh.succeed("stream add results --from receiver --class live", "");
    assert!(all.iter().all(|member| said.contains(&format!("{member}: copy"))), "{said}");
    for (seq, member) in (2..).zip(all.iter().rev()) {
        let end = members(member.split('.').next().unwrap());
        let is_whole = || mesh.run(&format!("status --stream main {}", mesh.at(&end)), "").status.success();
        wait_until("main allows a restart", is_whole);
        mesh.kill(member);
        mesh.start(member);
        save(&mesh, "main", "sender", seq);
        wait_until("it calls main well", || mesh.status(member)["main_health"] == "ok");
    }
    save(&mesh, "results", "receiver", 1);
    await_well(&mesh);
    assert_holds(&mesh, "main", "receiver", 7);
    assert_holds(&mesh, "results", "sender", 1);
}

#[test]
fn a_member_that_has_lost_the_lead_no_longer_counts_a_further_streams_unsaved_messages() {
    let mut mesh = running();
    let [leader, next, _] = mesh.await_whole(SENDERS);
    let unsaved = |mesh: &Mesh| mesh.status(leader)["streams"]["history"]["window"]["messages"].as_u64().unwrap();
    RECEIVERS.iter().for_each(|member| mesh.kill(member));
    let mut command = mesh.command(&format!("send --stream history --to {}", mesh.apis("sender")));
    let mut send = Process(command.stdin(Stdio::piped()).spawn().unwrap());
    send.0.stdin.take().unwrap().write_all(b"history 2\n").unwrap();
    wait_until("it is accepted", || unsaved(&mesh) == 1);
    mesh.succeed(&format!("group handover --to {next} {}", mesh.at(&SENDERS)), "");
    RECEIVERS.iter().for_each(|member| mesh.start(member));
    assert!(send.0.wait().unwrap().success());
    wait_until("the former leader counts none", || unsaved(&mesh) == 0);
}
