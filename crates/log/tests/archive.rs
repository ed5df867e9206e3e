//! The archive's promises, on a disk that breaks them wherever it may.

use std::io;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_log::{Archive, Disk, SimDisk};

fn open(disk: &SimDisk) -> io::Result<(Archive, Vec<Vec<u8>>)> {
    let mut values = Vec::new();
    let archive = Archive::open(Arc::new(disk.clone()), "list", |value, place| {
        assert_eq!(place.read()?, value);
        values.push(value.to_vec());
        Ok(())
    })?;
    Ok((archive, values))
}

fn draw_values(rng: &mut impl Rng) -> Vec<Vec<u8>> {
    (0..rng.random_range(1..4)).map(|_| vec![rng.random(); rng.random_range(0..1500)]).collect()
}

/// One process, which may not get far. Adds to `shown` all that it was told is safe.
fn live(disk: &SimDisk, shown: &mut Vec<Vec<u8>>, rng: &mut impl Rng) {
    disk.crash_after(Some(rng.random_range(0..40)));
    let Ok((mut archive, found)) = open(disk) else { return assert!(disk.has_crashed()) };
    assert!(found.starts_with(shown));
    *shown = found;
    for _ in 0..4 {
        let values = draw_values(rng);
        disk.fail_syncs(rng.random_bool(0.3).into());
        if let Ok(places) = archive.append(&values) {
            assert!(places.iter().map(|place| place.read().unwrap()).eq(values.clone()));
            shown.extend(values);
        }
    }
    disk.fail_syncs(0);
}

#[test]
fn what_was_once_shown_outlasts_kills_power_cuts_and_failed_syncs() {
    for seed in 0..2000 {
        let (disk, mut rng, mut shown) = (SimDisk::default(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for _ in 0..5 {
            live(&disk, &mut shown, &mut rng);
            if rng.random() {
                disk.cut_power(&mut rng);
            }
        }
        disk.cut_power(&mut rng);
        disk.crash_after(None);
        assert!(open(&disk).unwrap().1.starts_with(&shown), "seed {seed}");
    }
}

#[test]
fn rot_in_one_copy_is_mended_and_in_both_is_reported() {
    let (disk, values) = (SimDisk::default(), [vec![1; 10], vec![2; 20]]);
    let places = open(&disk).unwrap().0.append(&values).unwrap();
    for bit in 0..8 * disk.used_bytes() / 2 {
        for name in ["list.0", "list.1"] {
            disk.flip_bit(name, bit);
            assert!(places.iter().map(|place| place.read().unwrap()).eq(values.clone()));
            assert_eq!(open(&disk).unwrap().1, values);
        }
    }
    disk.flip_bit("list.0", 0);
    disk.flip_bit("list.1", 0);
    assert_eq!(open(&disk).err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
}

#[test]
fn a_short_copy_is_mended_only_once_the_disk_has_room() {
    let (disk, values) = (SimDisk::default(), [vec![1; 100], vec![2; 100]]);
    open(&disk).unwrap().0.append(&values[..1]).unwrap();
    let names = disk.list().unwrap();
    disk.open(&names[1]).unwrap().truncate(10).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let (mut archive, found) = open(&disk).unwrap();
    assert_eq!(found, values[..1]);

    disk.set_capacity(None);
    archive.append(&values[1..]).unwrap();
    open(&disk).unwrap();
    disk.remove(&names[0]).unwrap();
    assert_eq!(open(&disk).unwrap().1, values);
}

#[test]
fn what_is_added_after_the_files_were_deleted_is_found() {
    let (disk, values) = (SimDisk::default(), [vec![1; 100], vec![2; 100]]);
    let mut archive = open(&disk).unwrap().0;
    let deleted = archive.append(&values[..1]).unwrap();
    disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
    archive.append(&values[1..]).unwrap();
    assert!(deleted[0].read().is_err());
    assert_eq!(open(&disk).unwrap().1, values[1..]);
}

#[test]
fn the_copies_can_be_deleted_one_after_the_other() {
    let (disk, values) = (SimDisk::default(), [vec![1; 100], vec![2; 100], vec![3; 100]]);
    let mut archive = open(&disk).unwrap().0;
    archive.append(&values[..1]).unwrap();
    for (name, value) in disk.list().unwrap().iter().zip(values[1..].chunks(1)) {
        disk.remove(name).unwrap();
        archive.append(value).unwrap();
    }
    assert_eq!(open(&disk).unwrap().1, values);
}

#[test]
fn what_is_added_after_both_copies_went_back_is_found() {
    let (disk, values) = (SimDisk::default(), [vec![1; 100], vec![2; 100], vec![3; 100]]);
    let mut archive = open(&disk).unwrap().0;
    archive.append(&values[..2]).unwrap();
    let files = disk.list().unwrap().into_iter().map(|name| disk.open(&name).unwrap());
    files.for_each(|file| file.truncate(file.size().unwrap() / 2).unwrap());
    archive.append(&values[2..]).unwrap();
    assert_eq!(open(&disk).unwrap().1, [values[0].clone(), values[2].clone()]);
}
