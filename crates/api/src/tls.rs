//! A client's certificates and key.

use std::sync::Arc;

use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{CertificateError, ClientConfig, Error, RootCertStore};

/// What a client needs for an endpoint that has TLS, all in PEM form.
#[derive(Clone)]
pub struct Tls {
    /// The authority that signed the endpoint's certificate.
    pub ca: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

/// None quotes the content.
#[derive(Debug, thiserror::Error)]
pub enum BadTls {
    #[error("the authority is not a certificate in PEM form, saved as UTF-8")]
    Authority,
    #[error("the client's certificate is not one in PEM form, saved as UTF-8")]
    Certificate,
    #[error("the key is not an unencrypted RSA, ECDSA or Ed25519 key in PEM form, saved as UTF-8")]
    Key,
    #[error("the key does not match the certificate")]
    Mismatch,
}

impl Tls {
    /// The same as clean PEM. TLS libraries skip a block behind a byte order mark, and some panic at a wrong key.
    pub fn checked(&self) -> Result<Tls, BadTls> {
        let clean = |text| pem::encode_many(&pem::parse_many(text).unwrap_or_default()).into_bytes();
        let tls = Tls { ca: clean(&self.ca), certificate: clean(&self.certificate), key: clean(&self.key) };
        tls.parse()?;
        Ok(tls)
    }

    pub(crate) fn connector(&self) -> Result<TlsConnector, BadTls> {
        let (roots, identity) = self.checked()?.parse()?;
        let mut config = ClientConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has ciphers for them")
            .with_root_certificates(roots)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
        config.alpn_protocols = vec![b"h2".into()];
        Ok(Arc::new(config).into())
    }

    /// By this machine's clock. The dates are checked before the authority, which may be another than the endpoint's.
    pub(crate) fn has_expired(&self) -> bool {
        let Ok((roots, identity)) = self.parse() else { return false };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider().into()).build();
        let verdict = verifier.map(|it| it.verify_client_cert(&identity.cert[0], &identity.cert[1..], UnixTime::now()));
        matches!(verdict, Ok(Err(Error::InvalidCertificate(CertificateError::ExpiredContext { .. }))))
    }

    fn parse(&self) -> Result<(RootCertStore, CertifiedKey), BadTls> {
        let certificates = |text| Vec::from_iter(CertificateDer::pem_slice_iter(text).flatten());
        let mut roots = RootCertStore::empty();
        if let (0, _) = roots.add_parsable_certificates(certificates(&self.ca)) {
            return Err(BadTls::Authority);
        }
        let key = PrivateKeyDer::from_pem_slice(&self.key).map_err(|_| BadTls::Key)?;
        match CertifiedKey::from_der(certificates(&self.certificate), key, &provider()) {
            Ok(identity) => Ok((roots, identity)),
            Err(Error::InconsistentKeys(_)) => Err(BadTls::Mismatch),
            Err(Error::NoCertificatesPresented | Error::InvalidCertificate(_)) => Err(BadTls::Certificate),
            Err(_) => Err(BadTls::Key),
        }
    }
}

#[allow(deprecated, reason = "the endpoints have no other ciphers")]
fn provider() -> CryptoProvider {
    ring::default_provider()
}
