//! `scree receipt verify` and `scree evidence verify`

use std::path::PathBuf;

use anyhow::{Context, Result};
use scree_base::PublicKey;
use scree_mesh::Evidence;

#[derive(clap::Args)]
pub struct Verify {
    /// The mesh's public root key, root.pub
    #[arg(long)]
    root_key: PathBuf,
    file: PathBuf,
}

impl Verify {
    pub fn receipt(self) -> Result<()> {
        let (bytes, root) = self.read()?;
        let receipt = scree_stream::verify_receipt(&bytes, &root).with_context(|| self.is_no("receipt"))?;
        println!("position {}", receipt.mark.position);
        eprintln!(
            "The receiver has synced stream {} up to there. Its digest is {}.",
            receipt.stream, receipt.mark.digest
        );
        Ok(())
    }

    pub fn evidence(self) -> Result<()> {
        let (bytes, root) = self.read()?;
        let evidence = Evidence::from_bytes(&bytes).with_context(|| self.is_no("evidence"))?;
        let verdict = evidence.verify(&root).with_context(|| self.is_no("evidence"))?;
        println!("{verdict}");
        Ok(())
    }

    fn read(&self) -> Result<(Vec<u8>, PublicKey)> {
        let bytes = std::fs::read(&self.file).with_context(|| format!("cannot read {}", self.file.display()))?;
        Ok((bytes, scree::key_file::read_public(&self.root_key)?))
    }

    fn is_no(&self, kind: &str) -> String {
        format!("{} is not valid as {kind}", self.file.display())
    }
}
