//! What the log makes of any earlier charter is what the offline CA would have had installed by hand.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{BadLog, Change, ChangeLog, Charter, Lineage, NodeId, PublicKeys, SecretKey, Topology, Verified};
use scree_node::charter_file::CharterFile;
use scree_node::layout::{MEMBERSHIP, ROOT_PUBLIC, ROOT_SECRET, ROSTER, charter_path, config_path};
use scree_node::membership::{Member, OfflineCa, Roster, serials};
use scree_node::{Config, Standing, charter_file, issue_notes, key_file, published};
use tempfile::TempDir;

fn root() -> SecretKey {
    SecretKey::from_seed([99; 32])
}

fn key(rng: &mut impl Rng) -> PublicKeys {
    SecretKey::generate(rng).public()
}

fn address(rng: &mut impl Rng) -> SocketAddr {
    ([10, rng.random(), rng.random(), rng.random()], 7400).into()
}

/// Also gives the first charters.
fn found(relays: u32, rng: &mut impl Rng) -> (TempDir, Vec<Verified<Charter>>) {
    let links = (0..relays).map(NodeId::relay).flat_map(|relay| [(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)]);
    let (topology, dir) = (Topology { relays, links: links.collect() }, tempfile::tempdir().unwrap());
    let members = topology.nodes().map(|node| (node, Member::new(address(rng), key(rng)))).collect();
    let roster = Roster {
        serial: 1,
        expires_unix_s: 0,
        members,
        labels: Default::default(),
        retired_keys: Vec::new(),
        undone_keys: Default::default(),
        rotated_keys: Default::default(),
        topology,
        lineage: Default::default(),
    };
    key_file::write_secret(&dir.path().join(ROOT_SECRET), &root()).unwrap();
    key_file::write_public(&dir.path().join(ROOT_PUBLIC), &root().public().signing).unwrap();
    OfflineCa::found(dir.path(), &roster).unwrap();
    let authority = roster.authority(root()).unwrap();
    let charters =
        roster.topology.nodes().map(|node| authority.charter(node).verify(&root().public().signing).unwrap());
    (dir, charters.collect())
}

/// Returns the log.
fn issue(dir: &Path, change: impl FnOnce(&mut OfflineCa)) -> ChangeLog {
    let mut offline_ca = OfflineCa::open(dir).unwrap();
    change(&mut offline_ca);
    offline_ca.issue().unwrap();
    offline_ca.finish().unwrap();
    published::read(&dir.join(MEMBERSHIP), &root().public().signing).unwrap()
}

fn on_file(dir: &Path, node: NodeId) -> Verified<Charter> {
    charter_file::read(&charter_path(dir, node), &dir.join(ROOT_PUBLIC)).unwrap()
}

#[track_caller]
fn check(dir: &Path, log: &ChangeLog, earlier: &[Verified<Charter>]) {
    for charter in earlier {
        let (amended, issued) = (log.amend(charter.clone()), on_file(dir, charter.node));
        assert!(amended.says_same(&issued) && amended.edition.serial == log.serial(), "{:?}\n{:?}", *amended, *issued);
    }
}

fn change_at_random(offline_ca: &mut OfflineCa, rng: &mut impl Rng) {
    let roster = &mut offline_ca.roster;
    let [node, peer] = roster.topology.nodes().choose_multiple(rng, 2).try_into().unwrap();
    match rng.random_range(0..11) {
        0 => _ = roster.add(address(rng), key(rng)),
        1 => _ = roster.remove(peer),
        2 | 3 => roster.link(node, peer),
        4 => _ = roster.unlink(node, peer),
        5 => roster.member(peer).unwrap().address = address(rng),
        6 => _ = roster.retire(NodeId::SENDER).or_else(|_| roster.rekey(NodeId::SENDER, key(rng))),
        7 if node.is_relay() => roster.rekey(node, key(rng)).unwrap(),
        7 => {
            for seat in NodeId::RECEIVER.seats().take(3) {
                roster
                    .members
                    .insert(seat, Member { peer_address: Some(address(rng)), ..Member::new(address(rng), key(rng)) });
            }
        }
        8 => roster.expires_unix_s += 1,
        9 => _ = offline_ca.undo(None, true),
        _ => offline_ca.restate(None).unwrap(),
    }
}

#[test]
fn every_earlier_charter_is_brought_up_to_date() {
    for seed in 0..4 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ((dir, mut earlier), mut last) = (found(3, &mut rng), ChangeLog::default());
        for _ in 0..30 {
            let log = issue(dir.path(), |offline_ca| change_at_random(offline_ca, &mut rng));
            let nodes = OfflineCa::open(dir.path()).unwrap().roster.members.into_keys();
            earlier.extend(nodes.choose_multiple(&mut rng, 2).into_iter().map(|node| on_file(dir.path(), node)));
            check(dir.path(), &log, &earlier);
            assert_eq!(
                (last.check_succession(&log), log.check_succession(&last)),
                (Ok(()), Err(BadLog::Old(log.serial())))
            );
            last = log;
        }
    }
}

/// Its nodes may have missed any of its charters.
#[test]
fn an_offline_ca_from_before_the_log_states_the_whole_mesh_and_can_undo_its_first_change() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let ((dir, first), [r0, r1]) = (found(3, &mut rng), [0, 1].map(NodeId::relay));
    let dir = dir.path();
    issue(dir, |offline_ca| offline_ca.roster.rekey(r0, key(&mut rng)).unwrap());
    fs::remove_file(dir.join(MEMBERSHIP)).and_then(|()| fs::remove_dir_all(dir.join("history"))).unwrap();
    check(dir, &issue(dir, |offline_ca| offline_ca.roster.remove(r1).unwrap()), &first);
    check(dir, &issue(dir, |offline_ca| offline_ca.undo(None, false).unwrap()), &first);
    assert!(on_file(dir, NodeId::SENDER).is_neighbour(r1));
}

#[test]
fn a_log_that_has_grown_long_makes_way_for_a_new_volume() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (dir, first) = found(1, &mut rng);
    let (dir, mut log) = (dir.path(), issue(dir.path(), |_| {}));
    let mut change = log.changes().next().unwrap();
    change.groups.insert(NodeId::SENDER, vec![0; 300 << 10]);
    log.sign(&change, &root());
    fs::write(dir.join(MEMBERSHIP), log.to_file()).unwrap();
    let next = issue(dir, |offline_ca| offline_ca.roster.rekey(NodeId::relay(0), key(&mut rng)).unwrap());
    assert!(next.bytes() < 1000 && log.check_succession(&next).is_ok());
    check(dir, &next, &first);
}

/// Two copies of one offline CA.
fn twins() -> ([TempDir; 2], ChaCha8Rng) {
    ([(); 2].map(|()| found(2, &mut ChaCha8Rng::seed_from_u64(1)).0), ChaCha8Rng::seed_from_u64(2))
}

fn replace(offline_ca: &mut OfflineCa, node: NodeId, rng: &mut impl Rng) {
    offline_ca.roster.rekey(node, key(rng)).unwrap();
    assert!(node.is_relay() || offline_ca.roster.retire(node).is_ok());
}

fn take_over(dir: &Path, other: &Path) -> ChangeLog {
    issue(dir, |offline_ca| offline_ca.restate([other.join(MEMBERSHIP).as_path()]).unwrap())
}

/// With what `/membership` gives at a receiver that has had the log, and at one that has had the charter by hand.
fn take_over_both(dir: &Path, other: &Path) -> ChangeLog {
    let papers = [other.join(MEMBERSHIP), charter_path(other, NodeId::RECEIVER)];
    issue(dir, |offline_ca| offline_ca.restate(papers.iter().map(AsRef::as_ref)).unwrap())
}

#[test]
fn restate_leaves_an_endpoints_key_at_the_address_of_its_machine() {
    // The other copy has put a spare in. This one has then either returned to the first machine, or only moved it.
    for has_returned in [true, false] {
        let (dirs, mut rng) = twins();
        let [own, other] = dirs.each_ref().map(TempDir::path);
        let sender = |dir| OfflineCa::open(dir).unwrap().roster.members[&NodeId::SENDER].clone();
        issue(other, |offline_ca| replace(offline_ca, NodeId::SENDER, &mut rng));
        issue(other, |offline_ca| offline_ca.roster.member(NodeId::SENDER).unwrap().address = address(&mut rng));
        issue(own, |offline_ca| match has_returned {
            true => replace(offline_ca, NodeId::SENDER, &mut rng),
            false => offline_ca.roster.member(NodeId::SENDER).unwrap().address = address(&mut rng),
        });
        let expected = sender(if has_returned { own } else { other });
        take_over(own, other);
        assert!(sender(own) == expected);
    }
}

#[test]
fn a_new_key_without_an_address_takes_back_no_move_that_the_offline_ca_has_missed() {
    let (dirs, mut rng) = twins();
    let [own, other] = dirs.each_ref().map(TempDir::path);
    let sender = |dir| OfflineCa::open(dir).unwrap().roster.members[&NodeId::SENDER].clone();
    issue(other, |offline_ca| replace(offline_ca, NodeId::SENDER, &mut rng));
    issue(other, |offline_ca| offline_ca.roster.member(NodeId::SENDER).unwrap().address = address(&mut rng));
    issue(own, |offline_ca| offline_ca.roster.rotate(NodeId::SENDER, key(&mut rng)).unwrap());
    issue(own, |offline_ca| offline_ca.roster.retire(NodeId::SENDER).unwrap());
    let expected = Member { key: sender(own).key, ..sender(other) };
    take_over(own, other);
    assert!(sender(own) == expected);
}

/// Leaves the files as version 0.4.0 does, without any lineage.
fn issue_undigested(dir: &Path, change: impl FnOnce(&mut OfflineCa)) -> ChangeLog {
    let mut log = ChangeLog::default();
    issue(dir, change).changes().for_each(|it| log.sign(&Change { lineage: Lineage::default(), ..it }, &root()));
    fs::write(dir.join(MEMBERSHIP), log.to_file()).unwrap();
    let roster =
        Roster { lineage: Lineage::default(), undone_keys: Default::default(), ..OfflineCa::open(dir).unwrap().roster };
    for name in [ROSTER.into(), format!("history/{}.json", roster.serial)] {
        fs::write(dir.join(name), serde_json::to_vec(&roster).unwrap()).unwrap();
    }
    let charter = scree_base::encode(&roster.authority(root()).unwrap().charter(NodeId::RECEIVER));
    fs::write(charter_path(dir, NodeId::RECEIVER), [b"scree charter 1\n", &charter[..]].concat()).unwrap();
    log
}

fn receivers_file(dir: &Path) -> Arc<CharterFile> {
    CharterFile::read(&charter_path(dir, NodeId::RECEIVER), &root().public().signing, dir).unwrap().into()
}

#[test]
fn a_fork_of_issues_without_digests_brings_no_key_back() {
    for node in [NodeId::SENDER, NodeId::relay(0)] {
        let (dirs, mut rng) = twins();
        let [office, backup] = dirs.each_ref().map(TempDir::path);
        issue_undigested(office, |_| {});
        let installed = receivers_file(office);
        let log = issue_undigested(office, |offline_ca| replace(offline_ca, node, &mut rng));
        let published = Standing::resolve(installed, log.clone()).unwrap();
        let by_hand = Standing::resolve(receivers_file(office), ChangeLog::default()).unwrap();

        (0..2).for_each(|_| _ = issue_undigested(backup, |_| {}));
        let restate = |offline_ca: &mut OfflineCa| offline_ca.restate(None).unwrap();
        assert!(published.with_log(issue_undigested(backup, restate)).is_err());
        assert!(published.with_installed(receivers_file(backup)).is_err());
        // The log states only those relays that have changed.
        assert!(node.is_relay() || Standing::resolve(receivers_file(backup), log.clone()).is_err());

        let takers = |next: ChangeLog| {
            let file = || receivers_file(backup);
            let ways = |it: &Standing| {
                let installed = Standing::install(&it.installed, file(), it.log.clone());
                [it.with_log(next.clone()), it.with_installed(file()), installed]
            };
            let restarted = Standing::resolve(file(), log.clone());
            [&published, &by_hand].into_iter().flat_map(ways).chain([restarted]).flatten().count()
        };
        assert_eq!(takers(issue(backup, restate)), 0);
        assert_eq!(takers(take_over_both(backup, office)), 7);
        assert!(OfflineCa::open(backup).unwrap().undo(Some(3), true).is_err());

        let meant = issue(office, |offline_ca| offline_ca.undo(None, true).unwrap());
        for standing in [published, by_hand] {
            standing.with_log(meant.clone()).unwrap().with_log(issue(office, restate)).unwrap();
        }
    }
}

/// The withdrawal came by hand, and a fork's charter is copied over it, with the same serial or a later one.
#[test]
fn nor_does_one_whose_charter_overwrites_the_only_trace_of_the_withdrawal() {
    let ((dirs, mut rng), machine) = (twins(), tempfile::tempdir().unwrap());
    let [office, backup] = dirs.each_ref().map(TempDir::path);
    let endpoint = toml::from_str("api = '127.0.0.1:1'\nadmin = '127.0.0.1:2'\ndata = 'data'").unwrap();
    let config = Config::new(NodeId::RECEIVER, address(&mut rng), Some(endpoint));
    let config = Config { path: machine.path().join("config.toml"), ..config };
    let start = |dir| {
        let standing = Standing::resolve(receivers_file(dir), ChangeLog::default())?;
        issue_notes::check(&config, &standing)?;
        published::begin(&config, &standing.charter).map(|()| issue_notes::write(&config, &standing))
    };
    issue_undigested(office, |offline_ca| replace(offline_ca, NodeId::SENDER, &mut rng));
    (0..2).for_each(|_| start(office).unwrap());
    for _ in 0..2 {
        issue_undigested(backup, |offline_ca| offline_ca.roster.expires_unix_s += 1);
        assert!(start(backup).is_err(), "the withdrawn key is back");
    }
    let refusal = start(backup).unwrap_err().to_string();
    let kept = refusal.split([' ', ',']).find(|word| word.starts_with('/')).unwrap();
    issue(backup, |offline_ca| offline_ca.restate([kept.as_ref()]).unwrap());
    start(backup).unwrap();
    let [meant, restated] =
        [office, backup].map(|dir| OfflineCa::open(dir).unwrap().roster.members[&NodeId::SENDER].key);
    assert!(meant == restated && start(office).is_err());
}

#[test]
fn restate_vouches_for_no_file_that_is_too_old_to_merge_and_has_withdrawn_something() {
    for case in ["key", "relay", "link", "neither"] {
        let (dirs, mut rng) = twins();
        let [office, backup] = dirs.each_ref().map(TempDir::path);
        issue_undigested(office, |offline_ca| match case {
            "key" => replace(offline_ca, NodeId::SENDER, &mut rng),
            "relay" => offline_ca.roster.remove(NodeId::relay(0)).unwrap(),
            "link" => assert!(offline_ca.roster.unlink(NodeId::SENDER, NodeId::relay(0))),
            _ => {}
        });
        (0..25)
            .for_each(|_| _ = issue_undigested(backup, |offline_ca| replace(offline_ca, NodeId::relay(1), &mut rng)));
        for paper in [office.join(MEMBERSHIP), charter_path(office, NodeId::RECEIVER)] {
            let outcome = OfflineCa::open(backup).unwrap().restate([paper.as_path()]);
            assert_eq!(outcome.is_ok(), case == "neither", "{case}: {outcome:?}");
        }
    }
}

/// A sound `undo` has the same bytes. See `journal/bugs/fork-without-digests-revives-a-key.md`.
#[test]
#[should_panic(expected = "the withdrawn key is back")]
fn an_upgrade_ends_a_fork_that_the_endpoint_had_taken() {
    let (dirs, mut rng) = twins();
    let [office, backup] = dirs.each_ref().map(TempDir::path);
    let withdrawn = OfflineCa::open(office).unwrap().roster.members[&NodeId::SENDER].key.0.signing;
    let log = issue_undigested(office, |offline_ca| replace(offline_ca, NodeId::SENDER, &mut rng));
    (0..2).for_each(|_| _ = issue_undigested(backup, |offline_ca| offline_ca.roster.expires_unix_s += 1));
    let standing = Standing::resume(receivers_file(backup), log, true);
    let trusted = standing.ok().and_then(|it| it.charter.keys(NodeId::SENDER).map(|it| it.signing));
    assert!(trusted != Some(withdrawn), "the withdrawn key is back");
}

#[test]
fn an_undo_of_a_new_key_without_a_digest_is_no_fork_and_can_be_signed_again() {
    // Serial 2 has the sender's new key as its next one.
    for (node, target) in [(NodeId::relay(0), 1), (NodeId::SENDER, 1), (NodeId::SENDER, 2)] {
        for is_replaced_again in [false, true] {
            let (dirs, mut rng) = twins();
            let (office, new_key) = (dirs[0].path(), key(&mut rng));
            let mut log = issue_undigested(office, |offline_ca| offline_ca.roster.rekey(node, new_key).unwrap());
            if !node.is_relay() {
                log = issue_undigested(office, |offline_ca| offline_ca.roster.retire(node).unwrap());
            }
            let standing = Standing::resolve(receivers_file(office), log.clone()).unwrap();
            let check_taken = |next: ChangeLog| {
                Standing::resolve(receivers_file(office), log.clone()).unwrap();
                Standing::install(&standing.installed, receivers_file(office), log.clone()).unwrap();
                standing.with_installed(receivers_file(office)).unwrap();
                standing.with_log(next).unwrap();
            };
            if is_replaced_again {
                issue(office, |offline_ca| replace(offline_ca, node, &mut rng));
            }
            check_taken(issue(office, |offline_ca| offline_ca.undo(Some(target), true).unwrap()));
            check_taken(issue(office, |offline_ca| offline_ca.restate(None).unwrap()));
            check_taken(take_over(office, office));
            if is_replaced_again && target == 1 {
                // That has retired the key for good.
                continue;
            }
            check_taken(issue(office, |offline_ca| match target {
                1 => offline_ca.roster.rekey(node, new_key).unwrap(),
                _ => offline_ca.roster.retire(node).unwrap(),
            }));
        }
    }
}

#[test]
fn a_fork_that_undoes_a_next_key_does_not_bring_back_the_one_before() {
    let (dirs, mut rng) = twins();
    let ([office, backup], next) = (dirs.each_ref().map(TempDir::path), key(&mut rng));
    for dir in [office, backup] {
        issue_undigested(dir, |offline_ca| offline_ca.roster.rekey(NodeId::SENDER, next).unwrap());
    }
    let log = issue_undigested(office, |offline_ca| offline_ca.roster.retire(NodeId::SENDER).unwrap());
    let standing = Standing::resolve(receivers_file(office), log.clone()).unwrap();
    issue(backup, |offline_ca| offline_ca.undo(None, true).unwrap());
    assert!(standing.with_log(issue(backup, |offline_ca| offline_ca.restate(None).unwrap())).is_err());
    assert!(Standing::resolve(receivers_file(backup), log).is_err());
}

/// Also gives the log from before the `undo`.
fn unpublished_undo_without_a_digest() -> (TempDir, ChangeLog) {
    let ([dir, _], mut rng) = twins();
    let office = dir.path();
    let [_, log] = [(); 2].map(|()| issue_undigested(office, |it| replace(it, NodeId::relay(0), &mut rng)));
    issue_undigested(office, |offline_ca| offline_ca.undo(None, true).unwrap());
    (dir, log)
}

#[test]
fn an_endpoint_goes_on_under_an_undo_without_a_digest_only_if_it_has_run_under_it() {
    let (dir, log) = unpublished_undo_without_a_digest();
    let (office, file) = (dir.path(), receivers_file(dir.path()));
    let path = config_path(office, NodeId::RECEIVER);
    let address = SocketAddr::from(([127, 0, 0, 1], 7400));
    let config = toml::to_string(&Config::new(NodeId::RECEIVER, address, None)).unwrap();
    fs::write(&path, config + "[endpoint]\napi = '127.0.0.1:7401'\nadmin = '127.0.0.1:7402'\ndata = 'data'\n").unwrap();
    key_file::write_public(&path.with_file_name(ROOT_PUBLIC), &root().public().signing).unwrap();
    let config = Config::load(&path).unwrap();
    assert!(published::store(&config, &file.charter, &log).iter().any(Result::is_ok));
    assert!(config.standing().is_err_and(|error| error.to_string().contains("restate --published")));

    let data = path.with_file_name("data");
    fs::create_dir_all(&data).and_then(|()| fs::write(data.join(serials::note(&file.charter)), [])).unwrap();
    let reloaded = config.standing().unwrap().with_installed(file).unwrap();
    reloaded.with_log(issue(office, |_| {})).unwrap().with_installed(receivers_file(office)).unwrap();
}

#[test]
fn a_charter_can_follow_an_unpublished_undo_without_a_digest() {
    let (dir, log) = unpublished_undo_without_a_digest();
    let (office, undo) = (dir.path(), receivers_file(dir.path()));
    let standing = Standing::resume(undo.clone(), log.clone(), true).unwrap();
    let check_taken = |next: ChangeLog| {
        standing.with_installed(receivers_file(office)).unwrap().with_log(next).unwrap();
        Standing::install(&undo, receivers_file(office), log.clone()).unwrap();
        Standing::resolve(receivers_file(office), log.clone()).unwrap();
    };
    check_taken(issue(office, |offline_ca| offline_ca.roster.expires_unix_s += 1));
    (0..2).for_each(|_| check_taken(issue(office, |offline_ca| offline_ca.restate(None).unwrap())));
}

#[test]
fn a_charter_can_follow_an_unpublished_undo_and_restate_without_digests() {
    let (dir, log) = unpublished_undo_without_a_digest();
    let (office, published) = (dir.path(), dir.path().join("published"));
    issue_undigested(office, |offline_ca| offline_ca.restate(None).unwrap());
    let standing = Standing::resume(receivers_file(office), log.clone(), true).unwrap();
    // The offline CA no longer has the volume that the endpoint has.
    let next = issue(office, |offline_ca| offline_ca.roster.expires_unix_s += 1);
    let refusal = standing.with_installed(receivers_file(office)).err().unwrap();
    assert!(refusal.to_string().contains("restate --published"));
    standing.with_log(next).unwrap().with_installed(receivers_file(office)).unwrap();

    // That volume has withdrawn the key which the `undo` has restored, and nothing shows that it was no fork's.
    fs::write(&published, log.to_file()).unwrap();
    let refusal = OfflineCa::open(office).unwrap().restate([published.as_path()]).unwrap_err();
    assert!(refusal.to_string().contains("give it a new one first"));
    issue(office, |offline_ca| replace(offline_ca, NodeId::relay(0), &mut ChaCha8Rng::seed_from_u64(3)));
    issue(office, |offline_ca| offline_ca.restate([published.as_path()]).unwrap());
    standing.with_installed(receivers_file(office)).unwrap();
    Standing::resolve(receivers_file(office), log).unwrap();
}

#[test]
fn a_fork_from_after_an_undo_without_a_digest_does_not_undo_the_same_key_again() {
    let (dirs, mut rng) = twins();
    let ([office, backup], keys) = (dirs.each_ref().map(TempDir::path), [(); 2].map(|()| key(&mut rng)));
    let rekey = |dir, key| issue_undigested(dir, |it| it.roster.rekey(NodeId::relay(0), key).unwrap());
    for dir in [office, backup] {
        keys.into_iter().for_each(|key| _ = rekey(dir, key));
        issue_undigested(dir, |offline_ca| offline_ca.undo(None, true).unwrap());
    }
    let log = rekey(office, keys[1]);
    let standing = Standing::resolve(receivers_file(office), log.clone()).unwrap();
    issue_undigested(backup, |_| {});
    assert!(standing.with_log(issue(backup, |offline_ca| offline_ca.restate(None).unwrap())).is_err());
    assert!(Standing::resolve(receivers_file(backup), log).is_err());
}

#[test]
fn a_fork_of_issues_without_digests_brings_no_relay_back() {
    let dirs = twins().0;
    let [office, backup] = dirs.each_ref().map(TempDir::path);
    let log = issue_undigested(office, |offline_ca| offline_ca.roster.remove(NodeId::relay(0)).unwrap());
    let published = Standing::resolve(receivers_file(office), log).unwrap();
    let by_hand = Standing::resolve(receivers_file(office), ChangeLog::default()).unwrap();
    issue_undigested(backup, |_| {});
    let restate = |offline_ca: &mut OfflineCa| offline_ca.restate(None).unwrap();
    for next in [issue_undigested(backup, restate), issue(backup, restate)] {
        assert!(
            [&published, &by_hand].iter().all(|it| it.with_log(next.clone()).is_err()),
            "the removed relay is back"
        );
    }
    for next in [take_over_both(backup, office), issue(office, restate)] {
        for standing in [&published, &by_hand] {
            assert!(!standing.with_log(next.clone()).unwrap().charter.is_neighbour(NodeId::relay(0)));
        }
    }
}
