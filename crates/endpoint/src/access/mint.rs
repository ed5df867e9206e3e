//! A small certificate authority, for operators who have none. Its keys are P-256, which browsers and gRPC all take.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SanType,
};
use scree_node::{expiry, output, pem_file};

use super::policy;

const AUTHORITY: &str = "ca";
const AUTHORITY_DAYS: u32 = 20 * 365;

/// Writes `ca.crt` and `ca.key`.
pub fn found(dir: &Path) -> Result<()> {
    let (mut params, key) = (params("Scree access", Vec::new(), AUTHORITY_DAYS)?, KeyPair::generate()?);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    output::create_folder(dir)?;
    write(dir, AUTHORITY, &key, &params.self_signed(&key)?.pem())
}

/// Writes `NAME.crt` and `NAME.key`, for an endpoint at `hosts` or a client with `rights`, each a
/// [`super::Right::uri`]. Returns the serial number.
pub fn issue(dir: &Path, name: &str, hosts: &[String], rights: &[String], days: u32) -> Result<String> {
    ensure!(hosts.is_empty() != rights.is_empty(), "give an endpoint its hosts, or a client its rights");
    let mut params = params(name, hosts.to_vec(), days)?;
    for right in rights {
        let uri = right.clone().try_into().with_context(|| format!("{right} is not all ASCII"))?;
        params.subject_alt_names.push(SanType::URI(uri));
    }
    params.extended_key_usages = vec![if hosts.is_empty() { ClientAuth } else { ServerAuth }];
    params.use_authority_key_identifier_extension = true;
    let serial = rand::random::<[u8; 16]>();
    params.serial_number = Some(serial.to_vec().into());
    let key = KeyPair::generate()?;
    write(dir, name, &key, &params.signed_by(&key, &authority(dir)?)?.pem())?;
    Ok(hex::encode(serial))
}

/// Valid from long ago, so that a clock that is behind locks nobody out.
fn params(name: &str, hosts: Vec<String>, days: u32) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_after = rcgen::date_time_ymd(1970, 1, 1) + expiry::in_days(days);
    Ok(params)
}

fn authority(dir: &Path) -> Result<Issuer<'static, KeyPair>> {
    let [key_path, path] = ["key", "crt"].map(|extension| dir.join(AUTHORITY).with_extension(extension));
    // The parser's own error is left out, since it can quote the file.
    let key = KeyPair::from_pem(&pem_file::read_key(&key_path)?).ok();
    let key = key.with_context(|| format!("{} holds no private key in PKCS #8 form", key_path.display()))?;
    for certificate in policy::read_certificates(&path)? {
        let parsed = policy::parse(&certificate)?;
        if parsed.public_key().subject_public_key.data == key.der_bytes() {
            return Ok(Issuer::from_ca_cert_der(&certificate, key)?);
        }
    }
    bail!("{} is not the key of {}", key_path.display(), path.display())
}

fn write(dir: &Path, name: &str, key: &KeyPair, certificate: &str) -> Result<()> {
    let path = dir.join(format!("{name}.crt"));
    // Its key may well have been taken away. A client's certificate is then renewed, but all of them rest on this one.
    ensure!(name != AUTHORITY || !path.try_exists()?, "{} is already an authority", path.display());
    output::create_private(&dir.join(format!("{name}.key")), key.serialize_pem().as_bytes())?;
    output::sync(&dir.join(format!("{name}.key")))?;
    output::write_public(&path, certificate.as_bytes())?;
    output::sync(&path)
}
