//! Lost disks, machines and keys.

use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::site::{OLD_MESSAGES, Site};
use crate::groups::{RECEIVERS, SENDERS};
use crate::mesh::{lines, wait_until};
use crate::status::{checkpoint_position, segments};

for_single_ends_and_groups!(lost_disks, storm_of_disks, lost_machines, saved_messages_lost);

fn lost_disks(site: &mut Site) {
    for node in site.endpoints() {
        site.stop(node);
        site.empty(node);
        site.mesh.spawn(node);
        site.await_ok();
    }
}

#[test]
fn all_disks_of_one_group_are_lost_and_then_all_of_the_other() {
    Site::new(3).under_load(|site| {
        for [end, far_end] in site.ends() {
            end.iter().for_each(|node| site.mesh.kill(node));
            end.iter().for_each(|node| site.empty(node));
            end.iter().for_each(|node| site.mesh.spawn(node));
            site.mesh.await_ok(&far_end);
        }
    });
}

/// Any disk is emptied or restored as soon as the status is good, at any one address. `SEED` chooses another storm.
fn storm_of_disks(site: &mut Site) {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut rng, nodes) = (rand::rngs::StdRng::seed_from_u64(seed), site.endpoints());
    for _ in 0..20 {
        let [node, asked] = [(); 2].map(|()| *nodes.choose(&mut rng).unwrap());
        let [data, backup] = ["data", "backup"].map(|name| site.mesh.path(node).join(name));
        site.mesh.kill(node);
        if backup.exists() && rng.random() {
            site.empty(node);
            site.mesh.copy_folder(&backup, &data);
        } else {
            fs::remove_dir_all(&backup).ok();
            fs::rename(&data, &backup).unwrap();
        }
        site.mesh.spawn(node);
        site.mesh.await_ok(&[asked]);
    }
}

/// "A site lost" for a single end, and "A lost member" for a group.
fn lost_machines(site: &mut Site) {
    for node in site.endpoints() {
        site.mesh.kill(node);
        for name in ["data", "config.anchor", "published"] {
            fs::remove_dir_all(site.mesh.path(node).join(name)).ok();
        }
        site.sign(&format!("replace {node} --key {}", site.mesh.make_key(node)));
        site.bring_charter(node, node);
        site.mesh.spawn(node);
        site.publish_at(if site.senders.contains(&node) { &site.receivers } else { &site.senders });
        site.await_ok();
    }
}

/// Every disk loses its oldest file, and the receiver's come back from a backup.
fn saved_messages_lost(site: &mut Site) {
    wait_until("all have sealed files", || site.endpoints().iter().all(|node| segments(&site.mesh, node).len() > 2));
    // A hole past a checkpoint or a snapshot would rightly stop the stream instead.
    for node in site.endpoints() {
        let synced = site.mesh.status(node)["synced_through"].as_u64();
        wait_until("it has a checkpoint", || checkpoint_position(&site.mesh, node) >= synced);
    }
    site.endpoints().into_iter().for_each(|node| site.stop(node));
    for node in site.endpoints() {
        let (oldest, backup) = (segments(&site.mesh, node).remove(0), site.mesh.path(node).join("backup"));
        fs::create_dir(&backup).and_then(|()| fs::rename(&oldest, backup.join(oldest.file_name().unwrap()))).unwrap();
        site.mesh.spawn(node);
    }
    site.await_words(&site.receivers, "lost");
    site.mesh.fail("read", "", "are lost");
    site.flows();
    for node in site.receivers.clone() {
        site.stop(node);
        site.mesh.copy_folder(&site.mesh.path(node).join("backup/."), &site.mesh.path(node).join("data"));
        site.mesh.spawn(node);
    }
}

#[test]
fn a_refused_reader_is_reset() {
    for members in [1, 3] {
        let mut site = Site::new(members);
        for node in site.endpoints() {
            site.mesh.configure(node, |config| config.endpoint.as_mut().unwrap().stream.readers = vec!["scada".into()]);
        }
        // Under load this reader would lag, which is a warning.
        site.start();
        let confirm = format!("confirm --as scada {OLD_MESSAGES}");
        site.mesh.fail("confirm --as scada 999999999", "", "reset-reader");
        site.await_words(&site.receivers, "reset-reader");
        site.mesh.fail(&confirm, "", "reset-reader");
        site.mesh.succeed("reset-reader scada", "");
        site.mesh.succeed(&confirm, "");
        site.await_ok();
        assert!(site.mesh.succeed("read --as scada --from 1", "") == lines(1..=OLD_MESSAGES));
    }
}

#[test]
fn a_group_that_waits_goes_on_without_the_member_that_is_excused() {
    Site::new(3).under_load(|site| {
        for end @ [absent, second, third] in [RECEIVERS, SENDERS] {
            end.into_iter().for_each(|node| site.mesh.kill(node));
            [second, third].into_iter().for_each(|node| site.mesh.spawn(node));
            assert!(site.await_words(&end, "scree group excuse").contains(&format!("waits for {absent},")));
            site.mesh.succeed(&format!("group excuse {absent} {}", site.mesh.at(&end)), "");
            site.flows();
            site.mesh.spawn(absent);
            // It may have had a batch that the others lacked, which the producer has resent.
            wait_until("nothing is set aside", || {
                let files =
                    fs::read_dir(site.mesh.path(&format!("{absent}/data"))).unwrap().map(|it| it.unwrap().path());
                let contradicted = files.filter(|it| it.to_string_lossy().ends_with(".contradicted.aside"));
                contradicted.for_each(|it| fs::remove_file(it).unwrap());
                site.mesh.run(&format!("status {}", site.mesh.at(&end)), "").status.success()
            });
            site.await_ok();
        }
    });
}

#[test]
fn stolen_keys_of_single_ends_are_retired() {
    Site::new(1).under_load(|site| {
        for [end, far_end] in site.ends() {
            let node = end[0];
            site.rekey(node);
            site.sign(&format!("rekey {node} --key {node}.pub"));
            site.sign(&format!("retire {node}"));
            site.mesh.succeed(&format!("publish office/membership --force {}", site.mesh.at(&far_end)), "");
            site.install_next_key(node);
            site.endpoints().into_iter().for_each(|node| site.stop(node));
            site.endpoints().into_iter().for_each(|node| site.mesh.spawn(node));
            site.await_ok();
        }
    });
}

/// All data folders have gone back by one saved message.
fn restored_site(members: usize) -> Site {
    let mut site = Site::new(members);
    site.start();
    for (from, to) in [("data", "backup"), ("backup", "data")] {
        site.mesh.succeed("send", "one more\n");
        site.await_ok();
        site.endpoints().into_iter().for_each(|node| site.stop(node));
        for node in site.endpoints() {
            let [from, to] = [from, to].map(|name| site.mesh.path(node).join(name));
            fs::remove_dir_all(&to).ok();
            site.mesh.copy_folder(&from, &to);
            site.mesh.start(node);
        }
    }
    site
}

#[test]
fn an_overrule_covers_only_a_stop_that_it_names_or_that_a_status_has_shown() {
    for members in [1, 3] {
        let mut site = restored_site(members);
        let (senders, receivers) = (site.senders.clone(), site.receivers.clone());
        wait_until("it stops", || senders.iter().any(|node| site.mesh.log(node).contains("needs an operator")));
        let end = if members == 1 { "--config sender/config.toml".to_owned() } else { site.mesh.at(&senders) };
        let order = |named: &str| format!("reinstate --overrule {named} {end}");
        let said = site.await_words(&receivers, "--overrule --stop");
        let named = &said[said.find("--stop").unwrap()..][..15];
        if members == 1 {
            site.stop("sender");
            assert!(site.mesh.succeed(&order(""), "").contains("the order does not cover that"));
        } else {
            site.mesh.fail(&order(""), "", "the order does not cover that");
        }
        site.mesh.fail(&order("--stop 0123abcd"), "", "has no stop 0123abcd");
        if members == 1 {
            site.mesh.start("sender");
        }
        site.mesh.fail("send", "refused\n", "both data folders have missed");
        if members == 1 {
            site.reinstate("sender", &format!("--overrule {named}"));
        } else {
            site.mesh.succeed(&order(named), "");
        }
        site.await_ok();
    }
}

/// No producer runs across it, since its saved messages are given up.
#[test]
fn single_ends_that_were_both_restored_go_on_once_overruled() {
    let (mut site, senders, receivers) = (restored_site(1), &["sender"], &["receiver"]);
    site.await_words(senders, "--overrule");
    site.reinstate("sender", "--overrule");
    let lost = OLD_MESSAGES + 2;
    let words = site.mesh.await_ok(senders);
    assert!(words.contains(&format!("given up positions {lost} to {lost},")), "{words}");

    site.mesh.succeed("send", "another\n");
    site.mesh.fail(&format!("read --from {}", lost + 1), "", "--allow-plain-clients");
    site.await_words(receivers, "--allow-plain-clients");
    site.reinstate("receiver", "--allow-plain-clients");
    site.mesh.await_ok(receivers);
    site.mesh.succeed(&format!("read --from {}", lost + 1), "");
    assert!(site.mesh.succeed("read", "") == lines(1..=OLD_MESSAGES) + "one more\nanother\n");
}
