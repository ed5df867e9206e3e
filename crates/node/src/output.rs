//! Writes the files that the commands hand out. No umask lets other users change them.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Beyond so many it is quicker to wait for all that any program has written to the disk.
const FOLDERS_SYNCED_SINGLY_MAX: usize = 1000;

/// The names of those that it makes outlast a power cut.
pub fn create_folder(path: &Path) -> Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|it| it.file_name().is_some() && !it.exists()).collect();
    create_folder_unsynced(path)?;
    missing.into_iter().try_for_each(sync)
}

pub(crate) fn create_folder_unsynced(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o755).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))
}

pub fn write_public(path: &Path, bytes: &[u8]) -> Result<()> {
    write_public_with(path, |file| file.write_all(bytes))
}

fn write_public_with(path: &Path, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o644).open(path);
    file.and_then(|mut file| write(&mut file)).with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`write_public`], and syncs the file unless it is a pipe or a device.
pub fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    write_public(path, bytes)?;
    fs::canonicalize(path).ok().filter(|real| real.is_file()).map_or(Ok(()), |real| sync(&real))
}

/// Never overwrites a key, and leaves no part of one.
pub fn create_private(path: &Path, bytes: &[u8]) -> Result<()> {
    let create = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        // Against a umask that shuts out the owner. Not every file system has modes.
        file.set_permissions(Permissions::from_mode(0o600)).ok();
        file.write_all(bytes).inspect_err(|_| _ = fs::remove_file(path))
    };
    create().with_context(|| format!("cannot create the key {}", path.display()))
}

/// Makes a file and its name outlast a power cut.
pub fn sync(path: &Path) -> Result<()> {
    let synced = [path, &path.with_file_name(".")].into_iter().try_for_each(|path| File::open(path)?.sync_all());
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

/// The same for these folders, which lie on one disk, and for each file in them.
pub fn sync_folders(folders: &[PathBuf]) -> Result<()> {
    if folders.len() > FOLDERS_SYNCED_SINGLY_MAX {
        let synced = File::open(&folders[0]).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
        return synced.with_context(|| format!("cannot sync the disk of {}", folders[0].display()));
    }
    folders.iter().try_for_each(|folder| {
        for path in crate::folder::list(folder)?.iter().map(|name| folder.join(name)).filter(|path| path.is_file()) {
            File::open(&path)
                .and_then(|it| it.sync_all())
                .with_context(|| format!("cannot sync {}", path.display()))?;
        }
        sync(folder)
    })
}

pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    Draft::write(path, "new", bytes)?.commit()
}

/// Makes or replaces a public file in one step, also across a crash.
pub fn put(path: &Path, bytes: &[u8]) -> Result<()> {
    put_with(path, |file| file.write_all(bytes))
}

pub fn put_with(path: &Path, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<()> {
    let draft = Draft { path: path.with_added_extension("new"), target: path.into() };
    write_public_with(&draft.path, write)?;
    sync(&draft.path)?;
    draft.commit()
}

/// Like [`put`], but leaves a file that is there, even one that comes meanwhile.
pub fn put_new(path: &Path, bytes: &[u8]) -> Result<()> {
    let put = || {
        let mut draft = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        draft.as_file().set_permissions(Permissions::from_mode(0o644)).ok();
        draft.write_all(bytes).and_then(|()| draft.as_file().sync_all())?;
        match draft.persist_noclobber(path) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
            _ => Ok(()),
        }
    };
    put().with_context(|| format!("cannot write {}", path.display()))?;
    sync(path)
}

/// The next content of a file that a node may read at any moment. Dropping it leaves the file as it was.
pub struct Draft {
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    /// Writes beside the file to which any symbolic links lead, under its name with `extension` added.
    pub fn write(file: &Path, extension: &str, bytes: &[u8]) -> Result<Draft> {
        let failure = || format!("cannot replace {}", file.display());
        let target = fs::canonicalize(file).with_context(failure)?;
        let draft = Draft { path: target.with_added_extension(extension), target };
        draft.fill(bytes).with_context(failure)?;
        Ok(draft)
    }

    /// In one step, also across a crash. The file keeps its owner and its mode.
    pub fn commit(self) -> Result<()> {
        fs::rename(&self.path, &self.target).with_context(|| format!("cannot replace {}", self.target.display()))?;
        sync(&self.target)
    }

    fn fill(&self, bytes: &[u8]) -> io::Result<()> {
        let old = fs::metadata(&self.target)?;
        if !old.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        fs::remove_file(&self.path).ok();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&self.path)?;
        // After `chown scree`, the owner is not in the file's group, and so cannot hand a file to it.
        let is_group_idle = (old.mode() >> 3) & 0o7 == old.mode() & 0o7;
        match fchown(&file, Some(old.uid()), Some(old.gid())) {
            Err(_) if is_group_idle => fchown(&file, Some(old.uid()), None)?,
            outcome => outcome?,
        }
        file.set_permissions(old.permissions())?;
        file.write_all(bytes)?;
        file.sync_all()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
