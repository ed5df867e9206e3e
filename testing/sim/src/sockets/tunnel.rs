//! One way of a machine's tunnel: a program on its own cores that carries each packet to or from another machine.

use std::collections::VecDeque;

use super::kernel::Call;
use super::tcp::Piece;
use super::{Delivery, Event};
use crate::cpu::prices;

/// Assumed: the usual length of a device's queue.
const PACKETS_MAX: usize = 1000;

#[derive(Default)]
pub(super) struct Tunnel {
    queue: VecDeque<Job>,
    packets: usize,
}

struct Job {
    packets: usize,
    bytes: usize,
    then: Option<Event>,
}

impl Tunnel {
    /// Returns how many packets TCP sends back for it. Datagrams that find the queue full are lost. TCP's segments
    /// wait instead, as they would in their writer's kernel.
    pub fn push(&mut self, mut event: Event, segment_bytes: usize) -> usize {
        let (packets, bytes, acknowledgements) = match &mut event {
            Event::Departed(_, Call::Send(volley)) | Event::Delivered(Delivery::Volley(volley)) => {
                volley.bytes.truncate(PACKETS_MAX.saturating_sub(self.packets) * volley.stride);
                (volley.datagrams(), volley.bytes.len(), 0)
            }
            Event::Departed(_, Call::Write(_, bytes)) | Event::Delivered(Delivery::Piece(_, Piece::Data(bytes))) => {
                let segments = bytes.len().div_ceil(segment_bytes);
                (segments, bytes.len(), segments.div_ceil(2))
            }
            _ => (1, 0, 0),
        };
        if packets > 0 {
            self.enqueue(Job { packets, bytes, then: Some(event) });
        }
        acknowledgements
    }

    pub fn push_acknowledgements(&mut self, packets: usize) {
        self.enqueue(Job { packets, bytes: 0, then: None });
    }

    /// Pays for the oldest job, and returns what follows from it.
    pub fn pop(&mut self) -> Option<Event> {
        let Job { packets, bytes, then } = self.queue.pop_front()?;
        self.packets -= packets;
        prices::TUNNEL_BATCH.charge(1);
        prices::TUNNEL_PACKET.charge(packets);
        prices::TUNNEL_BYTE.charge(bytes);
        then
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    fn enqueue(&mut self, job: Job) {
        self.packets += job.packets;
        self.queue.push_back(job);
    }
}
