//! As many honest producers as an endpoint has room for, and one more.

use bytes::{Buf, Bytes};
use futures_util::{StreamExt, stream};
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use prost::Message;
use rustix::process::{Resource, getrlimit};
use scree_api::v1::{SubmitRequest, SubmitResponse};
use tonic::{Code, Status};

use crate::access::client;
use crate::clients::{ready_mesh, request};
use crate::greed::{SUBMIT, connect_with_window, framed, open, peak_mib, running_mesh, start_with_files};
use crate::mesh::{Mesh, wait_until};

const PRODUCERS: usize = 10_000;
const CONNECTING_MAX: usize = 256;

type Producer = (SendStream<Bytes>, RecvStream);

/// Sends one message on a connection of its own, and stays.
async fn produce(mesh: &Mesh, certificate: Option<&str>, number: usize) -> Result<Producer, Status> {
    let connection = connect_with_window(mesh, "sender", certificate, 1 << 16).await;
    let (response, mut requests) = open(&connection, SUBMIT).await.unwrap();
    requests.send_data(framed(request(&format!("p{number}"), 1, 1, 1000)), false).ok();
    let response = response.await.unwrap();
    Status::from_header_map(response.headers()).map_or(Ok((requests, response.into_body())), Err)
}

/// Adds producers until one is refused, and gives the reason too.
async fn fill(mesh: &Mesh, certificate: Option<&str>) -> (Vec<Producer>, String) {
    let mut crowd = Vec::new();
    loop {
        match produce(mesh, certificate, crowd.len()).await {
            Ok(producer) => crowd.push(producer),
            Err(refusal) => {
                assert_eq!(refusal.code(), Code::Unavailable);
                return (crowd, refusal.message().to_owned());
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ten_thousand_producers_have_a_connection_each() {
    serve_a_crowd(ready_mesh(), None, "").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "its handshakes take a minute"]
async fn so_do_ten_thousand_that_share_a_certificate() {
    let (mesh, _) = running_mesh();
    let other = client(&mesh, "other", "--submit * --read");
    serve_a_crowd(mesh, Some("plant"), &other).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "its calls take five minutes"]
async fn four_million_names_and_a_full_window_fit_the_memory() {
    async fn submit(connection: &SendRequest<Bytes>, request: SubmitRequest) -> SubmitResponse {
        let (response, mut requests) = open(connection, SUBMIT).await.unwrap();
        requests.send_data(framed(request), true).unwrap();
        let mut answers = response.await.unwrap().into_body();
        let mut frame = answers.data().await.unwrap().unwrap();
        let (_is_compressed, bytes) = (frame.get_u8(), frame.get_u32());
        SubmitResponse::decode(&frame[..bytes as usize]).unwrap()
    }
    let mut mesh = ready_mesh();
    let name_all = async |lane| {
        let connection = connect_with_window(&mesh, "sender", None, 1 << 20).await;
        let calls =
            stream::iter(0..(1 << 18) - 1).map(|it| submit(&connection, request(&format!("{lane}-{it}"), 1, 1, 10)));
        calls.buffer_unordered(64).for_each(async |answer| assert_eq!(answer.refusal, None)).await;
    };
    futures_util::future::join_all((0..16).map(name_all)).await;
    mesh.succeed("send", &format!("{}\n", "x".repeat(60_000)).repeat(10_000));
    let receivers = peak_mib(&mut mesh, "receiver");
    mesh.kill("receiver");
    let (connection, mut seq) = (connect_with_window(&mesh, "sender", None, 1 << 20).await, 1);
    while submit(&connection, request("filler", seq, 16, 60_000)).await.refusal.is_none() {
        seq += 16;
    }
    let senders = peak_mib(&mut mesh, "sender");
    println!("the sender's memory peaked at {senders} MiB, and the receiver's at {receivers}");
    assert!(seq > 4000 && senders.max(receivers) < 1900);
}

/// `other` has the options of one more client.
async fn serve_a_crowd(mut mesh: Mesh, certificate: Option<&str>, other: &str) {
    scree_node::process::raise_file_limit().unwrap();
    assert!(getrlimit(Resource::Nofile).current.is_none_or(|files| files >= 20_000), "this needs `ulimit -Hn 20000`");
    let calls = stream::iter(0..PRODUCERS).map(|number| produce(&mesh, certificate, number));
    let _crowd: Vec<_> = calls.buffer_unordered(CONNECTING_MAX).map(Result::unwrap).collect().await;
    mesh.succeed(&format!("send {other}"), "late\n");
    wait_until("all is saved", || mesh.succeed(&format!("read {other}"), "").lines().count() == PRODUCERS + 2);
    let peak = peak_mib(&mut mesh, "sender");
    println!("the sender's memory peaked at {peak} MiB");
    assert!(peak < 960);
}

/// A certificate without a right here may hold little, which spares the test thousands of connections.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_client_beyond_its_share_of_the_memory_is_told_why() {
    let (mesh, plant) = running_mesh();
    let (_crowd, why) = fill(&mesh, Some("onlooker")).await;
    assert!(why.contains("for the memory"), "{why}");
    mesh.succeed(&format!("send {plant}"), "open\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_producer_beyond_the_limit_on_files_is_told_why() {
    let mut mesh = Mesh::init();
    ["r0", "r1", "receiver"].into_iter().for_each(|node| mesh.start(node));
    let _sender = start_with_files(&mesh, "sender", 200);
    wait_until("it serves", || mesh.path("sender.log").exists() && mesh.log("sender").contains("serving"));
    let (crowd, why) = fill(&mesh, None).await;
    assert!(crowd.len() == 100 && why.contains("limit on files"), "{why}, after {}", crowd.len());
    mesh.fail("send", "", "limit on files");
}
