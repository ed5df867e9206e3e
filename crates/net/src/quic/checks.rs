//! The erasure code of a group: any of its pieces and checks, as many as it has pieces, give back the rest.

/// Appends the checks for `data`, which is whole pieces of an even `width`.
pub fn append_checks(data: &[u8], width: usize, count: usize, checks: &mut Vec<u8>) {
    let pieces = data.len() / width;
    if !is_sum(pieces, count) {
        let encoded = reed_solomon_simd::encode(pieces, count, data.chunks(width)).expect("the sizes are supported");
        return encoded.iter().for_each(|check| checks.extend_from_slice(check));
    }
    for _ in 0..count {
        let start = checks.len();
        checks.resize(start + width, 0);
        data.chunks(width).for_each(|piece| add(&mut checks[start..], piece));
    }
}

/// Fills in the pieces of `data` that are `missing`, and zero until then. It takes as many checks, with their numbers.
pub fn mend(data: &mut [u8], width: usize, missing: &[usize], count: usize, checks: &[(usize, Vec<u8>)]) {
    if is_sum(data.len() / width, count) {
        let mut sum = checks[0].1.clone();
        data.chunks(width).for_each(|piece| add(&mut sum, piece));
        return data[missing[0] * width..][..width].copy_from_slice(&sum);
    }
    let present = data.chunks(width).enumerate().filter(|(index, _)| !missing.contains(index));
    let checks = checks.iter().map(|(number, check)| (*number, check));
    let restored = reed_solomon_simd::decode(data.len() / width, count, present, checks).expect("there are enough");
    restored.iter().for_each(|(index, piece)| data[index * width..][..width].copy_from_slice(piece));
}

/// Whether the pieces' plain sum serves as each check. That covers all but very lossy links, and spares a relay the
/// 8 MiB of Reed-Solomon's tables.
pub fn is_sum(pieces: usize, checks: usize) -> bool {
    pieces == 1 || checks <= 1
}

fn add(sum: &mut [u8], piece: &[u8]) {
    sum.iter_mut().zip(piece).for_each(|(sum, byte)| *sum ^= byte);
}
