//! What a node's link port does with datagrams.

#[allow(dead_code, reason = "the tests of `scree-net` use the rest")]
#[path = "../../../net/src/quic/tests/packets.rs"]
mod packets;

use std::net::UdpSocket;
use std::time::Duration;

use scree_base::NodeId;
use scree_net::quic::{Cut, Protector};
use scree_net::{Cookie, Identity, Preambles};
use tokio_rustls::rustls::{self, Side};

use self::packets::{OWN_ID, PING, first_id, first_packet, initial, initial_keys};
use crate::mesh::Mesh;

#[test]
fn a_node_that_is_set_to_tcp_does_not_listen_for_quic() {
    let mut mesh = Mesh::init();
    for node in ["r0", "sender"] {
        mesh.start(node);
        UdpSocket::bind(mesh.config(node).listen).expect("nobody has the port");
    }
}

/// QUIC writes a warning of its own for each first packet whose token differs from that of the very first.
#[test]
fn wrong_tokens_do_not_fill_the_log() {
    let mut mesh = Mesh::empty("auto");
    mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
    mesh.start("r1");
    let (corrupt, socket) = (mesh.config("r0").identity().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect(mesh.config("r1").listen).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let id = first_id(&corrupt, NodeId::relay(1));
    let (keys, mut protector) = (initial_keys(&id, Side::Client).local, Protector::default());
    let mut send = |bytes: &[u8]| {
        let group = protector.protect(&mut bytes.to_vec(), Cut::default());
        group.datagrams().for_each(|datagram| _ = socket.send(datagram).unwrap());
        socket.recv(&mut [0; 1500]).expect("the ping is acknowledged");
    };
    send(&first_packet(&id, vec![PING], &keys));
    let token = |number| if number < 100 { &[1][..] } else { &[] };
    send(
        &(1..=100).flat_map(|number| initial((&id, OWN_ID), token(number), number, &[PING], &keys)).collect::<Vec<_>>(),
    );
    // The log is written by a thread of its own, and in order.
    mesh.hang_up("r1", "reloaded serial");
    assert!(mesh.log("r1").lines().count() < 20);
}
