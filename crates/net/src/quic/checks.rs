//! The two checks of RAID 6: P is the sum of the pieces in GF(256), and Q their sum weighted by powers of two.

/// The polynomial that defines the field, without its highest bit.
const POLYNOMIAL: u8 = 0x1d;

/// P and Q. A short piece counts as filled up with zeros.
pub fn checks<'a>(data: impl Iterator<Item = &'a [u8]>, width: usize) -> [Vec<u8>; 2] {
    let (mut p, mut q) = (vec![0; width], vec![0; width]);
    for body in data {
        for ((p, q), byte) in p.iter_mut().zip(&mut q).zip(body) {
            (*p, *q) = (*p ^ byte, doubled(*q) ^ byte);
        }
        q.iter_mut().skip(body.len()).for_each(|q| *q = doubled(*q));
    }
    [p, q]
}

/// Fills in the pieces of `data` that are `missing`, and zero until then. Returns whether the checks sufficed.
pub fn mend(data: &mut [u8], width: usize, missing: &[usize], sent: &[Option<Vec<u8>>; 2]) -> bool {
    if missing.is_empty() || missing.len() > sent.iter().flatten().count() {
        return missing.is_empty();
    }
    let of_present = checks(data.chunks(width), width);
    // What is left of each check is that of the missing pieces alone.
    let rest = |check: usize| Some(sum(sent[check].as_ref()?, &of_present[check]));
    let weight = |index: usize| power(2, data.len() / width - 1 - index);
    let mended = match (missing, rest(0), rest(1)) {
        (&[_], Some(p), _) => vec![p],
        (&[only], None, Some(q)) => vec![scaled(&q, inverse(weight(only)))],
        (&[a, b], Some(p), Some(q)) => {
            let first = scaled(&sum(&q, &scaled(&p, weight(b))), inverse(weight(a) ^ weight(b)));
            vec![first.clone(), sum(&p, &first)]
        }
        _ => unreachable!("there is a check for each missing piece"),
    };
    for (index, piece) in missing.iter().zip(mended) {
        data[index * width..][..piece.len()].copy_from_slice(&piece);
    }
    true
}

fn sum(a: &[u8], b: &[u8]) -> Vec<u8> {
    a.iter().zip(b).map(|(a, b)| a ^ b).collect()
}

fn scaled(bytes: &[u8], factor: u8) -> Vec<u8> {
    bytes.iter().map(|&byte| product(byte, factor)).collect()
}

fn doubled(value: u8) -> u8 {
    value << 1 ^ if value < 0x80 { 0 } else { POLYNOMIAL }
}

fn product(a: u8, b: u8) -> u8 {
    (0..8).rev().fold(0, |total, bit| doubled(total) ^ if b >> bit & 1 == 0 { 0 } else { a })
}

fn power(base: u8, exponent: usize) -> u8 {
    (0..exponent).fold(1, |total, _| product(total, base))
}

/// Any value but zero, to the power of 255, is one.
fn inverse(value: u8) -> u8 {
    power(value, 254)
}
