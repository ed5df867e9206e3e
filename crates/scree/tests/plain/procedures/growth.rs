//! From single ends to groups of three, and from three to five.

use itertools::Itertools;

use super::site::{Site, above};

const ENDS: [[&str; 5]; 2] = [
    ["sender", "sender.1", "sender.2", "sender.3", "sender.4"],
    ["receiver", "receiver.1", "receiver.2", "receiver.3", "receiver.4"],
];

#[test]
fn from_one_to_three() {
    grow(1);
}

#[test]
fn from_three_to_five() {
    grow(3);
}

/// As soon as the status is good, all the machines that were there before lose their disks.
fn grow(members: usize) {
    let mut site = Site::new(members);
    for (end, seat) in ENDS.into_iter().cartesian_product(members..members + 2) {
        site.set_up_machine(end[seat], end[seat], end[0], 100 * seat as u16);
    }
    site.under_load(|site| {
        for end in ENDS {
            let (old, new) = end[..members + 2].split_at(members);
            let addresses =
                |nodes: &[&str], ports| nodes.iter().map(|it| above(site.mesh.config(it).listen, ports)).join(",");
            let (listens, peers) = (addresses(new, 0), addresses(if members == 1 { &end[..3] } else { new }, 50));
            let keys = new.iter().map(|member| site.mesh.make_key(member)).join(",");
            site.sign(&format!("grow {} --keys {keys} --addresses {listens} --peer-addresses {peers}", end[0]));
            // The new members cannot confirm it yet.
            site.mesh.run(&format!("publish office/membership --wait 0 {}", site.mesh.at(old)), "");
            for member in new {
                site.bring_charter(member, member);
                site.mesh.spawn(member);
            }
            site.publish_at(old);
            old.iter().for_each(|node| site.stop(node));
            old.iter().for_each(|node| site.mesh.spawn(node));
            site.await_ok();
        }
        for node in site.endpoints() {
            site.mesh.kill(node);
            site.empty(node);
        }
        site.endpoints().into_iter().for_each(|node| site.mesh.spawn(node));
    });
}
