//! Which streams a simulated mesh has.

use scree_base::{Lane, NodeId};
use scree_faults::Due;
use scree_stream::MAIN;

pub trait Plan {
    /// Each one's name, sending site and class. The first is carried as `main` is, whatever it is.
    const STREAMS: &[(&str, NodeId, Lane)];

    /// Both ends of these start on empty disks.
    const UNFOUNDED: &[&str] = &[];

    /// The index of the stream that the message goes on.
    fn stream_of(due: Due) -> usize {
        due.producer as usize % Self::STREAMS.len()
    }
}

pub struct MainAlone;

/// The sites swap their roles.
pub struct Reversed;

pub struct ThreeStreams;

impl Plan for MainAlone {
    const STREAMS: &[(&str, NodeId, Lane)] = &[(MAIN, NodeId::SENDER, Lane::Live)];
}

impl Plan for Reversed {
    const STREAMS: &[(&str, NodeId, Lane)] = &[("results", NodeId::RECEIVER, Lane::Live)];
}

impl Plan for ThreeStreams {
    const STREAMS: &[(&str, NodeId, Lane)] = &[
        (MAIN, NodeId::SENDER, Lane::Live),
        ("results", NodeId::RECEIVER, Lane::Live),
        ("history", NodeId::SENDER, Lane::Bulk),
    ];
}
