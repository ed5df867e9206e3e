//! `scree receipt verify` and `scree evidence verify`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use scree_base::{NodeId, PublicKey};
use scree_mesh::Evidence;
use scree_node::{charter_file, input, published};

#[derive(clap::Args)]
pub struct Verify {
    /// The mesh's public root key, root.pub
    #[arg(long)]
    root_key: PathBuf,
    /// An endpoint's charter, in its own folder or the offline CA's. Refuses what was signed by a key that has since
    /// been replaced
    #[arg(long)]
    charter: Option<PathBuf>,
    file: PathBuf,
}

impl Verify {
    pub fn receipt(self) -> Result<()> {
        let (bytes, root) = self.read()?;
        let receipt = scree_stream::verify_receipt(&bytes, &root).with_context(|| self.is_no("receipt"))?;
        self.check_current(NodeId::RECEIVER, receipt.signer(), &root)?;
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

    fn check_current(&self, node: NodeId, key: &PublicKey, root: &PublicKey) -> Result<()> {
        let Some(path) = &self.charter else { return Ok(()) };
        let charter = published::amend_from_beside(path, charter_file::read_signed_by(path, root, &self.root_key)?)?;
        let is_current = charter.accepted_of_end(node).any(|it| it.unverified().keys.signing == *key);
        ensure!(is_current, "it is signed by the key {key}, which {} does not list for {node}", path.display());
        Ok(())
    }

    fn read(&self) -> Result<(Vec<u8>, PublicKey)> {
        let bytes = input::PROOF.read(&self.file)?;
        Ok((bytes, scree_node::key_file::read_public(&self.root_key)?))
    }

    fn is_no(&self, kind: &str) -> String {
        format!("{} is not valid as {kind} ({})", self.file.display(), input::BINARY)
    }
}
