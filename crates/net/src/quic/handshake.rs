//! Who may connect, and with what settings.
//!
//! The first connection id of a call stands in for TCP's preamble: it holds the caller's name and part of the link's
//! pass, so the callee knows which key to pin before it does any costly work.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::congestion::BbrConfig;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{ClientConfig, ConnectionId, ServerConfig, TransportConfig, VarInt};
use scree_base::{NodeId, PublicKey, decode, encode};
use subtle::ConstantTimeEq;

use crate::Identity;
use crate::preamble::Preambles;
use crate::tls::Tls;

/// More than the machine leaves unanswered on a link, so flow control never holds it back.
const WINDOW_BYTES: u32 = 6 << 20;
/// Fills a 1,500-byte packet, also over IPv6. A smaller path is found out as a black hole.
const DATAGRAM_BYTES: u16 = 1452;
/// QUIC's own guess is 333 ms, which makes a lost first packet cost a second.
const FIRST_RTT: Duration = Duration::from_millis(30);

type ShortPass = [u8; 8];
type Nonce = [u8; 8];

pub(super) struct Handshakes {
    pub identity: Identity,
    tls: Tls,
    preambles: Preambles,
    transport: Arc<TransportConfig>,
}

impl Handshakes {
    pub fn new(identity: Identity) -> Handshakes {
        let (tls, preambles) = (Tls::new(&identity.key), Preambles::new(identity.clone()));
        Handshakes { identity, tls, preambles, transport: Arc::new(transport()) }
    }

    pub fn client(&mut self, callee: NodeId) -> io::Result<ClientConfig> {
        let tls = self.tls.client_config(&self.key(callee)?).map_err(io::Error::other)?;
        let pass = self.short_pass(callee).ok_or_else(|| io::Error::other("it is no neighbour"))?;
        let id = ConnectionId::new(&encode(&(self.identity.charter.node, pass, rand::random::<Nonce>())));
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).map_err(io::Error::other)?));
        config.transport_config(self.transport.clone()).initial_dst_cid_provider(Arc::new(move || id));
        Ok(config)
    }

    pub fn caller(&mut self, first_id: &ConnectionId) -> Option<NodeId> {
        let (caller, pass, _) = decode::<(NodeId, ShortPass, Nonce)>(first_id).ok()?;
        bool::from(self.short_pass(caller)?.ct_eq(&pass)).then_some(caller)
    }

    pub fn server(&self, caller: NodeId) -> io::Result<Arc<ServerConfig>> {
        let tls = self.tls.server_config(&self.key(caller)?).map_err(io::Error::other)?;
        let crypto = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
        let mut config = ServerConfig::with_crypto(Arc::new(crypto));
        config.transport_config(self.transport.clone()).migration(false);
        Ok(Arc::new(config))
    }

    fn key(&self, node: NodeId) -> io::Result<PublicKey> {
        Ok(self.identity.charter.keys(node).ok_or_else(|| io::Error::other("its key is not known"))?.signing)
    }

    fn short_pass(&mut self, peer: NodeId) -> Option<ShortPass> {
        self.preambles.pass(peer).ok()?.first_chunk().copied()
    }
}

/// BBR is the reason for having QUIC at all: CUBIC takes every lost packet for congestion (`journal/tcp-or-quic.md`).
fn transport() -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(1))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(WINDOW_BYTES.into())
        .send_window(WINDOW_BYTES.into())
        .max_idle_timeout(None)
        .congestion_controller_factory(Arc::new(BbrConfig::default()))
        .initial_rtt(FIRST_RTT)
        .initial_mtu(DATAGRAM_BYTES);
    config
}
