//! TLS 1.3 between two raw Ed25519 keys (RFC 7250). Each end accepts only what its charter lists for the other.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use scree_base::{PublicKey, SecretKey};

/// What precedes the 32 bytes of an Ed25519 key in its DER forms (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Of the link protocol. A caller names all of its own in its hello (ALPN), and the callee picks the highest that it
/// shares. So that nodes can be upgraded one by one, a release keeps the highest version of the one before it.
const VERSIONS: RangeInclusive<u8> = 4..=5;

pub struct Tls {
    versions: RangeInclusive<u8>,
    provider: Arc<CryptoProvider>,
    own_key: Arc<CertifiedKey>,
}

impl Tls {
    pub fn new(key: &SecretKey) -> Tls {
        #[allow(deprecated, reason = "no post-quantum exchange, which links that carry only ciphertext can do without")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &key.seed()].concat());
        let signer = ring::sign::any_eddsa_type(&secret).expect("every seed is an Ed25519 key");
        let own_key = Arc::new(CertifiedKey::new(vec![der(&key.public().signing)], signer));
        Tls { versions: VERSIONS, provider, own_key }
    }

    pub fn client(&self, server: &[PublicKey]) -> Result<Connection, Error> {
        // A name is required, though the key alone identifies the server. An address is not sent as one.
        Ok(ClientConnection::new(Arc::new(self.client_config(server)?), Ipv4Addr::UNSPECIFIED.into())?.into())
    }

    pub fn server(&self, client: &[PublicKey]) -> Result<Connection, Error> {
        Ok(ServerConnection::new(Arc::new(self.server_config(client)?))?.into())
    }

    pub fn client_config(&self, server: &[PublicKey]) -> Result<ClientConfig, Error> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.pin(server))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.own_key.clone())));
        config.resumption = Resumption::disabled();
        config.alpn_protocols = self.protocols();
        Ok(config)
    }

    pub fn server_config(&self, client: &[PublicKey]) -> Result<ServerConfig, Error> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(self.pin(client))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.own_key.clone())));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.alpn_protocols = self.protocols();
        Ok(config)
    }

    fn protocols(&self) -> Vec<Vec<u8>> {
        self.versions.clone().rev().map(|version| format!("scree/{version}").into_bytes()).collect()
    }

    fn pin(&self, keys: &[PublicKey]) -> Arc<Pinned> {
        Arc::new(Pinned {
            keys: keys.iter().map(der).collect(),
            algorithms: self.provider.signature_verification_algorithms,
        })
    }
}

/// What [`Tls::protocols`] has named.
pub(crate) fn version_of(protocol: &[u8]) -> Option<u8> {
    str::from_utf8(protocol).ok()?.strip_prefix("scree/")?.parse().ok()
}

fn der(key: &PublicKey) -> CertificateDer<'static> {
    [PUBLIC_KEY_PREFIX, &key.0].concat().into()
}

#[derive(Debug)]
struct Pinned {
    keys: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

type SignatureCheck = Result<HandshakeSignatureValid, Error>;

impl Pinned {
    fn check_key(&self, offered: &CertificateDer) -> Result<(), Error> {
        if self.keys.contains(offered) { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(&self, message: &[u8], key: &CertificateDer, by: &DigitallySignedStruct) -> SignatureCheck {
        self.check_key(key)?;
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), by, &self.algorithms)
    }
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        offered: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(offered).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> SignatureCheck {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> SignatureCheck {
        self.check_signature(message, key, by)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        offered: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(offered).map(|()| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> SignatureCheck {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer,
        by: &DigitallySignedStruct,
    ) -> SignatureCheck {
        self.check_signature(message, key, by)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the callee makes of the caller's first flight.
    fn agreed(caller: RangeInclusive<u8>, callee: RangeInclusive<u8>) -> Result<Vec<u8>, Error> {
        let key = SecretKey::from_seed([1; 32]);
        let mut client = Tls { versions: caller, ..Tls::new(&key) }.client(&[key.public().signing])?;
        let mut server = Tls { versions: callee, ..Tls::new(&key) }.server(&[key.public().signing])?;
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();
        server.read_tls(&mut &hello[..]).unwrap();
        server.process_new_packets()?;
        Ok(server.alpn_protocol().unwrap().to_vec())
    }

    #[test]
    fn the_first_flight_settles_on_the_highest_shared_version() {
        assert_eq!(agreed(4..=5, 4..=4).unwrap(), b"scree/4");
        assert_eq!(agreed(4..=4, 4..=5).unwrap(), b"scree/4");
        assert_eq!(agreed(4..=6, 5..=7).unwrap(), b"scree/6");
        assert_eq!(agreed(4..=4, 5..=6), Err(Error::NoApplicationProtocol));
    }
}
