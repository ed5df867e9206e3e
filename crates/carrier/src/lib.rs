//! Several streams over one mesh endpoint, without IO. The daemon and the simulator share this.
//!
//! Each stream's machine makes its calls through a [`Port`], and the [`Carrier`] says whose each of the mesh's events is.
//! It adds no promise to the mesh's, so no stream's safety rests on it except for one thing: an input reaches only the
//! stream whose id it bears.
#![forbid(unsafe_code)]

mod frame;
mod port;

use bytes::Bytes;
use frame::Header;
pub use frame::{Badge, StatusKey};
pub use port::{Port, may_send_note, send_note};
use scree_base::{Instant, Lane, Rope};
use scree_mesh::{Conviction, Event, MeshEndpoint};
use scree_stream::{Endpoint, STREAMS_MAX, StreamId};

/// A site's streams, numbered from `main` at 0. The sites need not agree on the numbers, or on the classes.
#[derive(Clone, Debug, Default)]
pub struct Carrier {
    /// From stream 1 on.
    badges: Vec<Badge>,
    strays: u64,
    far_streams: Option<u8>,
    /// The far site's latest of each further stream, and whether any has changed since the last prompt.
    far_statuses: [Bytes; STREAMS_MAX],
    has_news: bool,
}

#[derive(Debug)]
pub enum Delivery {
    /// For the stream with that number.
    Stream(usize, Input),
    Note(Rope),
    Convicted(Box<Conviction>),
}

#[derive(Debug)]
pub enum Input {
    Item(Rope),
    Status(Bytes),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadStream {
    #[error("a site has at most {STREAMS_MAX} streams, main included")]
    TooMany,
    #[error("two streams have the id {0}")]
    SameId(StreamId),
}

impl Carrier {
    /// Gives the next number to that stream. All but its backfills go in the lane `class`.
    pub fn add(&mut self, badge: Badge, class: Lane) -> Result<Port, BadStream> {
        if self.badges.iter().any(|known| known.id == badge.id) {
            return Err(BadStream::SameId(badge.id));
        }
        if self.badges.len() + 1 == STREAMS_MAX {
            return Err(BadStream::TooMany);
        }
        self.badges.push(badge);
        Ok(Port::new(self.badges.len() as u8, Some(badge), class))
    }

    /// `None` for a stray.
    pub fn sort(&mut self, event: Event) -> Option<Delivery> {
        let delivery = match event {
            Event::Item(item) => self.sort_item(item),
            Event::Status(status) => {
                let (count, status) = frame::take_count(status);
                self.far_streams = Some(count);
                Some(Delivery::Stream(0, Input::Status(status)))
            }
            Event::Convicted(conviction) => Some(Delivery::Convicted(conviction)),
        };
        if let Some(Delivery::Stream(number @ 1.., Input::Status(status))) = &delivery
            && self.far_statuses[*number] != status
        {
            (self.far_statuses[*number], self.has_news) = (Bytes::copy_from_slice(status), true);
        }
        self.strays += u64::from(delivery.is_none());
        delivery
    }

    /// Call it after sorting. A far stream with a new status may have only just opened, and so missed ours.
    pub fn prompt(&mut self, mesh_endpoint: &mut MeshEndpoint) {
        if std::mem::take(&mut self.has_news) {
            mesh_endpoint.repeat_flow_statuses();
        }
    }

    /// How many streams the far site knows of, by the last status of `main` that was sorted.
    pub fn far_streams(&self) -> Option<u8> {
        self.far_streams
    }

    /// How many frames were malformed, or of streams that this site does not have.
    pub fn strays(&self) -> u64 {
        self.strays
    }

    fn sort_item(&self, mut item: Rope) -> Option<Delivery> {
        let number = |id| Some(self.badges.iter().position(|known| known.id == id)? + 1);
        Some(match frame::unwrap(&mut item, &self.badges).ok()? {
            None => Delivery::Stream(0, Input::Item(item)),
            Some(Header::Item(id)) => Delivery::Stream(number(id)?, Input::Item(item)),
            Some(Header::Status(id, ..)) => Delivery::Stream(number(id)?, Input::Status(item.join())),
            Some(Header::Note) => Delivery::Note(item),
        })
    }
}

impl Input {
    /// This is where an item that came in several packets is copied, so keep it off the mesh's thread.
    pub fn feed(self, machine: &mut impl Endpoint, now: Instant) {
        match self {
            Input::Item(item) => machine.handle_item(now, item.join()),
            Input::Status(status) => machine.handle_status(now, status),
        }
    }
}

#[cfg(test)]
mod tests;
