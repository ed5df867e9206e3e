//! A client of an endpoint's admin address.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use itertools::Itertools;
use scree_api::{Address, Tls};
use scree_node::process::printable;
use tokio_rustls::rustls::crypto::ring;
use ureq::http::Response;
use ureq::tls::{ClientCert, PemItem, PrivateKey, TlsConfig};
use ureq::{Agent, Body};

use super::tls::TlsOptions;

/// Of a refusal, which may be a proxy's whole page.
const QUOTED_CHARS_MAX: usize = 200;

pub struct Admin {
    agent: Agent,
    address: Address,
    has_tls: bool,
}

impl Admin {
    pub fn new(at: &str, tls: &TlsOptions, patience: Duration) -> Result<Admin> {
        let tls = tls.load()?;
        let address = Address::parse(at, tls.is_some())?;
        let mut config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
        if let Some(tls) = &tls {
            config = config.tls_config(tls_config(&tls.checked()?)?);
        }
        Ok(Admin { agent: config.timeout_global(Some(patience)).build().new_agent(), address, has_tls: tls.is_some() })
    }

    pub fn get(&self, path: &str) -> Result<String> {
        self.read(self.agent.get(format!("{}{path}", self.address)).call())
    }

    pub fn put(&self, path: &str, body: &[u8]) -> Result<String> {
        self.read(self.agent.put(format!("{}{path}", self.address)).send(body))
    }

    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<String> {
        let mut response = match response {
            Err(ureq::Error::Protocol(_)) if !self.has_tls => {
                bail!(
                    "it does not answer in plain HTTP. Is it the admin address? If it has TLS, add --ca, --cert and --key"
                )
            }
            response => response?,
        };
        let body = response.body_mut().read_to_string()?;
        let quote = || printable(&format!("{:.QUOTED_CHARS_MAX$}", body.split_whitespace().join(" ")));
        ensure!(response.status().is_success(), "{}: {}", response.status(), quote());
        Ok(body)
    }
}

fn tls_config(tls: &Tls) -> Result<TlsConfig> {
    let certificates = |pem| -> Vec<_> {
        let certificate =
            |item| if let Ok(PemItem::Certificate(certificate)) = item { Some(certificate) } else { None };
        ureq::tls::parse_pem(pem).filter_map(certificate).collect()
    };
    // The parser's own error is left out, since it can quote the file.
    let key = PrivateKey::from_pem(&tls.key).map_err(|_| anyhow!("--key holds no private key in PEM form"))?;
    let config = TlsConfig::builder().root_certs(certificates(&tls.ca).into());
    let config = config.client_cert(Some(ClientCert::new_with_certs(&certificates(&tls.certificate), key)));
    #[allow(deprecated, reason = "the endpoints have no other ciphers")]
    Ok(config.unversioned_rustls_crypto_provider(Arc::new(ring::default_provider())).build())
}
