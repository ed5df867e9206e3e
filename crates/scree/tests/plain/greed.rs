//! Clients that take all that they can: calls, memory and file descriptors.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use scree_api::PAYLOAD_BYTES_MAX;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{ReadRequest, SubmitRequest};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConnection, StreamOwned};
use tokio_stream::StreamExt;
use tonic::codegen::http::Request;

use crate::access::{client, guarded_mesh, tls_config};
use crate::clients::{channel, ready_mesh, request, submit};
use crate::mesh::{Mesh, Process, lines, wait_until};

pub const SUBMIT: &str = "scree.v1.Sender/Submit";
const READ: &str = "scree.v1.Receiver/Read";
const HEALTH: &str = "grpc.health.v1.Health/Check";

type Call = (ResponseFuture, SendStream<Bytes>);

/// Returns the options of an honest producer. `onlooker` may only read, and `rival` only submit.
pub fn running_mesh() -> (Mesh, String) {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let [plant, ..] = [("plant", "--submit *"), ("rival", "--submit rival"), ("onlooker", "--read")]
        .map(|(name, rights)| client(&mesh, name, rights));
    mesh.succeed(&format!("send {plant}"), "ready\n");
    (mesh, plant)
}

/// It takes none of the answers' data.
async fn connect(mesh: &Mesh, node: &str, client: Option<&str>) -> SendRequest<Bytes> {
    connect_with_window(mesh, node, client, 0).await
}

pub async fn connect_with_window(mesh: &Mesh, node: &str, client: Option<&str>, bytes: u32) -> SendRequest<Bytes> {
    let (socket, mut builder) =
        (tokio::net::TcpStream::connect(mesh.api(node)).await.unwrap(), h2::client::Builder::new());
    builder.initial_window_size(bytes);
    let Some(client) = client else {
        let (calls, connection) = builder.handshake(socket).await.unwrap();
        tokio::spawn(connection);
        return calls;
    };
    let tls = TlsConnector::from(tls_config(mesh, client)).connect(mesh.api(node).ip().into(), socket);
    let (calls, connection) = builder.handshake(tls.await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    calls
}

/// `None` once the endpoint has hung up.
pub async fn open(calls: &SendRequest<Bytes>, method: &str) -> Option<Call> {
    let request = Request::post(format!("http://scree/{method}")).header("content-type", "application/grpc");
    calls.clone().ready().await.ok()?.send_request(request.body(()).unwrap(), false).ok()
}

/// Returns once the endpoint has answered its headers.
async fn call(calls: &SendRequest<Bytes>, method: &str, message: impl prost::Message) -> Option<Call> {
    let (mut response, mut requests) = open(calls, method).await?;
    requests.send_data(framed(message), true).ok()?;
    (&mut response).await.ok().map(|_| (response, requests))
}

pub fn framed(message: impl prost::Message) -> Bytes {
    [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat().into()
}

pub fn start_with_files(mesh: &Mesh, node: &str, files: usize) -> Process {
    let limited = format!("ulimit -n {files}; exec \"$0\" {node} --config {node}/config.toml 2> {node}.log");
    let mut shell = Command::new("sh");
    Process(shell.args(["-c", &limited, env!("CARGO_BIN_EXE_scree")]).current_dir(mesh.path("")).spawn().unwrap())
}

pub fn peak_mib(mesh: &mut Mesh, node: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", mesh.process(node).id())).unwrap();
    status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_certificate_takes_all_calls() {
    for name in ["onlooker", "rival"] {
        let (mesh, plant) = running_mesh();
        let connections = [connect(&mesh, "sender", Some(name)).await, connect(&mesh, "sender", Some(name)).await];
        let mut calls = Vec::new();
        for connection in connections.iter().cycle().take(16_000) {
            calls.extend(open(connection, SUBMIT).await);
        }
        for (response, _) in &mut calls {
            response.await.ok();
        }
        mesh.succeed(&format!("send {plant}"), "open\n");
    }
}

#[tokio::test]
async fn calls_that_have_ended_count_until_their_answers_are_taken() {
    let (mesh, _) = running_mesh();
    let (connection, mut calls) = (connect(&mesh, "sender", Some("onlooker")).await, Vec::new());
    while let Some(call) = call(&connection, HEALTH, ()).await {
        calls.push(call);
        assert!(calls.len() < 2000);
    }
}

#[tokio::test]
async fn unfinished_requests_take_little_memory() {
    let (mut mesh, plant) = running_mesh();
    let unfinished = Bytes::from([&[0][..], &4_000_000u32.to_be_bytes(), &[0; 3_999_999]].concat());
    let mut calls = Vec::new();
    for (node, name, method) in [
        ("sender", "rival", SUBMIT),
        ("sender", "onlooker", SUBMIT),
        ("sender", "rival", HEALTH),
        ("receiver", "rival", READ),
    ] {
        let connection = connect(&mesh, node, Some(name)).await;
        for _ in 0..150 {
            let mut call = open(&connection, method).await.unwrap();
            call.1.send_data(unfinished.clone(), false).unwrap();
            calls.push(call);
        }
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    mesh.succeed(&format!("send {plant}"), &lines(1..=3000));
    let peaks = ["sender", "receiver"].map(|node| peak_mib(&mut mesh, node));
    assert!(peaks.iter().all(|&mib| mib < 300), "{peaks:?} MiB");
}

#[tokio::test]
async fn a_call_keeps_nothing_of_a_long_request() {
    let mut mesh = ready_mesh();
    let (mut client, mut calls) = (SenderClient::new(channel(&mesh, "sender").await), Vec::new());
    let long_name = SubmitRequest { producer: "p".repeat(1 << 20), ..request("", 1, 1, 1) };
    for refused in [request("p", 7, 16, PAYLOAD_BYTES_MAX), long_name].iter().cycle().take(600) {
        let requests = tokio_stream::once(refused.clone()).chain(tokio_stream::pending());
        let mut answers = client.submit(requests).await.unwrap().into_inner();
        assert!(answers.message().await.unwrap().unwrap().refusal.is_some());
        calls.push(answers);
    }
    let peak = peak_mib(&mut mesh, "sender");
    assert!(peak < 200, "{peak} MiB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn many_long_requests_on_one_narrow_connection_are_all_taken() {
    let mesh = ready_mesh();
    // They leave the next one the least window.
    let _earlier: Vec<_> = (0..200).map(|_| TcpStream::connect(mesh.api("sender")).unwrap()).collect();
    let client = SenderClient::new(channel(&mesh, "sender").await);
    let (start, mut calls) = (tokio::sync::watch::Sender::new(false), Vec::new());
    // Each is refused, which spares the disk.
    let long = request("p", 7, 16, PAYLOAD_BYTES_MAX);
    for _ in 0..200 {
        let (mut start, long) = (start.subscribe(), long.clone());
        let requests = futures_util::stream::once(async move { start.changed().await.map(|()| long).unwrap() });
        calls.push(client.clone().submit(requests).await.unwrap().into_inner());
    }
    start.send_replace(true);
    for answers in &mut calls {
        assert!(answers.message().await.unwrap().unwrap().refusal.is_some());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_readers_of_short_messages_take_little_memory_and_stop_no_other() {
    let mut mesh = ready_mesh();
    submit(&mesh, vec![request("p", 1, 190_000, 0)]).await.unwrap();
    let (connection, mut calls) = (connect(&mesh, "receiver", None).await, Vec::new());
    for _ in 0..100 {
        calls.push(call(&connection, READ, ReadRequest { from_position: 2, ..ReadRequest::default() }).await.unwrap());
    }
    assert!(mesh.succeed("read --from 2", "") == "\n".repeat(190_000));
    let peak = peak_mib(&mut mesh, "receiver");
    assert!(peak < 400, "{peak} MiB");
}

#[test]
fn connections_leave_descriptors_for_the_log_and_for_a_reload() {
    let mut mesh = guarded_mesh();
    mesh.configure_stream(|stream| stream.segment_bytes = 100_000);
    ["r0", "r1", "sender"].into_iter().for_each(|node| mesh.start(node));
    let receiver = start_with_files(&mesh, "receiver", 400);
    let (plant, scada) = (client(&mesh, "plant", "--submit *"), client(&mesh, "scada", "--read"));
    client(&mesh, "hog", "--read");
    mesh.succeed(&format!("send {plant}"), "ready\n");
    let connect = |_| {
        let mut stream = greet(&mesh, "receiver", "hog");
        stream.sock.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        stream.write_all(b"PRI").ok().map(|()| stream)
    };
    let _connections: Vec<_> = (0..400).map_while(connect).collect();
    mesh.succeed(&format!("send {plant}"), &lines(1..=3000));
    assert!(mesh.succeed(&format!("read --from 2 {scada}"), "") == lines(1..=3000));
    rustix::process::kill_process(rustix::process::Pid::from_child(&receiver.0), rustix::process::Signal::HUP).unwrap();
    wait_until("it has reloaded", || mesh.log("receiver").contains("reloaded serial"));
}

#[test]
fn a_rush_of_silent_callers_does_not_displace_a_handshake() {
    scree_node::process::raise_file_limit().unwrap();
    let (mesh, _) = running_mesh();
    let mut honest = greet(&mesh, "sender", "plant");
    honest.sock.peek(&mut [0]).unwrap();
    let _rush: Vec<_> = (0..1100).map(|_| TcpStream::connect(mesh.api("sender")).unwrap()).collect();
    // Callers are taken in turn, so an answer to this one shows that the rush is in.
    greet(&mesh, "sender", "plant").sock.peek(&mut [0]).unwrap();
    honest.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").and_then(|()| honest.read_exact(&mut [0])).unwrap();
}

#[tokio::test]
async fn a_revoked_client_that_keeps_quiet_loses_its_connection() {
    let (mesh, _) = running_mesh();
    let serial = mesh.succeed("access issue stolen --dir pki --read", "")["serial ".len()..].trim().to_owned();
    let (_, mut requests) = call(
        &connect(&mesh, "receiver", Some("stolen")).await,
        READ,
        ReadRequest { from_position: 2, ..ReadRequest::default() },
    )
    .await
    .unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    mesh.configure("receiver", |config| config.endpoint.as_mut().unwrap().tls.as_mut().unwrap().revoked.push(serial));
    mesh.hang_up("receiver", "cut off the client CN=stolen");
    let end = std::future::poll_fn(|context| requests.poll_reset(context));
    assert!(tokio::time::timeout(Duration::from_secs(30), end).await.is_ok(), "it is still connected");
}

/// The kernel's table shows the timer that is running, and 2 is that of its probes.
#[test]
fn a_quiet_connection_to_the_admin_address_is_probed() {
    let mut mesh = Mesh::init();
    mesh.start("sender");
    let viewer = TcpStream::connect(mesh.config("sender").endpoint.unwrap().admin).unwrap();
    wait_until("it has a timer", || kernels_view(&viewer).is_some_and(|fields| fields[5].starts_with("02")));
}

/// The fields that the kernel's table has for the other end of this connection.
pub fn kernels_view(socket: &TcpStream) -> Option<Vec<String>> {
    let ports = [socket.peer_addr(), socket.local_addr()].map(|address| format!(":{:04X}", address.unwrap().port()));
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let mut lines = table.lines().map(|line| line.split_whitespace().map(str::to_owned).collect::<Vec<_>>());
    lines.find(|fields| fields[1].ends_with(&ports[0]) && fields[2].ends_with(&ports[1]))
}

/// Has sent the first message of TLS.
pub fn greet(mesh: &Mesh, node: &str, client: &str) -> StreamOwned<ClientConnection, TcpStream> {
    let mut tls = ClientConnection::new(tls_config(mesh, client), mesh.api(node).ip().into()).unwrap();
    let mut socket = TcpStream::connect(mesh.api(node)).unwrap();
    tls.write_tls(&mut socket).unwrap();
    StreamOwned::new(tls, socket)
}
