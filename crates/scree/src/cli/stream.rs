//! `scree stream`

use std::path::PathBuf;

use anyhow::Result;
use scree_base::{NodeId, SecretKey};
use scree_node::layout::{ROOT_SECRET, config_path, data_path, stream_folder};
use scree_node::membership::{OfflineCa, Roster};
use scree_node::{Class, StreamConfig, key_file};
use scree_stream::Declaration;

#[derive(clap::Args)]
pub struct Stream {
    /// The folder that `scree init` made, with root.key in it
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Begin a stream beside main. Nothing changes at the relays
    Add {
        name: String,
        /// The site that sends it: sender or receiver
        #[arg(long, value_name = "SITE")]
        from: NodeId,
        /// A live stream goes ahead of a bulk one
        #[arg(long, default_value = "bulk", value_parser = ["live", "bulk"])]
        class: String,
    },
    /// Sign a site's streams with this root key, when that takes the place of another
    Adopt {
        /// The config.toml that an endpoint of the old mesh runs with. Give both sites', and that of any member whose
        /// streams have other settings
        #[arg(long, required = true)]
        config: Vec<PathBuf>,
    },
}

impl Stream {
    pub fn run(self) -> Result<()> {
        // It holds the folder's lock.
        let offline_ca = OfflineCa::open(&self.dir)?;
        let root = key_file::read_secret(&self.dir.join(ROOT_SECRET))?;
        match &self.task {
            Task::Add { name, from, class } => {
                self.add(&root, &offline_ca.roster, Declaration::draw(name, *from, &mut rand::rng())?, class == "live")
            }
            Task::Adopt { config } => self.adopt(&root, config),
        }
    }

    fn add(&self, root: &SecretKey, roster: &Roster, declaration: Declaration, is_live: bool) -> Result<()> {
        let (name, from) = (declaration.name.clone(), declaration.from);
        let own = StreamConfig::new(&name, if is_live { Class::Live } else { Class::Bulk }, Default::default());
        scree::found_stream(&self.dir, root, declaration, &own)?;
        outln!("signed: the stream {name}, which the site {from} sends")?;
        for site in [NodeId::SENDER, NodeId::RECEIVER] {
            let (config, folder) = (config_path(&self.dir, site), stream_folder(&data_path(&self.dir, site), &name));
            let [file, config, folder] =
                [config.with_file_name(&own.declaration), config, folder].map(|it| it.display().to_string());
            outln!(
                "for the {site}: copy {file} and the end of {config}, move {folder} into its data folder, and restart it"
            )?;
            for member in site.seats().skip(1).filter(|member| roster.members.contains_key(member)) {
                outln!("for {member}: copy the same file and section, and no folder, and restart it in its turn")?;
            }
        }
        Ok(())
    }

    fn adopt(&self, root: &SecretKey, configs: &[PathBuf]) -> Result<()> {
        for line in scree::adopt_streams(&self.dir, root, configs)? {
            outln!("{line}")?;
        }
        Ok(())
    }
}
