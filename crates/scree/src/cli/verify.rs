//! `scree receipt verify` and `scree evidence verify`

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use scree_base::{Charter, NodeId, PublicKey, Verified};
use scree_mesh::Evidence;
use scree_node::charter_file::CharterFile;
use scree_node::layout::CONFIG;
use scree_node::{Config, Standing, input, issue_notes, published};
use scree_stream::{MAIN, StreamId};

#[derive(clap::Args)]
pub struct Verify {
    /// The mesh's public root key, root.pub
    #[arg(long)]
    root_key: PathBuf,
    /// An endpoint's charter, in its own folder or the offline CA's. Refuses what was signed by a key that has since
    /// been replaced
    #[arg(long)]
    charter: Option<PathBuf>,
    /// That endpoint's config, unless it is a config.toml in or above the charter's folder. Refuses a receipt of an
    /// earlier stream with the same name
    #[arg(long, requires = "charter")]
    config: Option<PathBuf>,
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct VerifyReceipt {
    /// A receipt of any other stream is refused
    #[arg(long, default_value = MAIN)]
    stream: String,
    #[command(flatten)]
    verify: Verify,
}

impl VerifyReceipt {
    pub fn run(self) -> Result<()> {
        self.verify.receipt(&self.stream)
    }
}

impl Verify {
    fn receipt(self, stream: &str) -> Result<()> {
        let (bytes, root) = self.read()?;
        let receipt = scree_stream::verify_receipt_of(stream, &bytes, &root).with_context(|| self.is_no("receipt"))?;
        self.check_declared(stream, receipt.stream)?;
        self.check_current(scree_stream::signing_site(&bytes)?, receipt.signer(), &root)?;
        outln!("position {}", receipt.mark.position)?;
        super::say(&format!(
            "The receiver, with key {}, has synced stream {} up to there. Its digest is {}.",
            receipt.signer(),
            receipt.stream,
            receipt.mark.digest
        ));
        Ok(())
    }

    pub fn evidence(self) -> Result<()> {
        let (bytes, root) = self.read()?;
        let evidence = Evidence::from_bytes(&bytes).with_context(|| self.is_no("evidence"))?;
        let verdict = evidence.verify(&root).with_context(|| self.is_no("evidence"))?;
        self.check_current(verdict.relay, &verdict.key, &root)?;
        outln!("{verdict}")?;
        Ok(())
    }

    /// A stream that has been removed may have had the same name.
    fn check_declared(&self, name: &str, id: StreamId) -> Result<()> {
        if name == MAIN {
            return Ok(());
        }
        let Some(config) = self.endpoints_config()? else {
            super::say(&format!(
                "note: an earlier stream may have had the name {name}; --charter and --config tell them apart"
            ));
            return Ok(());
        };
        let declared = config.stream(name).file()?.declaration.id;
        ensure!(id == declared, "it is of another stream named {name}, {id}, and this endpoint's is {declared}");
        Ok(())
    }

    fn endpoints_config(&self) -> Result<Option<Config>> {
        Ok(self.config.as_deref().map(Config::load).transpose()?.or_else(|| find_config(self.charter.as_ref()?)))
    }

    fn check_current(&self, node: NodeId, key: &PublicKey, root: &PublicKey) -> Result<()> {
        let Some(path) = &self.charter else { return Ok(()) };
        let charter = self.newest_charter(path, root)?;
        let is_current = charter.accepted_of_end(node).any(|it| it.unverified().keys.signing == *key);
        ensure!(is_current, "it is signed by the key {key}, which {} does not list for {node}", path.display());
        Ok(())
    }

    /// With all that its endpoint has learned since.
    fn newest_charter(&self, path: &Path, root: &PublicKey) -> Result<Verified<Charter>> {
        let file = CharterFile::read(path, root, &self.root_key)?;
        let Some(config) = self.endpoints_config()? else {
            let log = published::find_above(path, &file.charter)?;
            let charter = Standing::resolve(file.into(), log)?.charter;
            let serial = charter.edition.serial;
            super::say(&format!("note: keys withdrawn after serial {serial} are not known here; --config adds those"));
            return Ok(charter);
        };
        ensure!(config.node == file.charter.node, "{} is not the charter of {}", path.display(), config.node);
        let log = published::load(&config, &file.charter)?;
        let standing = Standing::resolve(file.into(), log)?;
        issue_notes::check(&config, &standing).context("cannot tell which keys count")?;
        Ok(standing.charter)
    }

    fn read(&self) -> Result<(Vec<u8>, PublicKey)> {
        let bytes = input::PROOF.read(&self.file)?;
        Ok((bytes, scree_node::key_file::read_public(&self.root_key)?))
    }

    fn is_no(&self, kind: &str) -> String {
        format!("{} is not valid as {kind} ({})", self.file.display(), input::BINARY)
    }
}

fn find_config(charter: &Path) -> Option<Config> {
    let (whole, real) = (std::path::absolute(charter).ok()?, charter.canonicalize().ok()?);
    let mut configs = whole.ancestors().skip(1).filter_map(|folder| Config::load(&folder.join(CONFIG)).ok());
    configs.find(|config| config.charter.canonicalize().is_ok_and(|named| named == real))
}
