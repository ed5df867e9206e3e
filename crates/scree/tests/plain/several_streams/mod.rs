//! Streams beside `main`, as gRPC clients see them.

mod ageing;
mod commands;
mod groups;
mod growth;
mod isolation;
mod opening;
mod stories;

use std::fs;
use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{DescribeRequest, ReadRequest, SubmitRequest, SubmitResponse};
use scree_api::{Tls, connect_with};
use scree_node::{Config, StreamConfig};
use tonic::{Code, Status};

use crate::access::{client, guard};
use crate::clients::{channel, request};
use crate::mesh::{Mesh, wait_until};

/// Each with the site that sends it, and the one that receives it.
const STREAMS: [(&str, &str, &str); 3] =
    [("main", "sender", "receiver"), ("history", "sender", "receiver"), ("results", "receiver", "sender")];

fn declare(mesh: &Mesh) {
    let mut topology: serde_json::Value =
        serde_json::from_slice(&fs::read(mesh.path("topology.json")).unwrap()).unwrap();
    topology["streams"] =
        serde_json::json!({"history": {"from": "sender"}, "results": {"from": "receiver", "class": "live"}});
    fs::write(mesh.path("topology.json"), topology.to_string()).unwrap();
}

fn init() -> Mesh {
    let mesh = Mesh::empty("tcp");
    declare(&mesh);
    mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
    mesh
}

/// Each stream has saved one message.
fn running() -> Mesh {
    let mut mesh = init();
    mesh.start_all();
    STREAMS.into_iter().for_each(|(name, from, _)| drop(save(&mesh, from, name, 1)));
    mesh
}

/// Restarts the site without that stream, and gives its part of the config.
fn leave_out(mesh: &mut Mesh, site: &'static str, name: &str) -> StreamConfig {
    let mut own = None;
    mesh.kill(site);
    mesh.configure(site, |config| own = config.endpoint.as_mut().unwrap().streams.remove(name));
    mesh.start(site);
    own.unwrap()
}

fn message(stream: &str, seq: u64) -> SubmitRequest {
    SubmitRequest { stream: stream.into(), payloads: vec![format!("{stream} {seq}").into()], ..request("p", seq, 0, 0) }
}

/// Gives the last answer.
#[tokio::main(flavor = "current_thread")]
async fn submit(mesh: &Mesh, site: &str, requests: Vec<SubmitRequest>) -> Result<SubmitResponse, Status> {
    let (name, mut client) = (requests[0].stream.clone(), SenderClient::new(channel(mesh, site).await));
    let (mut call, mut last) = (client.submit(tokio_stream::iter(requests)).await?.into_inner(), None);
    while let Some(answer) = call.message().await? {
        assert_eq!(answer.stream, name);
        last = Some(answer);
    }
    Ok(last.expect("each request is answered"))
}

#[tokio::main(flavor = "current_thread")]
async fn read(mesh: &Mesh, site: &str, name: &str) -> Result<Vec<String>, Status> {
    let mut client = ReceiverClient::new(channel(mesh, site).await);
    assert_eq!(client.describe(DescribeRequest { stream: name.into() }).await?.into_inner().stream, name);
    let request = ReadRequest { stream: name.into(), from_position: 1, stop_at_end: true, ..ReadRequest::default() };
    let (mut call, mut payloads) = (client.read(request).await?.into_inner(), Vec::new());
    while let Some(answer) = call.message().await? {
        assert_eq!(answer.stream, name);
        payloads.extend(answer.messages.iter().map(|it| String::from_utf8_lossy(&it.payload).into_owned()));
    }
    Ok(payloads)
}

/// Gives the receipt.
fn save(mesh: &Mesh, site: &str, name: &str, seq: u64) -> Vec<u8> {
    let mut receipt = None;
    wait_until(&format!("{name} saves {seq}"), || {
        receipt = submit(mesh, site, vec![message(name, seq)]).ok().filter(|it| it.saved_through == seq);
        receipt.is_some()
    });
    receipt.unwrap().receipt.into()
}

#[test]
fn each_stream_has_its_own_messages_and_receipts_and_is_backfilled_after_a_lost_disk() {
    let mut mesh = init();
    mesh.start_all();
    for (name, from, _) in STREAMS {
        fs::write(mesh.path("receipt"), save(&mesh, from, name, 1)).unwrap();
        for (asked, ..) in STREAMS {
            let verified = mesh.run(&format!("receipt verify --root-key root.pub --stream {asked} receipt"), "");
            assert_eq!(verified.status.success(), asked == name, "{name} as {asked}");
        }
    }
    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    mesh.start("receiver");
    for (name, from, to) in STREAMS {
        save(&mesh, from, name, 2);
        wait_until("all is read", || {
            read(&mesh, to, name).is_ok_and(|it| it == [1, 2].map(|seq| format!("{name} {seq}")))
        });
    }
}

#[test]
fn a_call_for_the_wrong_stream_or_site_is_refused() {
    let mut mesh = init();
    mesh.start_all();
    save(&mesh, "sender", "history", 1);
    let submitted = |site, names: &[&str]| submit(&mesh, site, names.iter().map(|it| message(it, 2)).collect());
    assert_eq!(submitted("sender", &["nothing"]).unwrap_err().code(), Code::NotFound);
    assert_eq!(submitted("sender", &["results"]).unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(submitted("receiver", &[""]).unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(submitted("sender", &["history", "main"]).unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(read(&mesh, "receiver", "nothing").unwrap_err().code(), Code::NotFound);
    assert_eq!(read(&mesh, "sender", "history").unwrap_err().code(), Code::FailedPrecondition);
}

/// `main` is well throughout, and `history` has a message that the receiver cannot take.
#[test]
fn neither_the_status_nor_a_drain_overlooks_a_stream() {
    let mut mesh = running();
    let at = ["sender", "receiver"].map(|site| format!("--at {}", mesh.config(site).endpoint.unwrap().admin));
    let is_well = |mesh: &Mesh, site: usize| mesh.run(&format!("status {}", at[site]), "").status.success();
    wait_until("both are well", || is_well(&mesh, 0) && is_well(&mesh, 1));

    let history = leave_out(&mut mesh, "receiver", "history");
    save(&mesh, "sender", "main", 2);
    assert!(!is_well(&mesh, 0));
    mesh.await_findings("receiver", &["stream_left_out"]);
    mesh.succeed(&format!("status --stream main {}", at[0]), "");
    assert!(accept(&mesh, "history", 2));
    mesh.fail(&format!("drain --wait 1 {}", at[0]), "", "may still be unsaved");
    assert!(!accept(&mesh, "history", 3));

    mesh.kill("receiver");
    mesh.configure("receiver", |config| {
        config.endpoint.as_mut().unwrap().streams.extend([("history".into(), history)])
    });
    mesh.start("receiver");
    at.iter().for_each(|at| drop(mesh.succeed(&format!("drain {at}"), "")));
    assert_eq!(read(&mesh, "receiver", "history").unwrap(), ["history 1", "history 2"]);
    assert!(submit(&mesh, "receiver", vec![message("results", 2)]).is_ok_and(|it| it.refusal.is_some()));
}

#[test]
fn a_stream_that_a_config_leaves_out_is_known_from_the_far_site_or_from_either_folder() {
    let mut mesh = running();
    let drain = format!("drain {}", mesh.at(&["sender"]));
    // Both sites run alike, and only their folders show that the stream has been there.
    ["sender", "receiver"].into_iter().for_each(|site| drop(leave_out(&mut mesh, site, "history")));
    for (folder, reasons) in [("data", "stream_left_out"), ("config.anchor", "streams_differ")] {
        mesh.kill("sender");
        fs::remove_dir_all(mesh.path(&format!("sender/{folder}/stream-history"))).unwrap();
        mesh.start("sender");
        assert_eq!(mesh.await_findings("sender", &[reasons]).0, 1);
        mesh.fail(&drain, "", "a stream that this site does not run");
        mesh.succeed(&format!("{drain} --undo"), "");
    }
    mesh.kill("receiver");
    for folder in ["data", "config.anchor"] {
        fs::remove_dir_all(mesh.path(&format!("receiver/{folder}/stream-history"))).unwrap();
    }
    mesh.start("receiver");
    assert_eq!(["sender", "receiver"].map(|site| mesh.await_findings(site, &[]).0), [0, 0]);
}

#[test]
fn the_commands_send_read_and_confirm_in_the_stream_that_they_name() {
    let mut mesh = guard(init());
    mesh.configure("sender", |config| {
        config.endpoint.as_mut().unwrap().streams.get_mut("results").unwrap().stream.readers = vec!["desk".into()];
    });
    let [producer, reader, clerk, operator] = [
        ("producer", "--stream results,nothing --submit *"),
        ("reader", "--stream results --read --confirm desk"),
        ("clerk", "--stream results --confirm desk"),
        ("operator", "--admin"),
    ]
    .map(|(name, rights)| client(&mesh, name, rights));
    mesh.start_all();
    let send = format!("send --to {} {producer} --stream", mesh.api("receiver"));
    mesh.succeed(&format!("{send} results"), "opened\nclosed\nlocked\n");
    assert!(!mesh.fail(&format!("{send} nothing"), "a\n", "has no stream nothing").contains("clock"));

    let at = format!("--at {} --stream results", mesh.api("sender"));
    assert_eq!(mesh.succeed(&format!("read {at} {reader}"), ""), "opened\nclosed\nlocked\n");
    mesh.succeed(&format!("confirm 1 --as desk {at} {clerk}"), "");
    fs::write(mesh.path("act"), "while read -r mark rest; do echo \"$rest\" >> acted; echo $mark; done").unwrap();
    for _ in 0..2 {
        mesh.succeed(&format!("read --as desk --exclusive --marks {at} {reader} --exec sh act"), "");
        let acted = fs::read_to_string(mesh.path("acted")).unwrap();
        assert_eq!(Vec::from_iter(acted.lines().filter_map(|line| line.split('\t').nth(2))), ["closed", "locked"]);
    }
    mesh.succeed(&format!("reset-reader desk {at} {operator}"), "");
}

#[test]
fn a_right_in_one_stream_opens_no_other() {
    let mut mesh = guard(init());
    client(&mesh, "old", "--submit * --read");
    client(&mesh, "desk", "--stream history --submit p --read-stream results --read");
    mesh.start_all();
    wait_until("all streams are open", || rights_at_sender(&mesh, "old").iter().all(Option::is_some));
    // It may submit to main and to history, and read results.
    assert_eq!(rights_at_sender(&mesh, "old"), [true, false, false].map(Some));
    assert_eq!(rights_at_sender(&mesh, "desk"), [false, true, true].map(Some));
}

#[tokio::main(flavor = "current_thread")]
async fn rights_at_sender(mesh: &Mesh, name: &str) -> [Option<bool>; 3] {
    let [ca, certificate, key] = ["ca.crt".to_owned(), format!("{name}.crt"), format!("{name}.key")]
        .map(|it| fs::read(mesh.path("pki").join(it)).unwrap());
    let channel = connect_with(&mesh.api("sender").to_string(), Some(&Tls { ca, certificate, key })).await.unwrap();
    let is_allowed = |outcome: Result<(), Status>| match outcome {
        Err(status) if status.message().contains("is not open") => None,
        outcome => Some(!outcome.is_err_and(|it| it.code() == Code::PermissionDenied)),
    };
    let submit = async |stream| {
        let call = SenderClient::new(channel.clone()).submit(tokio_stream::iter([message(stream, 1)])).await;
        call?.into_inner().message().await.map(drop)
    };
    let described = ReceiverClient::new(channel.clone()).describe(DescribeRequest { stream: "results".into() }).await;
    [submit("main").await, submit("history").await, described.map(drop)].map(is_allowed)
}

/// Whether it is accepted. That does not wait for it to be saved.
#[tokio::main(flavor = "current_thread")]
async fn accept(mesh: &Mesh, name: &str, seq: u64) -> bool {
    let mut client = SenderClient::new(channel(mesh, "sender").await);
    let mut call = client.submit(tokio_stream::iter([message(name, seq)])).await.unwrap().into_inner();
    while let Some(answer) = call.message().await.ok().flatten().filter(|answer| answer.refusal.is_none()) {
        if answer.accepted_through >= seq {
            return true;
        }
    }
    false
}

/// It has only `main`, and takes that over from the sender.
fn start_successor(mesh: &Mesh, data: &str) -> Mesh {
    let mut clone = Mesh::init();
    let (original, spare) = (mesh.config("sender"), clone.config("sender"));
    fs::remove_dir_all(clone.path("sender/data")).unwrap();
    mesh.copy_folder(&mesh.path(data), &clone.path("sender/data"));
    clone.configure("sender", |config| *config = Config { listen: spare.listen, endpoint: spare.endpoint, ..original });
    clone.succeed("reinstate --overrule --config sender/config.toml", "");
    clone.start("sender");
    clone
}

#[test]
fn a_machine_without_main_leaves_the_site_to_one_that_has_it() {
    let mut mesh = running();
    mesh.kill("sender");
    mesh.copy_folder(&mesh.path("sender/data"), &mesh.path("whole"));
    mesh.start("sender");
    isolation::damage_checkpoint(&mut mesh, "sender", "data");
    mesh.start("sender");
    save(&mesh, "sender", "history", 2);
    mesh.signal("sender", Signal::STOP);
    let mut clone = start_successor(&mesh, "whole");
    clone.succeed("send", "second\n");
    clone.kill("sender");
    mesh.signal("sender", Signal::CONT);
    wait_until("it has left the mesh", || TcpStream::connect(mesh.config("sender").listen).is_err());
    assert_eq!(submit(&mesh, "sender", vec![message("history", 3)]).unwrap_err().code(), Code::Unavailable);
}

/// No other stream can hear of the successor.
#[test]
fn a_fence_of_one_stream_closes_the_intake_of_all() {
    let mut mesh = init();
    mesh.start_all();
    ["main", "history"].into_iter().for_each(|name| drop(save(&mesh, "sender", name, 1)));
    kill_process(Pid::from_child(mesh.process("sender")), Signal::STOP).unwrap();
    let mut clone = start_successor(&mesh, "sender/data");
    clone.succeed("send", "second\n");
    clone.kill("sender");

    kill_process(Pid::from_child(mesh.process("sender")), Signal::CONT).unwrap();
    wait_until("it has left the mesh", || TcpStream::connect(mesh.config("sender").listen).is_err());
    assert!(!accept(&mesh, "history", 2));
}
