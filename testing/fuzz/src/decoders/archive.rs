//! The two files in which exclusions are kept.

use std::io;
use std::sync::Arc;

use arbitrary::Arbitrary;
use scree_log::{Archive, Disk, SimDisk};

use crate::script::steps;

const NAME: &str = "archive";

#[derive(Arbitrary)]
enum Write<'a> {
    Append(&'a [u8]),
    Overwrite { copy: bool, offset: u8, bytes: &'a [u8] },
    Truncate { copy: bool, bytes: u8 },
    Remove { copy: bool },
}

/// Whatever the files hold, an archive that opens can be added to, and then holds just one value more.
pub fn files(input: &[u8]) {
    let disk = SimDisk::default();
    for write in steps::<Write>(input) {
        // Some find a file missing, or the archive damaged.
        write.apply(&disk).ok();
    }
    let Ok((mut archive, mut values)) = open(&disk) else { return };
    values.push(b"last".to_vec());
    let places = archive.append(&values[values.len() - 1..]).expect("the disk works");
    assert_eq!(places[0].read().expect("it was just written"), b"last");
    assert_eq!(open(&disk).expect("it opened before").1, values);
}

fn open(disk: &SimDisk) -> io::Result<(Archive, Vec<Vec<u8>>)> {
    let mut values = Vec::new();
    let archive = Archive::open(Arc::new(disk.clone()), NAME, |value, _| {
        values.push(value.to_vec());
        Ok(())
    })?;
    Ok((archive, values))
}

impl Write<'_> {
    fn apply(self, disk: &SimDisk) -> io::Result<()> {
        let name = |copy: bool| format!("{NAME}.{}", u8::from(copy));
        match self {
            Write::Append(value) => open(disk)?.0.append(&[value.to_vec()]).map(drop),
            Write::Overwrite { copy, offset, bytes } => disk.create(&name(copy))?.write_at(offset.into(), bytes),
            Write::Truncate { copy, bytes } => disk.open(&name(copy))?.truncate(bytes.into()),
            Write::Remove { copy } => disk.remove(&name(copy)),
        }
    }
}
