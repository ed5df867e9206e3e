//! Mutual TLS under load. Whatever an intruder gets into the stream, the judge calls forged.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use super::{Scene, finish, start_load};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, output, program, run, wait_until};

/// A revoked certificate, two with too few rights, a foreign one and none at all, while the endpoints change their own.
pub fn intruders(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let (pki, foreign) = (Authority::init(scene.dir.join("pki"))?, Authority::init(scene.dir.join("foreign"))?);
    pki.issue("witness", &["--submit", "w*", "--read"])?;
    pki.issue("operator", &["--admin"])?;
    pki.issue("plant", &["--submit", "plant-*"])?;
    let stolen = pki.issue("stolen", &["--submit", "*", "--read"])?;
    foreign.issue("stranger", &["--submit", "*", "--read"])?;
    ENDPOINTS.iter().try_for_each(|endpoint| pki.guard(&mesh, endpoint, &[]))?;
    mesh.start_all()?;
    let clients = Clients::start_with(&mesh.api(RECEIVER), 1, Some(pki.client("witness")?))?;
    let clients = scene.keep(clients, scene.verifier());
    start_load(&clients, &mesh);
    clients.await_progress(5000)?;
    let holders =
        [pki.dir.join("stolen"), pki.dir.join("operator"), pki.dir.join("plant"), foreign.dir.join("stranger")];
    ensure!(pki.can_read(&mesh, Some(&holders[0]))?, "a certificate was refused before it was revoked");
    for round in 0..6 {
        for endpoint in ENDPOINTS {
            pki.guard(&mesh, endpoint, &[&stolen])?;
            if round % 2 == 0 { mesh.reload(endpoint) } else { mesh.restart(endpoint) }?;
            clients.await_progress(2000)?;
        }
        for holder in holders.iter().map(|holder| Some(&**holder)).chain([None]) {
            ensure!(!pki.can_submit(&mesh, holder)? && !pki.can_read(&mesh, holder)?, "{holder:?} was let in");
        }
    }
    finish(&clients, 1)
}

struct Authority {
    dir: PathBuf,
}

impl Authority {
    fn init(dir: PathBuf) -> Result<Authority> {
        run(program("scree")?.args(["access", "init", "--dir"]).arg(&dir))?;
        Ok(Authority { dir })
    }

    /// Gives the certificate's serial number, by which it can be revoked.
    fn issue(&self, name: &str, rights: &[&str]) -> Result<String> {
        let printed = output(program("scree")?.args(["access", "issue", name, "--dir"]).arg(&self.dir).args(rights))?;
        Ok(printed.split_whitespace().last().context("no serial was printed")?.to_owned())
    }

    /// Gives the endpoint a fresh certificate and a list of revoked ones, for its next start or reload.
    fn guard(&self, mesh: &Mesh, endpoint: &str, revoked: &[&str]) -> Result<()> {
        let name = format!("{endpoint}-{:x}", rand::random::<u64>());
        self.issue(&name, &["--host", "127.0.0.1"])?;
        let path = |file: String| self.dir.join(file).display().to_string();
        let (crt, key, ca) = (path(format!("{name}.crt")), path(format!("{name}.key")), path("ca.crt".into()));
        let revoked = revoked.to_vec();
        mesh.configure(
            endpoint,
            "endpoint.tls",
            toml::toml! { certificate = crt key = key client_ca = ca revoked = revoked },
        )
    }

    fn client(&self, name: &str) -> Result<ClientTlsConfig> {
        let read = |file: &str| fs::read(self.dir.join(file));
        let identity = Identity::from_pem(read(&format!("{name}.crt"))?, read(&format!("{name}.key"))?);
        Ok(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read("ca.crt")?)).identity(identity))
    }

    fn can_submit(&self, mesh: &Mesh, holder: Option<&Path>) -> Result<bool> {
        let mut send = self.command(&["send", "--patience", "1", "--to", &mesh.api(SENDER)], holder)?;
        let mut child = send.stdin(Stdio::piped()).spawn()?;
        // It may have been turned away already.
        child.stdin.take().context("it is piped")?.write_all(b"open 17\n").ok();
        succeeds(child)
    }

    fn can_read(&self, mesh: &Mesh, holder: Option<&Path>) -> Result<bool> {
        succeeds(self.command(&["read", "--long", "--at", &mesh.api(RECEIVER)], holder)?.spawn()?)
    }

    fn command(&self, arguments: &[&str], holder: Option<&Path>) -> Result<Command> {
        let mut command = program("scree")?;
        command.args(arguments).stdout(Stdio::null()).stderr(Stdio::null());
        if let Some(holder) = holder {
            command.arg("--ca").arg(self.dir.join("ca.crt"));
            command.arg("--cert").arg(holder.with_extension("crt")).arg("--key").arg(holder.with_extension("key"));
        }
        Ok(command)
    }
}

/// A mistake in the arguments must not pass for a refusal.
fn succeeds(mut client: Child) -> Result<bool> {
    let ended = wait_until("a client ends", || !matches!(client.try_wait(), Ok(None)));
    client.kill()?;
    let exit = client.wait()?;
    ended?;
    ensure!(matches!(exit.code(), Some(0 | 1)), "a client ended with {exit}");
    Ok(exit.success())
}
