//! An endpoint's TLS files, and what it reads from a client's certificate.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, anyhow, ensure};
use scree_node::expiry::Expiry;
use scree_node::{EndpointConfig, TlsConfig, pem_file};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{CertificateError, RootCertStore, ServerConfig};
use x509_parser::oid_registry as oids;
use x509_parser::prelude::{GeneralName, X509Certificate};

use super::far_list::Revocations;
use super::forms;
use super::revocation::Revoking;

/// Of issuers above an authority. It ends the search among those that have signed each other.
const LINE_MAX: usize = 6;

pub struct Policy {
    /// Of the endpoint's own certificate and of the clients' authorities.
    pub expiries: Vec<Expiry>,
    pub(super) server: ServerConfig,
    trust: Arc<Mutex<Trust>>,
}

/// Whom the policy admits. Each handshake asks it too.
struct Trust {
    authorities: Vec<CertificateDer<'static>>,
    /// Those of them that are not revoked, each with its last second. The verifier heeds no anchor's dates.
    anchors: Vec<(CertificateDer<'static>, u64)>,
    /// Serial numbers, and SHA-256 fingerprints for where two authorities have given out the same number.
    revoked: Vec<String>,
}

/// What a client has shown.
pub(super) struct Credential {
    pub name: String,
    pub uris: Vec<String>,
    pub expiry: Expiry,
    pub serial: String,
    chain: Vec<CertificateDer<'static>>,
    shown_at: UnixTime,
}

impl Policy {
    /// None where the endpoint has no TLS.
    pub fn of(config: &EndpointConfig) -> Result<Option<Policy>> {
        config.tls.as_ref().map(Policy::load).transpose()
    }

    pub fn load(config: &TlsConfig) -> Result<Policy> {
        let (chain, authorities) = (read_certificates(&config.certificate)?, read_certificates(&config.client_ca)?);
        let expiries = chain.iter().chain(&authorities).map(|der| Ok(expiry(&parse(der)?))).collect::<Result<_>>()?;

        let verifier = verifier_for(authorities.iter())?;
        let trust = Arc::new(Mutex::new(Trust { authorities, anchors: Vec::new(), revoked: Vec::new() }));
        let shared = trust.clone();
        let refusal = Box::new(move |chain: &[_], now| lock(&shared).refusal(chain, now));
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(Revoking { verifier, refusal }))
            .with_single_cert(chain, read_key(&config.key)?)
            .with_context(|| format!("{} is not the key of {}", config.key.display(), config.certificate.display()))?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        // gRPC offers only the second. The admin address speaks only the first.
        server.alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];

        config.revoked.iter().try_for_each(|serial| plain_serial(serial).map(drop))?;
        let policy = Policy { expiries, server, trust };
        policy.revoke(config);
        Ok(policy)
    }

    /// For `scree check`: what would shut out clients that the operator means to admit. A start goes on despite it.
    pub fn review(&self, config: &TlsConfig) -> Result<()> {
        let trust = lock(&self.trust);
        for authority in &trust.authorities {
            let authority = parse(authority)?;
            ensure!(
                is_usable(&authority),
                "{} has the authority {}, whose clients cannot be verified: it must sign with RSA, Ed25519, or ECDSA \
                 on P-256 or P-384 with SHA-256 or SHA-384",
                config.client_ca.display(),
                authority.subject()
            );
        }
        for issuer in read_certificates(&config.certificate)?.iter().skip(1) {
            let issuer = parse(issuer)?;
            let serial = plain_serial(&issuer.raw_serial_as_string())?;
            ensure!(
                !trust.revoked.contains(&serial),
                "`revoked` lists {serial}, which is also the number of the authority {}, and shuts out all its clients: \
                 list the SHA-256 fingerprint of the certificate that you mean",
                issuer.subject()
            );
        }
        Ok(())
    }

    /// Those that the endpoint's own certificate is for. None if it has a host name too.
    pub fn only_addresses(config: &TlsConfig) -> Result<Option<Vec<IpAddr>>> {
        let chain = read_certificates(&config.certificate)?;
        let own = parse(chain.first().context("it has no certificate")?)?;
        let names = own.subject_alternative_name()?.map_or(&[][..], |names| &names.value.general_names);
        let address = |name: &GeneralName| {
            let GeneralName::IPAddress(bytes) = *name else { return None };
            <[u8; 4]>::try_from(bytes).map(IpAddr::from).or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
        };
        let has_host_name = names.iter().any(|name| matches!(name, GeneralName::DNSName(_)));
        Ok((!has_host_name).then(|| names.iter().filter_map(address).collect()))
    }

    /// The same for all policies that have the same `revoked` and `client_ca`, in whatever order and spelling.
    pub(super) fn digest(&self) -> String {
        let trust = lock(&self.trust);
        let authorities = BTreeSet::from_iter(trust.authorities.iter().map(|authority| &authority[..]));
        fingerprint(&scree_base::encode(&(BTreeSet::from_iter(&trust.revoked), authorities)))
    }

    pub(super) fn revocations(&self) -> Revocations {
        let trust = lock(&self.trust);
        let authorities = BTreeSet::from_iter(trust.authorities.iter().map(|authority| &authority[..]));
        Revocations::new(fingerprint(&scree_base::encode(&authorities)), &BTreeSet::from_iter(trust.revoked.clone()))
    }

    /// Adds those entries of the config's list that are well formed.
    pub(super) fn revoke(&self, config: &TlsConfig) {
        lock(&self.trust).revoke(config);
    }

    /// Judges by the time that the credential was shown, so that no clock ever ends a connection.
    pub(super) fn check(&self, Credential { chain, shown_at, .. }: &Credential) -> Result<()> {
        lock(&self.trust).check(chain, *shown_at, shown_at.as_secs())
    }
}

fn lock(trust: &Mutex<Trust>) -> MutexGuard<'_, Trust> {
    trust.lock().expect("nothing panics under this lock")
}

impl Trust {
    fn revoke(&mut self, config: &TlsConfig) {
        self.revoked.extend(config.revoked.iter().filter_map(|serial| plain_serial(serial).ok()));
        let unrevoked = self.authorities.iter().filter(|it| !self.is_under_revoked(it, LINE_MAX));
        self.anchors = unrevoked.map(|it| (it.clone(), self.last_second(it, LINE_MAX))).collect();
    }

    /// An authority expires with its issuer, which `client_ca` may list both as it was and as it has been renewed.
    fn last_second(&self, authority: &CertificateDer<'static>, depth: usize) -> u64 {
        let Ok(own) = parse(authority) else { return 0 };
        let issuers = self.issuers_of(authority).0.into_iter().filter(|_| depth > 0);
        issuers.map(|it| self.last_second(it, depth - 1)).max().unwrap_or(u64::MAX).min(expiry(&own).unix_s)
    }

    /// `client_ca` may list an intermediate authority beside its root.
    fn is_under_revoked(&self, authority: &CertificateDer<'static>, depth: usize) -> bool {
        let (issuers, are_proved) = self.issuers_of(authority);
        let revoked = issuers.iter().filter(|it| depth > 0 && self.is_under_revoked(it, depth - 1)).count();
        // Proved ones are certificates of one key, which counts while any of them does.
        self.check_unrevoked(authority).is_err() || revoked > 0 && (!are_proved || revoked == issuers.len())
    }

    /// An authority keeps its name when it changes its key, so signatures choose among namesakes. Not every kind can be
    /// checked, so all count if none holds. Also says whether they are proved.
    fn issuers_of(&self, authority: &CertificateDer<'static>) -> (Vec<&CertificateDer<'static>>, bool) {
        let (mut signers, mut namesakes) = (Vec::new(), Vec::new());
        for der in &self.authorities {
            let (Ok(own), Ok(other)) = (parse(authority), parse(der)) else { continue };
            if other.subject() != own.issuer() || other.public_key() == own.public_key() {
                continue;
            }
            if own.verify_signature(Some(other.public_key())).is_ok() {
                signers.push(der);
            } else if own.issuer() != own.subject() {
                namesakes.push(der);
            }
        }
        if signers.is_empty() { (namesakes, false) } else { (signers, true) }
    }

    /// For a chain that would pass if no authority had expired, and nothing were revoked.
    fn refusal(&self, chain: &[CertificateDer<'static>], now: UnixTime) -> Option<CertificateError> {
        self.check(chain, now, now.as_secs()).err()?;
        Some(if self.check(chain, now, 0).is_ok() { CertificateError::Expired } else { CertificateError::Revoked })
    }

    fn check(&self, chain: &[CertificateDer<'static>], shown_at: UnixTime, anchors_at_s: u64) -> Result<()> {
        chain.iter().try_for_each(|certificate| self.check_unrevoked(certificate))?;
        let anchors = self.anchors.iter().filter(|(_, last_s)| anchors_at_s <= *last_s).map(|(it, _)| it);
        let verifier = verifier_for(anchors).ok().context("its authority is revoked, or has expired")?;
        verifier.verify_client_cert(&chain[0], &chain[1..], shown_at)?;
        Ok(())
    }

    fn check_unrevoked(&self, certificate: &CertificateDer) -> Result<()> {
        let serial = plain_serial(&parse(certificate)?.raw_serial_as_string())?;
        let mut fingerprints = forms::of(certificate).flat_map(|form| plain_serial(&fingerprint(&form)));
        let is_listed = self.revoked.contains(&serial) || fingerprints.any(|it| self.revoked.contains(&it));
        ensure!(!is_listed, "its certificate {serial} is revoked");
        Ok(())
    }
}

#[allow(deprecated, reason = "a post-quantum exchange would need a second library of ciphers")]
fn provider() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

/// One that has signed itself with SHA-512 is taken to sign its clients so too.
fn is_usable(authority: &X509Certificate) -> bool {
    let key = &authority.public_key().algorithm;
    let curve = key.parameters.as_ref().and_then(|it| it.as_oid().ok());
    let is_root = authority.subject() == authority.issuer();
    let has_usable_curve = curve.is_some_and(|it| [oids::OID_EC_P256, oids::OID_NIST_EC_P384].contains(&it));
    (has_usable_curve || [oids::OID_PKCS1_RSAENCRYPTION, oids::OID_SIG_ED25519].contains(&key.algorithm))
        && !(is_root && authority.signature_algorithm.algorithm == oids::OID_SIG_ECDSA_WITH_SHA512)
}

pub(super) fn fingerprint(certificate: &[u8]) -> String {
    let suite = ring::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().expect("it is one of TLS 1.3");
    x509_parser::utils::format_serial(suite.common.hash_provider.hash(certificate).as_ref())
}

fn verifier_for<'a>(
    authorities: impl Iterator<Item = &'a CertificateDer<'static>>,
) -> Result<Arc<dyn ClientCertVerifier>> {
    let mut roots = RootCertStore::empty();
    authorities.cloned().try_for_each(|authority| roots.add(authority))?;
    Ok(WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?)
}

impl Credential {
    pub fn new(chain: &[CertificateDer<'static>]) -> Result<Credential> {
        let certificate = parse(chain.first().context("it has no certificate")?)?;
        let names = certificate.subject_alternative_name()?.map_or(&[][..], |names| &names.value.general_names);
        let uri = |name: &GeneralName| if let GeneralName::URI(uri) = *name { Some(uri.to_owned()) } else { None };
        Ok(Credential {
            name: certificate.subject().to_string(),
            uris: names.iter().filter_map(uri).collect(),
            expiry: expiry(&certificate),
            serial: plain_serial(&certificate.raw_serial_as_string())?,
            chain: chain.to_vec(),
            shown_at: UnixTime::now(),
        })
    }
}

pub(super) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let pem = pem_file::read_certificates(path)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    for certificate in &certificates {
        parse(certificate).with_context(|| format!("{} is damaged", path.display()))?;
    }
    Ok(certificates)
}

/// The parser's own error is left out, since it can quote the file.
fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    let pem = pem_file::read_key(path)?.into_bytes();
    PrivateKeyDer::from_pem_slice(&pem).map_err(|_| anyhow!("{} holds no private key for TLS", path.display()))
}

pub(super) fn parse<'a>(der: &'a CertificateDer) -> Result<X509Certificate<'a>> {
    Ok(x509_parser::parse_x509_certificate(der).context("a certificate is malformed")?.1)
}

fn expiry(certificate: &X509Certificate) -> Expiry {
    let unix_s = certificate.validity().not_after.timestamp().try_into().unwrap_or(0);
    Expiry { unix_s, what: format!("the TLS certificate {}", certificate.subject()) }
}

/// Tools differ in case, colons, blanks and leading zeros. OpenSSL puts a label and `=` first.
fn plain_serial(serial: &str) -> Result<String> {
    let digits =
        serial.split_once('=').map_or(serial, |(_, number)| number).replace([':', ' '], "").to_ascii_lowercase();
    let is_hexadecimal = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    ensure!(is_hexadecimal, "{serial:?} is not a serial number in hexadecimal");
    Ok(digits.trim_start_matches('0').to_owned())
}
