//! A folder whose changes stay in memory, for trying what a start would do with it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use crate::disk::PAGE_BYTES;
use crate::folder::open_uncached;
use crate::lock::lock;
use crate::{Disk, File};

const PAGE: u64 = PAGE_BYTES as u64;

pub struct Overlay {
    folder: std::path::PathBuf,
    uses_cache: bool,
    /// `None` until the file is opened for writing or renamed, since there may be millions.
    files: Mutex<BTreeMap<String, Option<Draft>>>,
}

#[derive(Clone, Default)]
struct Draft(Arc<Mutex<Content>>);

#[derive(Default)]
struct Content {
    original: Option<Box<dyn File>>,
    /// How much of the original has not been cut off.
    kept: u64,
    size: u64,
    /// Those that were written, by their number. One of zeros is empty.
    pages: BTreeMap<u64, Vec<u8>>,
}

impl Overlay {
    pub fn new(folder: &std::path::Path, names: Vec<String>) -> Overlay {
        let files = Mutex::new(names.into_iter().map(|name| (name, None)).collect());
        Overlay { folder: folder.to_owned(), uses_cache: true, files }
    }

    /// All that is read of the folder comes from the device.
    pub fn uncached(folder: &std::path::Path, names: Vec<String>) -> Overlay {
        Overlay { uses_cache: false, ..Overlay::new(folder, names) }
    }

    fn find(&self, name: &str) -> io::Result<Draft> {
        if let Some(draft) = lock(&self.files).get(name).ok_or(ErrorKind::NotFound)? {
            return Ok(draft.clone());
        }
        let path = self.folder.join(name);
        let original = if self.uses_cache { Box::new(std::fs::File::open(path)?) } else { open_uncached(&path)? };
        let size = original.size()?;
        Ok(Draft(Arc::new(Content { original: Some(original), kept: size, size, pages: BTreeMap::new() }.into())))
    }

    fn keep(&self, name: &str, draft: Draft) -> Box<dyn File> {
        lock(&self.files).insert(name.to_owned(), Some(draft.clone()));
        Box::new(draft)
    }
}

impl Disk for Overlay {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.files).keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.keep(name, crate::or_if_gone(self.find(name), Draft::default())?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.keep(name, self.find(name)?))
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.find(name)?))
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_to_read(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let draft = self.find(from)?;
        self.remove(from).map(|()| drop(self.keep(to, draft)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        lock(&self.files).remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Draft {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let content = lock(&self.0);
        let length = content.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        content.fill(offset, &mut buffer[..length]).map(|()| length)
    }

    fn write_at(&self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        let mut content = lock(&self.0);
        while !bytes.is_empty() {
            let (number, within, mut page) = (offset / PAGE, (offset % PAGE) as usize, vec![0; PAGE_BYTES]);
            let (part, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - within));
            if part.len() < PAGE_BYTES {
                content.fill(number * PAGE, &mut page)?;
            }
            page[within..][..part.len()].copy_from_slice(part);
            content.pages.insert(number, if page == [0; PAGE_BYTES] { Vec::new() } else { page });
            (offset, bytes) = (offset + part.len() as u64, rest);
            content.size = content.size.max(offset);
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.0).size)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut content = lock(&self.0);
        (content.size, content.kept) = (size, content.kept.min(size));
        content.pages.split_off(&size.div_ceil(PAGE));
        let last = content.pages.get_mut(&(size / PAGE));
        last.and_then(|page| page.get_mut((size % PAGE) as usize..)).into_iter().for_each(|rest| rest.fill(0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn identity(&self) -> io::Result<u64> {
        lock(&self.0).original.as_deref().map_or(Ok(!(Arc::as_ptr(&self.0) as u64)), File::identity)
    }
}

impl Content {
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        buffer.fill(0);
        if let Some(original) = &self.original {
            original.read_at(offset, &mut buffer[..self.kept.min(end).saturating_sub(offset) as usize])?;
        }
        for (number, page) in self.pages.range(offset / PAGE..end.div_ceil(PAGE)) {
            let (first, after) = ((number * PAGE).max(offset), ((number + 1) * PAGE).min(end));
            let part = &mut buffer[(first - offset) as usize..(after - offset) as usize];
            match page.is_empty() {
                true => part.fill(0),
                false => part.copy_from_slice(&page[(first % PAGE) as usize..][..part.len()]),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn it_reads_like_a_file_and_leaves_the_original_alone() {
        let (scratch, mut rng) = (tempfile::tempdir().unwrap(), ChaCha20Rng::seed_from_u64(1));
        let original: Vec<u8> = (0..20_000).map(|_| rng.random()).collect();
        std::fs::write(scratch.path().join("old"), &original).unwrap();
        for _ in 0..50 {
            let (overlay, mut model) = (Overlay::new(scratch.path(), vec!["old".into()]), original.clone());
            overlay.rename("old", "new").unwrap();
            for _ in 0..10 {
                let (file, at) = (overlay.open("new").unwrap(), rng.random_range(0..30_000));
                if rng.random_ratio(1, 4) {
                    file.truncate(at as u64).unwrap();
                    model.resize(at, 0);
                } else {
                    let bytes = vec![rng.random_range(0..3); rng.random_range(1..10_000)];
                    file.write_at(at as u64, &bytes).unwrap();
                    model.resize(model.len().max(at + bytes.len()), 0);
                    model[at..][..bytes.len()].copy_from_slice(&bytes);
                }
                let (from, mut buffer) = (rng.random_range(0..=model.len()), vec![9; 50_000]);
                let length = file.read_at(from as u64, &mut buffer).unwrap();
                assert!(buffer[..length] == model[from..]);
            }
            assert_eq!(overlay.list().unwrap(), ["new"]);
        }
        assert!(std::fs::read(scratch.path().join("old")).unwrap() == original);
    }
}
