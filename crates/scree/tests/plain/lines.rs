//! Bad lines between a client and its endpoint.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use scree_api::v1::ReadRequest;
use scree_api::v1::receiver_client::ReceiverClient;

use crate::mesh::{Mesh, PATIENCE, Process, lines, wait_until};

/// An address that leads to `far` at this rate each way.
fn narrow_line(far: SocketAddr, kbit_s: f64) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for near in listener.incoming() {
            let (near, far) = (near?, TcpStream::connect(far)?);
            for (from, to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                std::thread::spawn(move || {
                    trickle(&from, &to, kbit_s).ok();
                    to.shutdown(Shutdown::Both)
                });
            }
        }
        io::Result::Ok(())
    });
    address
}

fn trickle(mut from: &TcpStream, mut to: &TcpStream, kbit_s: f64) -> io::Result<()> {
    let mut buffer = [0; 3200];
    while let bytes @ 1.. = from.read(&mut buffer)? {
        std::thread::sleep(Duration::from_secs_f64(bytes as f64 / 125.0 / kbit_s));
        to.write_all(&buffer[..bytes])?;
    }
    Ok(())
}

#[tokio::test]
async fn a_producer_gets_through_a_narrow_line() {
    let mesh = Mesh::running();
    let channel = scree_api::connect(&narrow_line(mesh.api("sender"), 256.0).to_string()).await.unwrap();
    let producer = scree_api::Producer::start(channel, "plant".into());
    for _ in 0..400 {
        producer.send(vec![b'x'; 1000].into()).await.unwrap();
    }
    tokio::time::timeout(PATIENCE, producer.finish()).await.unwrap().unwrap();
}

#[test]
fn a_reader_gets_through_a_narrow_line() {
    let mesh = Mesh::running();
    mesh.succeed("send", &lines(1..=300));
    let read = |kbit_s: f64| {
        let mut read = mesh.command(&format!("read --at {}", narrow_line(mesh.api("receiver"), kbit_s)));
        Process(read.stdout(File::create(mesh.path(&kbit_s.to_string())).unwrap()).spawn().unwrap())
    };
    let (_reads, output) = ([256.0, 40.0].map(read), |name| std::fs::read_to_string(mesh.path(name)).unwrap());
    wait_until("all is read", || output("256") == lines(1..=300));
    wait_until("the narrowest line carries some", || output("40").starts_with(&lines(1..=10)));
}

/// The message needs 16 s, and the client's ping waits behind it.
#[tokio::test]
async fn the_longest_message_gets_through_the_narrowest_line() {
    let mesh = Mesh::running();
    mesh.succeed("send", &("x".repeat(scree_api::PAYLOAD_BYTES_MAX) + "\n"));
    let channel = scree_api::connect(&narrow_line(mesh.api("receiver"), 32.0).to_string()).await.unwrap();
    let mut reader = scree_api::Reader::new(channel, ReadRequest { from_position: 1, ..ReadRequest::default() });
    tokio::time::timeout(PATIENCE / 2, reader.next_batch()).await.expect("the message gets through").unwrap();
}

/// The request needs 8 s, in which nothing comes back.
#[tokio::test]
async fn the_longest_message_is_submitted_through_a_narrow_line() {
    let mesh = Mesh::running();
    let channel = scree_api::connect(&narrow_line(mesh.api("sender"), 64.0).to_string()).await.unwrap();
    let producer = scree_api::Producer::start(channel, "plant".into());
    producer.send(vec![b'x'; scree_api::PAYLOAD_BYTES_MAX].into()).await.unwrap();
    tokio::time::timeout(PATIENCE, producer.finish()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_reader_gives_up_an_endpoint_that_has_gone_silent() {
    let mut mesh = Mesh::running();
    let channel = scree_api::connect(&mesh.api("receiver").to_string()).await.unwrap();
    let request = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let mut call = ReceiverClient::new(channel).read(request).await.unwrap().into_inner();
    kill_process(Pid::from_child(mesh.process("receiver")), Signal::STOP).unwrap();
    tokio::time::timeout(PATIENCE, call.message()).await.unwrap().unwrap_err();
}

#[test]
fn a_tls_handshake_that_is_never_answered_is_given_up() {
    let (mesh, frozen) = (Mesh::init(), TcpListener::bind("127.0.0.1:0").unwrap());
    mesh.succeed("access init --dir pki", "");
    mesh.succeed("access issue client --dir pki --read", "");
    let tls = "--ca pki/ca.crt --cert pki/client.crt --key pki/client.key";
    Process::start(&mesh, &format!("read --at {} {tls}", frozen.local_addr().unwrap())).fail("cannot reach");
}
