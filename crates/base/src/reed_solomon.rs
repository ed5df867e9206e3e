//! A systematic Reed-Solomon code over GF(256): any of the pieces and checks, as many as there are pieces, give the rest.
//!
//! Its matrix is Cauchy's, scaled so that the first check is the plain sum, and the checks of a lone piece are copies. The
//! arithmetic is the library's. Its own codec is set up anew for each size of group, which is too dear: see `journal/parity.md`.

use rustfs_erasure_codec::galois_8::{div, mul, mul_slice_xor};

/// Pieces and checks together.
pub const PLACES_MAX: usize = 256;

/// A piece or a check, with its number among its kind. All of a group have one length.
pub type Numbered<'a> = (usize, &'a [u8]);

/// Appends the check of this number.
pub fn append_check<'a>(pieces: impl Iterator<Item = &'a [u8]>, number: usize, to: &mut Vec<u8>) {
    append_sum(&Vec::from_iter(pieces.enumerate().map(|(place, piece)| (factor(number, place), piece))), to);
}

/// Adds one piece's share to the check of this number, which begins as zeros. A piece that is left out counts as zeros.
pub fn add_to_check(number: usize, (place, piece): Numbered, check: &mut [u8]) {
    mul_slice_xor(factor(number, place), piece, check);
}

/// The pieces that are `missing`, end to end. It takes all the others, and as many different checks as are missing.
pub fn rebuild(missing: &[usize], others: &[Numbered], checks: &[Numbered]) -> Vec<u8> {
    let checks = &checks[..missing.len()];
    // Each check less the known pieces is one equation. A row has its factors, and then which of them it is the sum of.
    let (mut remainders, mut rows) = (Vec::new(), Vec::new());
    for (row, &(number, check)) in checks.iter().enumerate() {
        let known = others.iter().map(|&(place, piece)| (factor(number, place), piece));
        append_sum(&Vec::from_iter(known.chain([(1, check)])), remainders.push_mut(Vec::new()));
        let unit = (0..checks.len()).map(|column| u8::from(column == row));
        rows.push(Vec::from_iter(missing.iter().map(|&place| factor(number, place)).chain(unit)));
    }
    solve(&mut rows);
    let mut pieces = Vec::new();
    for row in rows {
        let terms = row[missing.len()..].iter().copied().zip(remainders.iter().map(Vec::as_slice));
        append_sum(&Vec::from_iter(terms), &mut pieces);
    }
    pieces
}

/// By Gauss and Jordan. No pivot of a Cauchy matrix is zero.
fn solve(rows: &mut [Vec<u8>]) {
    for column in 0..rows.len() {
        let pivot = Vec::from_iter(rows[column].iter().map(|&entry| div(entry, rows[column][column])));
        rows.iter_mut().for_each(|row| mul_slice_xor(row[column], &pivot, row));
        rows[column] = pivot;
    }
}

/// Of each piece times its factor.
fn append_sum(terms: &[(u8, &[u8])], to: &mut Vec<u8>) {
    let start = to.len();
    to.resize(start + terms[0].1.len(), 0);
    terms.iter().for_each(|&(factor, piece)| mul_slice_xor(factor, piece, &mut to[start..][..piece.len()]));
}

fn factor(check: usize, piece: usize) -> u8 {
    assert!(check + piece + 2 <= PLACES_MAX, "the group is too large");
    let (x, y) = (check as u8, !(piece as u8));
    div(mul(y, !x), mul(x ^ y, u8::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(pieces: &[Vec<u8>], number: usize) -> Vec<u8> {
        let mut check = Vec::new();
        append_check(pieces.iter().map(Vec::as_slice), number, &mut check);
        check
    }

    #[test]
    fn any_six_of_twelve_give_back_the_pieces() {
        let pieces =
            Vec::from_iter((0..6).map(|place| Vec::from_iter((0..99).map(|at| (at * at + 41 * place * at) as u8))));
        let checks = [0, 1, 2, 31, 128, PLACES_MAX - 7].map(|number| (number, check(&pieces, number)));
        for kept in (0..1u32 << 12).filter(|kept| kept.count_ones() == 6) {
            let (others, missing): (Vec<_>, Vec<_>) = (0..6).partition(|place| kept >> place & 1 == 1);
            let others = Vec::from_iter(others.into_iter().map(|place| (place, &pieces[place][..])));
            let checks =
                (0..6).filter(|place| kept >> (6 + place) & 1 == 1).map(|it| (checks[it].0, &checks[it].1[..]));
            let expected = Vec::from_iter(missing.iter().flat_map(|&place| pieces[place].clone()));
            assert_eq!(rebuild(&missing, &others, &Vec::from_iter(checks)), expected);
        }
    }

    #[test]
    fn the_first_check_is_the_sum_and_a_lone_piece_is_copied() {
        assert_eq!([check(&[vec![3, 200], vec![5, 1]], 0), check(&[vec![3, 200]], 9)], [[6, 201], [3, 200]]);
    }
}
