//! `scree keygen`, `scree rekey` and `scree install`, which are run on a node's own machine.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use scree_base::SecretKey;
use scree_node::key_file::{self, NodeKey};
use scree_node::output::{self, Draft};
use scree_node::{Config, Standing, key_notes, next_key, original, published};

/// Not `new`, which is what people call the files that they bring.
const DRAFT_EXTENSION: &str = "installing";

#[derive(clap::Args)]
pub struct Keygen {
    /// Gets the secret. It must not exist yet. Root gives it to the owner of its folder
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Rekey {
    /// The node's config. The secret waits beside its key until a published change names it
    #[arg(long)]
    config: PathBuf,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("files").required(true).multiple(true))]
pub struct Install {
    #[arg(long)]
    config: PathBuf,
    /// A charter from `scree member`
    #[arg(long, group = "files")]
    charter: Option<PathBuf>,
    /// A secret from `scree keygen` or `scree rekey`. It is moved, and the old key is gone
    #[arg(long, group = "files")]
    key: Option<PathBuf>,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let key = SecretKey::generate(&mut rand::rng());
        key_file::write_secret(&self.file, &key)?;
        self.hand_over().inspect_err(|_| _ = fs::remove_file(&self.file))?;
        announce(&key, &self.file)
    }

    /// The node could not read a key of root's.
    fn hand_over(&self) -> Result<()> {
        let owner = self.file.with_file_name(".").metadata()?.uid();
        let handed = if geteuid().is_root() && owner != 0 { lchown(&self.file, Some(owner), None) } else { Ok(()) };
        handed.with_context(|| format!("cannot give {} to the owner of its folder", self.file.display()))
    }
}

impl Rekey {
    pub fn run(self) -> Result<()> {
        let (config, key) = (Config::load(&self.config)?, SecretKey::generate(&mut rand::rng()));
        let node = config.node;
        ensure!(
            node.is_relay() || !config.standing().is_ok_and(|it| it.charter.is_group(node)),
            "{node} is in a group, and changes its key by `scree keygen` and `scree member replace`"
        );
        announce(&key, &next_key::write(&config, &key)?)
    }
}

/// No command prints it again, so after a failure the secret would be of no use.
fn announce(key: &SecretKey, file: &Path) -> Result<()> {
    let printed = output::sync(file).and_then(|()| outln!("{}", String::from(NodeKey(key.public()))));
    printed.inspect_err(|_| _ = fs::remove_file(file))
}

impl Install {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let mut next = config.clone();
        next.charter = self.charter.clone().unwrap_or(next.charter);
        next.key = self.key.clone().unwrap_or(next.key);
        let (installed, secret) = (next.installed_charter()?, key_file::read_secret(&next.key)?);
        let (current, log) = (config.installed_charter()?, published::load(&config, &installed.charter)?);
        let standing = Standing::install(&current, installed.clone(), log)?;
        let identity = next.identity_under(&standing, secret.clone())?;
        // A relay has to start without its log too.
        let judge = if config.node.is_relay() { &installed.charter } else { &identity.charter };
        let is_accepted = self.key.is_none() || judge.accepts(config.node, &secret.public());
        ensure!(is_accepted, "{} is not the key of {}", next.key.display(), config.node);

        // Both are written before either takes effect, since a node does not start with just one.
        let bytes = installed.to_bytes();
        let charter = (current.to_bytes() != bytes).then(|| Draft::write(&config.charter, DRAFT_EXTENSION, &bytes));
        let (charter, key) = (charter.transpose()?, draft_key(&config.key, &next.key, &secret)?);
        charter.map(Draft::commit).transpose()?;
        if let Some(key) = key {
            config.site_streams().all.iter().for_each(|it| key_notes::pass_on(it, &standing.charter, &secret));
            key.commit()?;
            if let Err(error) = remove_source(&next.key) {
                super::say(&format!("warning: a copy of the new key stays at {}: {error}", next.key.display()));
            }
        }
        if self.charter.is_some() {
            // A read-only folder does without.
            published::begin(&config, &standing.charter).ok();
            original::vouch(&config, &standing.charter);
        }
        let (serial, key) = (identity.charter.edition.serial, identity.key.public().signing);
        outln!("{} has charter {serial} and key {key}, for its next SIGHUP or start", config.node)?;
        Ok(())
    }
}

/// None if `source` is the file that is in place.
fn draft_key(place: &Path, source: &Path, key: &SecretKey) -> Result<Option<Draft>> {
    let inspect = |path: &Path| path.metadata().with_context(|| format!("cannot read the key {}", path.display()));
    let (old, new) = (inspect(place)?, inspect(source)?);
    if (old.dev(), old.ino()) == (new.dev(), new.ino()) {
        return Ok(None);
    }
    ensure!(
        old.nlink() <= 1 || !old.is_file(),
        "{} has another hard link, under which the old key would stay: remove that first (`find / -samefile` shows it)",
        place.display()
    );
    Draft::write(place, DRAFT_EXTENSION, key_file::secret_line(key).as_bytes()).map(Some)
}

/// The file itself, and not just a symbolic link to it. A pipe leaves nothing to remove.
fn remove_source(path: &Path) -> std::io::Result<()> {
    if path.metadata()?.is_file() { fs::remove_file(fs::canonicalize(path)?) } else { Ok(()) }
}
