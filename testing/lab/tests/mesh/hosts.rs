//! A mesh across hosts, each of which is an address on loopback.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Load, Members, Recipe, Spread, Workload};
use serde_json::Value;
use tempfile::TempDir;

use crate::rig::{PROGRAM, Process};

const SPREAD: Spread = Spread { relays: 40, machines: 10 };
const COMMON: [&str; 4] = ["--hosts", "hosts", "--secret", "secret"];

struct Hosts {
    shares: Vec<Process>,
    addresses: Vec<String>,
    dir: TempDir,
}

#[test]
fn one_injector_attacks_twelve_hosts_and_outlasts_one_of_them() {
    let recipe = Recipe::across(1, SPREAD, Load::steady(6.0, 500.0)).flap().siege(10, 2.0, &Attack::catalogue(20));
    let mut hosts = Hosts::start(&recipe.hunter(1, 10).power_cut(1.5, NodeId::RECEIVER, Disk::Kept).build());
    let mut injector = hosts.conduct("secret");
    let mut progress = BufReader::new(injector.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut said: Vec<String> = progress.by_ref().take(3).collect();
    drop(hosts.shares.remove(6));
    said.extend(progress);
    assert!(injector.0.wait().unwrap().success(), "{said:#?}");

    let figures: Value = serde_json::from_slice(&fs::read(hosts.dir.path().join("figures.json")).unwrap()).unwrap();
    assert_eq!((&figures["messages_output"], &figures["relays"]), (&3000.into(), &40.into()));
    assert!(figures["machines_that_carried_payload"].as_u64() >= Some(5));
    assert!(figures["honest_relay_rss_max_mib"].as_f64() > Some(0.0));
    assert!(figures["wait_p50_ms"].as_f64() >= figures["honest_rtt_ms"].as_f64(), "the delays were not in force");
    assert_eq!(figures["seconds"].as_array().unwrap().last().unwrap()["out_of_touch"], serde_json::json!([6]));
}

#[test]
fn a_run_ends_with_the_host_of_an_endpoint() {
    let mut hosts = Hosts::start(&Recipe::across(3, SPREAD, Load::steady(60.0, 10.0)).build());
    let mut injector = hosts.conduct("secret");
    let mut progress = BufReader::new(injector.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    progress.next();
    drop(hosts.shares.remove(1));
    assert!(progress.last().unwrap().ends_with("the host of the receiver has ended"));
}

/// The sender can go on only if both that were lost take part again.
#[test]
fn the_hosts_of_two_members_come_back_with_a_kept_and_an_empty_disk() {
    let mut hosts = Hosts::start(&Recipe::across(4, SPREAD, Load::steady(4.0, 200.0)).members(Members::THREE).build());
    let mut injector = hosts.conduct("secret");
    let mut progress = BufReader::new(injector.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut said = Vec::from_iter(progress.next());
    hosts.shares.drain(..2);
    said.extend(progress.next());
    fs::remove_dir_all(hosts.dir.path().join("1")).unwrap();
    let _again = [hosts.share(0, &["--again", "kept"]), hosts.share(1, &["--again", "empty"])];
    said.extend(progress);
    assert!(injector.0.wait().unwrap().success(), "{said:#?}");
}

#[test]
fn a_host_hangs_up_on_all_but_the_injector() {
    let mut hosts = Hosts::start(&Recipe::across(2, SPREAD, Load::steady(1.0, 1.0)).build());
    let mut complaints = BufReader::new(hosts.shares[2].0.stderr.take().unwrap()).lines().map(Result::unwrap);

    let mut stranger = TcpStream::connect(&hosts.addresses[2]).unwrap();
    stranger.write_all(br#"[{"do":"kill","nodes":["r0"]}]"#).unwrap();
    stranger.read_to_end(&mut Vec::new()).ok();
    assert!(complaints.next().unwrap().contains("corrupt message"));

    fs::write(hosts.dir.path().join("guess"), [0; 32]).unwrap();
    let _impostor = hosts.conduct("guess");
    assert!(complaints.next().unwrap().contains("alert"));
}

impl Hosts {
    fn start(workload: &Workload) -> Hosts {
        let (dir, network) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| rand::random_range(1..255)));
        let address = |host| format!("127.{}.{}.{host}:7000", network[0], network[1]);
        let addresses: Vec<String> = (1..=2 * workload.members.count() as u32 + SPREAD.machines).map(address).collect();
        fs::write(dir.path().join("hosts"), addresses.join("\n")).unwrap();
        fs::write(dir.path().join("secret"), rand::random::<[u8; 32]>()).unwrap();
        workload.write(dir.path()).unwrap();

        let mut hosts = Hosts { shares: Vec::new(), addresses, dir };
        hosts.shares = (0..hosts.addresses.len()).map(|index| hosts.share(index, &[])).collect();
        for share in &mut hosts.shares {
            let said = BufReader::new(share.0.stdout.as_mut().unwrap()).lines().next();
            assert!(said.is_some(), "{:?}", std::io::read_to_string(share.0.stderr.take().unwrap()));
        }
        hosts
    }

    fn share(&self, index: usize, options: &[&str]) -> Process {
        let index = index.to_string();
        let own = ["--topology", "topology.json", "--index", &index, "--dir", &index];
        self.spawn(&[&["host"], &COMMON[..], &own, options].concat())
    }

    fn conduct(&self, secret: &str) -> Process {
        self.spawn(&[&["conduct"], &COMMON[..3], &[secret, "--workload", ".", "--json", "figures.json"]].concat())
    }

    fn spawn(&self, args: &[&str]) -> Process {
        let mut command = Command::new(PROGRAM);
        Process(
            command.current_dir(&self.dir).args(args).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap(),
        )
    }
}
