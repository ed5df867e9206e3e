//! When a packet may leave the status out. On a narrow path the status is a twentieth of each packet.
//!
//! The far end needs even an unchanged status again if it has heard another incarnation's since. So after each rest all
//! packets carry it until one of them is answered, and relays gain nothing by dropping just those.

use scree_base::Instant;

use super::seal::Ticket;
use crate::limits::STATUS_REST;

/// The status's version, and the ticket of the far end that is to have it.
type Subject = (u64, Option<Ticket>);

#[derive(Debug, Default)]
pub struct Reminders {
    subject: Subject,
    /// Each packet from this one on has the status, until the rest begins.
    first_serial: u64,
    rests_until: Option<Instant>,
}

impl Reminders {
    /// Whether the packet with that serial, which is the next, must carry the status.
    pub fn poll_due(&mut self, now: Instant, subject: Subject, serial: u64) -> bool {
        if subject != self.subject || self.rests_until.is_some_and(|until| until <= now) {
            *self = Reminders { subject, first_serial: serial, rests_until: None };
        }
        self.rests_until.is_none()
    }

    pub fn handle_answer(&mut self, now: Instant, serial: u64) {
        if serial >= self.first_serial {
            self.rests_until.get_or_insert(now + STATUS_REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_rests_only_after_an_answer_to_a_packet_that_had_it() {
        let (mut reminders, start) = (Reminders::default(), Instant::START);
        // A first status, a changed one, and the same one after its rest.
        for (now, version, serial) in [(start, 1, 10), (start, 2, 20), (start + STATUS_REST, 2, 30)] {
            assert!(reminders.poll_due(now, (version, None), serial));
            reminders.handle_answer(now, serial - 1);
            assert!(reminders.poll_due(now, (version, None), serial + 1));
            reminders.handle_answer(now, serial);
            assert!(!reminders.poll_due(now, (version, None), serial + 2));
        }
    }
}
