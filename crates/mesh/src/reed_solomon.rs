//! Reed-Solomon decoding for short codes.
//!
//! The library is built for codes of up to 65,536 shards, and spends 0.3 ms on each decoding to evaluate the error
//! locator polynomial at all those points. A short code needs only its first few.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables};
use reed_solomon_simd::rate::{DefaultRateDecoder, RateDecoder};

const SHARDS_MAX: usize = 256;
/// The library rounds one of the two kinds of shard up to a power of two.
const POINTS_MAX: usize = 2 * SHARDS_MAX;

/// The data shards that are not among `shards`, by index. Parity is numbered on from the data. `None` if they are too
/// few, or not of such a code.
pub fn decode<'a>(
    data_count: usize,
    parity_count: usize,
    shards: impl Iterator<Item = (usize, &'a [u8])> + Clone,
) -> Option<Vec<(usize, Vec<u8>)>> {
    if shards.clone().filter(|&(index, _)| index < data_count).count() == data_count {
        return Some(Vec::new());
    }
    let width = shards.clone().next().filter(|_| data_count + parity_count <= SHARDS_MAX)?.1.len();
    let mut decoder = DefaultRateDecoder::new(data_count, parity_count, width, Short::default(), None).ok()?;
    for (index, shard) in shards {
        match index.checked_sub(data_count) {
            None => decoder.add_original_shard(index, shard).ok()?,
            Some(index) => decoder.add_recovery_shard(index, shard).ok()?,
        }
    }
    let decoded = decoder.decode().ok()?;
    Some(decoded.restored_original_iter().map(|(index, shard)| (index, shard.to_vec())).collect())
}

#[derive(Default)]
struct Short(DefaultEngine);

impl Engine for Short {
    fn fft(&self, data: &mut ShardsRefMut, at: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.fft(data, at, size, truncated_size, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, at: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.ifft(data, at, size, truncated_size, skew_delta);
    }

    fn mul(&self, shard: &mut [[u8; 64]], factor_log: GfElement) {
        self.0.mul(shard, factor_log);
    }

    /// Replaces each point's flag with the logarithm of the product of its distances to the other erased points.
    ///
    /// At a low rate, all points beyond the code count as erased. The product over the whole field is 1, so that over
    /// the erased points is then the inverse of that over the few others.
    fn eval_poly(is_erased: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let (log, modulus) = (&tables::get_exp_log().log, u32::from(GF_MODULUS));
        let is_inverse = truncated_size > POINTS_MAX;
        let roots: Vec<_> = (0..POINTS_MAX).filter(|&point| (is_erased[point] == 0) == is_inverse).collect();
        let points = if is_inverse { roots.last().map_or(0, |last| last + 1) } else { truncated_size };
        for (point, value) in is_erased[..points].iter_mut().enumerate() {
            let others = roots.iter().filter(|&&root| root != point);
            let sum = others.map(|root| u32::from(log[point ^ root])).sum::<u32>() % modulus;
            *value = if is_inverse { modulus - sum } else { sum } as GfElement;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_undoes_the_librarys_encoding_at_any_rate() {
        let mut rng = StdRng::seed_from_u64(1);
        let short = (1..=12).flat_map(|data| (1..=12).map(move |parity| (data, parity)));
        for (data_count, parity_count) in short.chain([(1, 255), (255, 1), (127, 129), (129, 127), (65, 191)]) {
            let data: Vec<_> = (0..data_count).map(|_| rng.random::<[u8; 70]>().to_vec()).collect();
            let parity = reed_solomon_simd::encode(data_count, parity_count, &data).unwrap();
            let mut shards: Vec<_> = data.iter().chain(&parity).map(Vec::as_slice).enumerate().collect();
            for extra in [0, 0, 0, 0, 1, parity_count / 2] {
                shards.shuffle(&mut rng);
                let kept = &shards[..data_count + extra];
                let missing = data.iter().cloned().enumerate().filter(|it| kept.iter().all(|kept| kept.0 != it.0));
                assert_eq!(decode(data_count, parity_count, kept.iter().copied()), Some(missing.collect()));
                assert_eq!(decode(data_count, parity_count, kept[..data_count - 1].iter().copied()), None);
            }
        }
    }
}
