//! The one list of a site's streams. Whatever is decided about the machine as a whole is decided over this list, and a
//! stream that cannot be read stays on it, with the reason.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use scree_base::NodeId;
use scree_stream::{MAIN, Role, Settings};

use crate::layout::{stream_folder, stream_of};
use crate::{Config, EndpointConfig, StreamFile, anchor_place, folder, key_file};

pub struct SiteStreams {
    /// `main`, the others in the config, and then those that have a folder here and that the config leaves out.
    pub all: Vec<SiteStream>,
    /// Why the last kind may be incomplete.
    pub unlisted: Option<Error>,
}

/// It touches no disk until it is asked for its anchor or its config, so one that hangs holds up no other.
#[derive(Clone)]
pub struct SiteStream {
    pub name: String,
    site: Config,
}

impl Config {
    /// `main` first. A relay has none.
    pub fn configured_streams(&self) -> Vec<SiteStream> {
        let further = self.endpoint.iter().flat_map(|endpoint| endpoint.streams.keys().map(String::as_str));
        self.endpoint.iter().map(|_| MAIN).chain(further).map(|name| self.stream(name)).collect()
    }

    /// Lists `main`'s folders, to find the streams that the config leaves out.
    pub fn site_streams(&self) -> SiteStreams {
        self.site_streams_among(self.endpoint.as_ref().map_or(Ok(Vec::new()), |it| folder::list(&it.data)))
    }

    /// The same for a caller that has listed `main`'s data folder, which may take long.
    pub fn site_streams_among(&self, in_data: Result<Vec<String>>) -> SiteStreams {
        let in_anchor = self.endpoint.iter().map(|_| folder::list(&anchor_place::path(self)?));
        let (mut all, mut unlisted, mut had) = (self.configured_streams(), None, BTreeSet::new());
        for listing in [in_data].into_iter().chain(in_anchor) {
            match listing {
                Ok(names) => had.extend(names.iter().filter_map(|name| stream_of(name)).map(str::to_owned)),
                Err(error) => unlisted = unlisted.or(Some(error)),
            }
        }
        all.extend(had.iter().map(|name| self.stream(name)).filter(SiteStream::is_left_out));
        SiteStreams { all, unlisted }
    }

    /// Any name will do. One that the config lacks is a stream that it leaves out.
    pub fn stream(&self, name: &str) -> SiteStream {
        SiteStream { name: name.to_owned(), site: self.clone() }
    }
}

impl SiteStreams {
    /// Fails if there may be more.
    pub fn left_out(self) -> Result<BTreeSet<String>> {
        let names = self.all.into_iter().filter(SiteStream::is_left_out).map(|stream| stream.name);
        self.unlisted.map_or(Ok(names.collect()), Err)
    }

    /// The names in each stream's data folder and in its anchor, in the order of `all`. All are asked at once, and one
    /// that has not answered within `patience` counts as failed.
    pub fn list_folders(&self, patience: Duration) -> impl Iterator<Item = [Result<Vec<String>>; 2]> + use<> {
        let deadline = Instant::now() + patience;
        let begin = |stream: &SiteStream| {
            [SiteStream::data, SiteStream::anchor].map(|place| {
                let (stream, (answer, answered)) = (stream.clone(), mpsc::channel());
                let list = move || answer.send(place(&stream).and_then(|path| folder::list(&path)));
                thread::Builder::new().name("listing".into()).spawn(list).map(|_| answered)
            })
        };
        let finish = move |begun: std::io::Result<mpsc::Receiver<_>>| {
            begun?
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .context("its disk does not answer")?
        };
        Vec::from_iter(self.all.iter().map(begin)).into_iter().map(move |folders| folders.map(finish))
    }
}

impl SiteStream {
    pub fn is_main(&self) -> bool {
        self.name == MAIN
    }

    /// The whole site's.
    pub fn site_config(&self) -> &Config {
        &self.site
    }

    pub fn is_left_out(&self) -> bool {
        self.settings().is_none()
    }

    /// As the config has them, and so without the declaration. `None` if it is left out.
    pub fn settings(&self) -> Option<&Settings> {
        let site = self.site.endpoint.as_ref()?;
        if self.is_main() { Some(&site.stream) } else { site.streams.get(&self.name).map(|own| &own.stream) }
    }

    /// For one that is left out, the usual place.
    pub fn data(&self) -> Result<PathBuf> {
        let site = self.site.endpoint()?;
        let chosen = site.streams.get(&self.name).and_then(|own| own.data.clone());
        Ok(chosen.unwrap_or_else(|| self.inside(site.data.clone())))
    }

    /// The same for its anchor.
    pub fn anchor(&self) -> Result<PathBuf> {
        let chosen = self.site.endpoint()?.streams.get(&self.name).and_then(|own| own.anchor.clone());
        chosen.map_or_else(|| Ok(self.inside(anchor_place::path(&self.site)?)), Ok)
    }

    /// Inside `main`'s data folder, and inside its anchor.
    pub fn usual_folders(&self) -> [Result<PathBuf>; 2] {
        let mains = [self.site.endpoint().map(|site| site.data.clone()), anchor_place::path(&self.site)];
        mains.map(|folder| Ok(self.inside(folder?)))
    }

    /// `main` has none.
    pub fn file(&self) -> Result<StreamFile> {
        let own = self.site.endpoint()?.streams.get(&self.name).ok_or_else(|| self.lack())?;
        own.read_file(&self.name, &key_file::read_public(&self.site.root_key)?)
    }

    /// What this site does in it.
    pub fn role(&self) -> Result<Role> {
        let from = if self.is_main() { NodeId::SENDER } else { self.file()?.declaration.from };
        Ok(Role::of(self.site.node, from))
    }

    /// As it would be if this stream were the site's only one. `main`'s is the site's.
    pub fn config(&self) -> Result<Config> {
        if self.is_main() { Ok(self.site.clone()) } else { self.config_under(&self.file()?) }
    }

    /// The same for a further stream whose file has been read.
    pub fn config_under(&self, file: &StreamFile) -> Result<Config> {
        let site = self.site.endpoint()?;
        let own = site.streams.get(&self.name).with_context(|| self.lack())?;
        let (data, anchor) = (self.data()?, self.anchor()?);
        ensure!(data != anchor, "`anchor` and `data` are the same folder, and the first must outlast the second");
        let stream = Settings { declaration: Some(file.declaration.clone()), ..own.stream.clone() };
        let (anchor, streams, kafka) = (Some(anchor), BTreeMap::new(), own.kafka.clone());
        let endpoint = EndpointConfig { data, anchor, stream, streams, kafka, ..site.clone() };
        Ok(Config { endpoint: Some(endpoint), ..self.site.clone() })
    }

    fn inside(&self, of_main: PathBuf) -> PathBuf {
        if self.is_main() { of_main } else { stream_folder(&of_main, &self.name) }
    }

    fn lack(&self) -> Error {
        anyhow!("{} has no stream {}", self.site.path.display(), self.name)
    }
}
