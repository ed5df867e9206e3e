//! How many datagrams a link loses without being full, and how much parity that is worth.

use std::time::Duration;

use super::parity::CHECKS_MAX;

/// The past counts for half once it has so many datagrams or losses.
const SENT_MAX: f64 = 32_768.0;
const LOST_MAX: f64 = 64.0;
/// The past counts as so many at least. Or one loss could pass for a tenth of all.
const SENT_MIN: f64 = 128.0;
/// A second check takes five times the work of the first. It waits for this rate, beyond so many losses that could be chance.
const DEAR_RATE_MIN: f64 = 0.003;
const CHANCE_LOSSES: f64 = 12.0;
/// A shorter packet gets no check for a loss that is only assumed, since the link may be narrow.
const ASSUMED_PIECES_MIN: usize = 12;
/// The usual losses of so many datagrams may come together.
const CLUSTER_DATAGRAMS: f64 = 600.0;
const HEAVY_RATE_MIN: f64 = 0.02;
/// What any datagram costs beyond its bytes, in headers and in work.
const DATAGRAM_COST_BYTES: f64 = 100.0;
/// A longer one counts for more in proportion, since the mesh may give up the connection meanwhile.
const LONG_STALL: Duration = Duration::from_millis(50);

/// In datagrams, with the past fading.
#[derive(Clone, Copy)]
pub(super) struct LossRate {
    sent: f64,
    pub lost: f64,
}

impl LossRate {
    /// A new link has parity until some megabytes have shown it clean. Routes move so often that most data is on such links.
    pub const FIRST: LossRate = LossRate { sent: 400.0, lost: 0.4 };

    pub fn get(self) -> f64 {
        self.lost / self.sent
    }

    /// No loss has been seen lately.
    pub fn is_assumed(self) -> bool {
        self.lost < 1.0
    }

    /// How many losses at once may be chance. A few that are long past must not excuse each overflow of a queue.
    pub fn cluster(self) -> f64 {
        self.lost.min(CLUSTER_DATAGRAMS * self.get())
    }

    pub fn is_heavy(self) -> bool {
        self.get() > HEAVY_RATE_MIN
    }

    pub fn add(&mut self, sent: f64, lost: f64) {
        *self = LossRate { sent: self.sent + sent.max(lost), lost: self.lost + lost };
        while (self.sent > SENT_MAX || self.lost > LOST_MAX) && self.fade() {}
    }

    /// Lets the present count for more. Returns whether there was enough of a past for that.
    pub fn fade(&mut self) -> bool {
        let has_past = self.sent >= 2.0 * SENT_MIN;
        if has_past {
            *self = LossRate { sent: self.sent / 2.0, lost: self.lost / 2.0 };
        }
        has_past
    }

    pub fn checks(self, pieces: usize, piece_bytes: usize, stall_bytes: usize) -> usize {
        if self.is_assumed() && (2..ASSUMED_PIECES_MIN).contains(&pieces) {
            return 0;
        }
        let is_sure = self.lost - CHANCE_LOSSES > DEAR_RATE_MIN * self.sent;
        cheapest_checks(self.get(), pieces, piece_bytes, stall_bytes).min(if is_sure || pieces == 1 {
            CHECKS_MAX
        } else {
            1
        })
    }
}

/// What a link could have carried while it waits for a resend.
pub fn stall_bytes(window_bytes: usize, round_trip: Duration) -> usize {
    (window_bytes as f64 * round_trip.div_duration_f64(LONG_STALL).max(1.0)) as usize
}

/// The number of checks at which a group costs least. Each costs its bytes, and a group that is lost all the same costs
/// `stall_bytes`, for holding up the link until it has been sent again.
pub fn cheapest_checks(loss: f64, pieces: usize, piece_bytes: usize, stall_bytes: usize) -> usize {
    let check_bytes = piece_bytes as f64 + DATAGRAM_COST_BYTES;
    // The chance that the group is whole after just so many checks, and after no more. It is negative binomial.
    let mut exactly = (1.0 - loss).powi(pieces as i32);
    let (mut at_most, mut best) = (exactly, (f64::INFINITY, 0));
    for checks in 0..=CHECKS_MAX {
        let cost = checks as f64 * check_bytes + (1.0 - at_most) * stall_bytes as f64;
        best = if cost < best.0 { (cost, checks) } else { best };
        if (checks + 1) as f64 * check_bytes >= best.0 {
            break;
        }
        exactly *= loss * (pieces + checks) as f64 / (checks + 1) as f64;
        at_most += exactly;
    }
    best.1
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALL_BYTES: usize = 1 << 20;

    #[test]
    fn losses_that_are_long_past_excuse_no_further_one() {
        let [lossy, healed] = [1000.0, 30_000.0].map(|sent| LossRate { sent, lost: 10.0 }.cluster());
        assert!(lossy >= 6.0 && healed < 1.0, "{lossy}, {healed}");
    }

    #[test]
    fn parity_follows_the_loss() {
        let checks = [0.0, 0.001, 0.01, 0.05, 0.2].map(|loss| cheapest_checks(loss, 40, 1400, STALL_BYTES));
        assert_eq!(checks, [0, 1, 3, 8, 21]);
    }

    #[test]
    fn the_checks_save_groups_of_any_size_where_a_fifth_is_lost() {
        use rand::{Rng, SeedableRng};
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for pieces in [1, 2, 5, 14, 49] {
            let checks = cheapest_checks(0.2, pieces, 1200, STALL_BYTES);
            let lost =
                (0..1000).filter(|_| (0..pieces + checks).filter(|_| rng.random_bool(0.2)).count() > checks).count();
            assert!(lost < 30, "{pieces}: {lost}");
        }
    }

    #[test]
    fn light_loss_is_worth_a_copy_of_a_short_datagram_and_not_of_a_huge_one() {
        assert_eq!([200, 50_000].map(|bytes| cheapest_checks(0.001, 1, bytes, STALL_BYTES)), [1, 0]);
    }

    #[test]
    fn chance_losses_bring_one_check_and_a_clean_spell_ends_it() {
        let mut rate = LossRate { sent: SENT_MIN, lost: 0.0 };
        let mut checks_after = |sent, lost| {
            rate.add(sent, lost);
            rate.checks(40, 1400, STALL_BYTES)
        };
        assert_eq!([checks_after(50.0, 0.0), checks_after(50.0, 3.0), checks_after(200_000.0, 0.0)], [0, 1, 0]);
    }
}
