//! Where a site keeps its streams beside `main`, and which it has ever had.
//!
//! Their folders lie inside `main`'s, so whatever is done to a disk as a whole is done to all streams.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use scree_node::{EndpointConfig, SiteStream};

const USUAL_FOLDERS_GAP: Duration = Duration::from_secs(2);

/// Makes a further stream's usual folders, by which a later start knows of the stream, and puts them back if they are removed. That is done on a
/// thread of its own, since they lie on `main`'s disks, which may hang while the stream's own work.
pub fn keep_usual_folders(stream: SiteStream) -> io::Result<()> {
    let (made, first_round) = mpsc::channel();
    thread::Builder::new().name("folders".into()).spawn(move || {
        loop {
            for folder in stream.usual_folders().into_iter().flatten() {
                let sync = |()| File::open(folder.join(".."))?.sync_all();
                DirBuilder::new().mode(0o700).create(&folder).and_then(sync).ok();
            }
            made.send(()).ok();
            thread::sleep(USUAL_FOLDERS_GAP);
        }
    })?;
    first_round.recv_timeout(USUAL_FOLDERS_GAP).ok();
    Ok(())
}

/// Precedes the reason, whose remedy may be to empty or replace "the data folder".
pub fn cannot_open(endpoint: &EndpointConfig) -> String {
    let scope = match endpoint.stream.declaration {
        Some(_) => " (what follows concerns only that folder, and its own anchor)",
        None if endpoint.streams.is_empty() => "",
        None => " (the folders stream-* in it are other streams', and must stay)",
    };
    format!("cannot open the log in {}{scope}", endpoint.data.display())
}
