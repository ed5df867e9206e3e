//! Datagrams on their way over a link.

use std::time::Duration;

use scree_base::NodeId;

use super::{Event, Sockets};

/// What is left of datagrams that were sent together, laid end to end. They arrive with the last.
pub(super) struct Volley {
    pub link: [NodeId; 2],
    pub sent: Duration,
    pub bytes: Vec<u8>,
    pub stride: usize,
}

impl Volley {
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.stride)
    }
}

impl Sockets {
    pub(super) fn launch(&mut self, now: Duration, mut volley: Volley) {
        let Some(reaches) =
            self.wires.link(volley.link).send_volley(now, &mut volley.bytes, volley.stride).map(|it| it.end)
        else {
            return;
        };
        let reached = self.reached.entry(volley.link).or_default();
        let at = reaches.max(*reached);
        *reached = at;
        self.schedule(at, Event::AtLine(volley));
    }

    pub(super) fn land(&mut self, now: Duration, mut volley: Volley) {
        let link = self.wires.link(volley.link);
        if link.stayed_up(volley.sent, now)
            && let Some(at) = link.land_volley(now, &mut volley.bytes, volley.stride)
        {
            self.schedule(at, Event::AtMachine(volley));
        }
    }
}
