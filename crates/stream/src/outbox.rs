//! Calls on their way to the port.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use bytes::Bytes;
use scree_base::encode;

use crate::PortCall;
use crate::wire::{Item, Kind, Session};

#[derive(Default)]
pub struct Outbox {
    calls: VecDeque<PortCall>,
    status: Vec<u8>,
}

impl Outbox {
    pub fn send(&mut self, session: Session, kind: Kind, body: Bytes, payload_bytes: u32) {
        self.calls.push_back(PortCall::Send { item: Item::encode(session, kind, body), payload_bytes });
    }

    pub fn clear(&mut self) {
        self.calls = [PortCall::Clear].into();
    }

    pub fn pop(&mut self) -> Option<PortCall> {
        self.calls.pop_front()
    }

    /// The call that publishes `status`, unless the port has it already.
    pub fn publish(&mut self, status: &impl BorshSerialize) -> Option<PortCall> {
        let status = encode(status);
        (status != self.status).then(|| {
            self.status.clone_from(&status);
            PortCall::SetStatus(status.into())
        })
    }
}
