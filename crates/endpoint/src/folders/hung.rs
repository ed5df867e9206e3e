//! A start goes on without those of `main`'s folders that hang, as it does without ones that fail, for the sake of the
//! site's other streams.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::fs::OFlags;
use scree_node::{Config, anchor_place, process};

const PATIENCE: Duration = Duration::from_secs(10);

/// Gives the config with a path that fails at once in place of each such folder, since many steps of a start look into
/// them. The process starts again once they answer in time.
pub fn without_hung_folders(mut config: Config) -> Result<Config> {
    if config.endpoint()?.streams.values().all(|own| own.data.is_none() || own.anchor.is_none()) {
        return Ok(config);
    }
    let places: [fn(&Config) -> Result<PathBuf>; 2] = [|it| Ok(it.endpoint()?.data.clone()), anchor_place::path];
    let deadline = Instant::now() + PATIENCE;
    let [data, anchor] = places.map(|place| probe(config.clone(), place));
    let [data, anchor] = [data?, anchor?].map(|it| it.recv_timeout(deadline.saturating_duration_since(Instant::now())));
    if data.is_err() || anchor.is_err() {
        let (failing, endpoint) = (failing_path(&config), config.endpoint.as_mut().expect("it was there above"));
        endpoint.anchor = Some(anchor.ok().flatten().unwrap_or_else(|| failing.join("anchor")));
        endpoint.data = data.ok().flatten().unwrap_or_else(|| failing.join("data"));
    }
    Ok(config)
}

/// Fails for a stream whose folders are, or lie in, one that has been found to hang.
pub fn check(config: &Config) -> Result<()> {
    let endpoint = config.endpoint()?;
    match endpoint.anchor.iter().chain([&endpoint.data]).any(|folder| folder.starts_with(failing_path(config))) {
        true => Err(io::Error::new(ErrorKind::TimedOut, "the volume of main's data folder or anchor hangs").into()),
        false => Ok(()),
    }
}

/// Nothing can lie inside a file.
fn failing_path(config: &Config) -> PathBuf {
    config.path.join("hung")
}

/// Answers with the folder's path, once a read and a write there have ended, however they have.
fn probe(config: Config, place: fn(&Config) -> Result<PathBuf>) -> io::Result<mpsc::Receiver<Option<PathBuf>>> {
    let touch = move || {
        let folder = place(&config).ok()?;
        fs::read_dir(&folder).map(|mut entries| entries.next()).ok();
        let unnamed = File::options().write(true).custom_flags(OFlags::TMPFILE.bits() as i32).open(&folder);
        unnamed.and_then(|mut file| file.write_all(&[0]).and_then(|()| file.sync_data())).ok();
        Some(folder)
    };
    // Nothing is buffered, so an answer that is not taken is known to be late.
    let (answer, answered) = mpsc::sync_channel(0);
    thread::Builder::new().name("first probe".into()).spawn(move || {
        if answer.send(touch()).is_err() {
            let is_prompt = |began_at: Instant| (touch(), began_at.elapsed() < PATIENCE / 2).1;
            while !is_prompt(Instant::now()) {}
            tracing::warn!("main's volume answers again, and this endpoint starts again on it");
            tracing::error!("{:#}", process::start_again());
        }
    })?;
    Ok(answered)
}
