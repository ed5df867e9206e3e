//! As many honest producers as an endpoint has room for, and one more.

use std::fs;

use futures_util::{StreamExt, stream};
use rustix::process::{Resource, getrlimit};
use scree_api::v1::SubmitResponse;
use scree_api::v1::sender_client::SenderClient;
use scree_api::{Tls, connect_with};
use tonic::{Code, Status, Streaming};

use crate::access::client;
use crate::clients::request;
use crate::greed::{peak_mib, running_mesh, start_with_files};
use crate::mesh::Mesh;

const PRODUCERS: usize = 10_000;
const CONNECTING_MAX: usize = 32;

/// Has one message saved, on a connection of its own, and stays.
async fn produce(mesh: &Mesh, tls: Option<&Tls>, number: usize) -> Result<Streaming<SubmitResponse>, Status> {
    let channel = connect_with(&mesh.api("sender").to_string(), tls).await.unwrap();
    let requests = stream::iter([request(&format!("p{number}"), 1, 1, 1000)]).chain(stream::pending());
    let mut answers = SenderClient::new(channel).submit(requests).await?.into_inner();
    while answers.message().await?.expect("the call stays open").saved_through == 0 {}
    Ok(answers)
}

/// Adds producers until one is refused.
async fn refusal(mesh: &Mesh, tls: Option<&Tls>, crowd: &mut Vec<Streaming<SubmitResponse>>) -> String {
    loop {
        match produce(mesh, tls, crowd.len()).await {
            Ok(call) => crowd.push(call),
            Err(status) => {
                assert_eq!(status.code(), Code::Unavailable, "{status}");
                return status.message().to_owned();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_thousand_producers_of_one_certificate_fit_and_one_too_many_is_told_why() {
    scree_node::process::raise_file_limit().unwrap();
    assert!(getrlimit(Resource::Nofile).current.is_none_or(|files| files >= 20_000), "this needs `ulimit -Hn 20000`");
    let (mut mesh, plant) = running_mesh();
    client(&mesh, "fleet", "--submit *");
    let [ca, certificate, key] =
        ["ca.crt", "fleet.crt", "fleet.key"].map(|name| fs::read(mesh.path("pki").join(name)).unwrap().into());
    let tls = Tls { ca, certificate, key };
    let calls = stream::iter(0..PRODUCERS).map(|number| produce(&mesh, Some(&tls), number));
    let mut crowd: Vec<_> = calls.buffer_unordered(CONNECTING_MAX).map(Result::unwrap).collect().await;
    let why = refusal(&mesh, Some(&tls), &mut crowd).await;
    assert!(why.contains("too many connections are open for the memory"), "{why}");
    mesh.succeed(&format!("send {plant}"), "another certificate still gets in\n");
    let peak = peak_mib(&mut mesh, "sender");
    println!("{} producers took {peak} MiB", crowd.len());
    assert!(peak < 1000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_producer_beyond_the_limit_on_files_is_told_why_and_gets_in_once_others_leave() {
    let mut mesh = Mesh::init();
    ["r0", "r1", "receiver"].into_iter().for_each(|node| mesh.start(node));
    let _sender = start_with_files(&mesh, "sender", 200);
    mesh.succeed("send", "ready\n");
    let mut crowd = Vec::new();
    let why = refusal(&mesh, None, &mut crowd).await;
    assert!(why.contains("limit on files") && crowd.len() >= 99, "{why}, after {}", crowd.len());
    drop(crowd);
    tokio::task::block_in_place(|| mesh.succeed("send", "late\n"));
}
