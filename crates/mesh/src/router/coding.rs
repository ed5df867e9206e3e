//! Chooses a block's code. Parity costs bytes, each shard costs hand-overs, and a block that is lost costs a round trip
//! for all data behind it. So the code grows wider with the risk and with the round trip, and leaner as room runs out.

use super::tuning::*;
use crate::erasure::Code;
use crate::limits::SHARDS_MAX;

/// What is to be sent.
pub struct Demand {
    pub bytes: f64,
    /// What is submitted for each shard that the block has.
    pub inflow: f64,
    /// The most of them that one shard may hold.
    pub shard_bytes_max: f64,
    /// How many bytes may be sent for each.
    pub room: f64,
    /// In RTTs: what it costs to lose the block, and to send a shard.
    pub miss_price: f64,
    pub shard_price: f64,
}

/// What a path offers a shard.
#[derive(Clone, Copy)]
pub struct Prospect {
    /// The chance that it is lost or late.
    pub miss: f64,
    /// Its round trip, in RTTs.
    pub time: f64,
}

/// A relay or a link whose failure takes several shards at once.
#[derive(Clone, Copy)]
pub struct Junction {
    /// A bit for each of the paths that meet in it.
    pub paths: u8,
    pub miss: f64,
}

impl Demand {
    /// The cheapest code for the first of these paths. It may count on `more`, which are taken to be like the last.
    pub fn code(&self, paths: &[Prospect], junctions: &[Junction], more: usize) -> Code {
        let all: Vec<_> = paths.iter().chain(paths.last().into_iter().cycle().take(more)).copied().collect();
        let priced = (1..=all.len()).flat_map(|shards| {
            let (paths, shortfalls) = (&all[..shards], shortfalls(&all[..shards], junctions));
            let codes = (1..shards.max(2) as u8).map(move |needed| Code { needed, shards: shards as u8 });
            let fitting = codes.filter(|&code| code == Code::PLAIN || self.fits(code));
            fitting.map(move |code| (self.price(code, paths, shortfalls[..code.needed.into()].iter().sum()), code))
        });
        priced.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(Code::PLAIN, |(_, code)| code)
    }

    fn fits(&self, code: Code) -> bool {
        let needed = f64::from(code.needed);
        f64::from(code.shards) <= self.room.min(REDUNDANCY_MAX) * needed
            && (code.needed == 1 || self.bytes > 0.0 && self.block_bytes(code) >= needed * PACKET_MIN / 2.0)
    }

    fn block_bytes(&self, code: Code) -> f64 {
        self.bytes.max(self.inflow * f64::from(code.shards))
    }

    fn price(&self, code: Code, paths: &[Prospect], miss: f64) -> f64 {
        let (needed, shards) = (usize::from(code.needed), f64::from(code.shards));
        let slowest = paths[..needed].iter().map(|it| it.time).fold(0.0, f64::max);
        let (shard_bytes, header) =
            ((self.block_bytes(code) / needed as f64).min(self.shard_bytes_max), HEADER_BYTES + DETOUR_BYTES);
        let redundancy = shards * (shard_bytes + header) / (needed as f64 * shard_bytes + header);
        self.miss_price * miss / (1.0 - miss).max(CHANCE_MIN) / (self.shard_price * shards.max(1.5))
            + slowest / 2.0
            + COPY_PRICE * redundancy
            + self.shard_price * shards
    }
}

/// The chance that fewer than `needed` shards arrive, if each is missed by itself with its own chance.
pub fn chance_of_fewer(needed: usize, misses: impl Iterator<Item = f64>) -> f64 {
    arrivals(misses)[..needed].iter().sum()
}

/// The chance that just so many of the shards on these paths arrive. It is for small counts, and overstates them a little.
fn shortfalls(paths: &[Prospect], junctions: &[Junction]) -> [f64; SHARDS_MAX] {
    let mut chances = arrivals(paths.iter().map(|it| it.miss));
    for junction in junctions.iter().filter(|it| (u32::from(it.paths) % (1 << paths.len())).count_ones() > 1) {
        let others = paths.iter().enumerate().filter(|(place, _)| junction.paths >> place & 1 == 0);
        let without = arrivals(others.map(|(_, it)| it.miss));
        chances.iter_mut().zip(without).for_each(|(chance, more)| *chance += junction.miss * more);
    }
    chances
}

/// The same for shards that are missed by themselves.
fn arrivals(misses: impl Iterator<Item = f64>) -> [f64; SHARDS_MAX] {
    let mut chances = [0.0; SHARDS_MAX];
    chances[0] = 1.0;
    for miss in misses {
        for count in (0..SHARDS_MAX).rev() {
            chances[count] = chances[count] * miss + if count > 0 { chances[count - 1] * (1.0 - miss) } else { 0.0 };
        }
    }
    chances
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Demand = Demand {
        bytes: 160e3,
        inflow: 0.0,
        shard_bytes_max: 128e3,
        room: 4.0,
        miss_price: MISS_PRICE,
        shard_price: 0.025,
    };

    fn code(demand: Demand, miss: f64) -> (u8, u8) {
        let Code { needed, shards } = demand.code(&[Prospect { miss, time: 1.0 }], &[], SHARDS_MAX - 1);
        (needed, shards)
    }

    #[test]
    fn the_code_follows_the_risk_the_round_trip_and_the_room() {
        assert_eq!([0.0, 0.005, 0.03, 0.07].map(|miss| code(FULL, miss)), [(1, 1), (3, 4), (4, 6), (4, 7)]);
        assert_eq!(code(Demand { shard_price: 0.2, ..FULL }, 0.03), (1, 2));
        assert_eq!(code(Demand { shard_price: 0.008, ..FULL }, 0.03), (5, 8));
        assert_eq!([1.5, 1.0].map(|room| code(Demand { room, ..FULL }, 0.07)), [(4, 6), (1, 1)]);
        assert_eq!(code(Demand { bytes: 1000.0, ..FULL }, 0.07), (1, 3));
    }

    #[test]
    fn where_only_two_paths_keep_apart_they_get_copies() {
        let paths = [Prospect { miss: 0.01, time: 1.0 }; 4];
        let junctions = [Junction { paths: 0b1101, miss: 0.0025 }];
        assert_eq!(FULL.code(&paths, &junctions, 0), Code { needed: 1, shards: 2 });
        assert!(FULL.code(&paths, &[], 0).needed > 1);
    }
}
