//! Turns a revoked client away within the handshake. Only there can TLS tell it why, so that it does not call for ever.

use std::io;
use std::sync::Arc;

use anyhow::anyhow;
use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

type Check = dyn Fn(&[CertificateDer<'static>], UnixTime) -> Option<CertificateError> + Send + Sync;

pub struct Revoking {
    /// It knows all authorities, also those that are revoked or have expired.
    pub verifier: Arc<dyn ClientCertVerifier>,
    /// For a chain that has passed that.
    pub refusal: Box<Check>,
}

impl std::fmt::Debug for Revoking {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.verifier.fmt(f)
    }
}

impl ClientCertVerifier for Revoking {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        issuers: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.verifier.verify_client_cert(own, issuers, now)?;
        let chain = Vec::from_iter([own].into_iter().chain(issuers).map(|it| it.clone().into_owned()));
        (self.refusal)(&chain, now).map_or(Ok(verified), |why| Err(why.into()))
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.verifier.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

/// For the log.
pub fn explain(error: io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(Error::InvalidCertificate(CertificateError::Revoked)) => {
            anyhow!("its certificate or its authority is revoked")
        }
        _ => error.into(),
    }
}
