//! What a node's link port does with datagrams.

use std::net::UdpSocket;

use crate::mesh::Mesh;

#[test]
fn a_node_that_is_set_to_tcp_does_not_listen_for_quic() {
    let mut mesh = Mesh::init();
    for node in ["r0", "sender"] {
        mesh.start(node);
        UdpSocket::bind(mesh.config(node).listen).expect("nobody has the port");
    }
}
