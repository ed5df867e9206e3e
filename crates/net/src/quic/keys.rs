//! TLS as QUIC uses it, with keys that put each packet through the [screen](super::screen).

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use quinn_proto::crypto::{
    ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig, Session,
    UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError};

use super::acks;
use super::fates::Recorder;
use super::screen::{Stage, is_ordinary};

/// Under each key of a handshake. An honest end that is not answered repeats itself two dozen times.
const HANDSHAKE_PACKETS_MAX: u32 = 128;
/// A peer may skip numbers, and QUIC cannot acknowledge one of 62 bits.
const PACKET_NUMBER_MAX: u64 = 1 << 48;
/// Takes the place of a packet that is refused. No frame is of this kind, so QUIC ends the connection.
const REFUSAL: &[u8] = &[0x3f];

pub(super) struct Screened<T>(pub T, pub Recorder);

struct ScreeningKey {
    key: Box<dyn PacketKey>,
    handshake_packets: AtomicU32,
    recorder: Recorder,
}

impl PacketKey for ScreeningKey {
    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        self.key.decrypt(number, header, payload)?;
        let stage = if header[0] & 0x80 == 0 { Stage::Data } else { Stage::Handshake };
        let is_surplus =
            stage == Stage::Handshake && self.handshake_packets.fetch_add(1, Relaxed) >= HANDSHAKE_PACKETS_MAX;
        if is_surplus || number > PACKET_NUMBER_MAX || !is_ordinary(stage, payload) {
            *payload = REFUSAL.into();
        } else if stage == Stage::Handshake {
            // A piece that comes early is kept, and must not keep all that came with it.
            *payload = payload[..].into();
        } else {
            self.recorder.note_arrival(number);
        }
        Ok(())
    }

    fn encrypt(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        self.key.encrypt(number, packet, header_bytes);
    }

    fn tag_len(&self) -> usize {
        self.key.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.key.integrity_limit()
    }
}

impl<T> Screened<T> {
    fn screening(&self, KeyPair { local, remote }: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        let remote = ScreeningKey { key: remote, handshake_packets: AtomicU32::new(0), recorder: self.1.clone() };
        KeyPair { local, remote: Box::new(remote) }
    }

    fn all_screening(&self, Keys { header, packet }: Keys) -> Keys {
        Keys { header, packet: self.screening(packet) }
    }
}

impl Session for Screened<Box<dyn Session>> {
    /// No node asks for a retry. Its token would go into each first packet, and could leave no room for what is due.
    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.all_screening(self.0.initial_keys(id, side))
    }

    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        self.0.write_handshake(buffer).map(|keys| self.all_screening(keys))
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.0.next_1rtt_keys().map(|keys| self.screening(keys))
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.0.read_handshake(bytes)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.0.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.0.peer_identity()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.0.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.0.transport_parameters()
    }

    fn export_keying_material(&self, _: &mut [u8], _: &[u8], _: &[u8]) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

impl<T: ClientConfig> ClientConfig for Screened<Arc<T>> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Box::new(Screened(
            self.0.clone().start_session(version, name, &with_ack_delay(parameters))?,
            self.1.clone(),
        )))
    }
}

/// A dialler's. The library has no setting for `max_ack_delay` (RFC 9000, section 18.2).
fn with_ack_delay(parameters: &TransportParameters) -> TransportParameters {
    let [high, low] = (acks::delay_max(Side::Client).as_millis() as u16).to_be_bytes();
    let mut bytes = vec![0x0b, 2, 0x40 | high, low];
    parameters.write(&mut bytes);
    TransportParameters::read(Side::Server, &mut &bytes[..]).expect("they are our own")
}

impl<T: ServerConfig> ServerConfig for Screened<Arc<T>> {
    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        Box::new(Screened(self.0.clone().start_session(version, parameters), self.1.clone()))
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id).map(|keys| self.all_screening(keys))
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}
