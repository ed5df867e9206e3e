//! What an endpoint's two threads, the mesh endpoint's and the transports', leave for each other. It follows
//! [`scree_net::Apart`], whose real threads cannot run on a virtual clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use scree_mesh::limits::PACKET_DATA_BYTES_MAX;
use scree_mesh::{Connection, Input, Output, Side};

/// With this much waiting for the mesh endpoint, the connections are not read.
const UNHEARD_BYTES_MAX: usize = 8 * PACKET_DATA_BYTES_MAX;
const INPUT_OVERHEAD_BYTES: usize = 1 << 10;
/// A timeout of the mesh endpoint waits for a look at the connections if the last is older.
const LOOK_AGE_MAX: Duration = Duration::from_millis(2);

/// A turn is played in one go, so each thing has the time before which the other thread must not see it.
#[derive(Default)]
pub struct Tray {
    inputs: VecDeque<(Duration, Input)>,
    input_bytes: usize,
    /// With the number of inputs that the mesh endpoint had heard.
    outputs: VecDeque<(Duration, Output, usize)>,
    heard: usize,
    /// Which input announced the latest connection dialled to each neighbour.
    connected_as: BTreeMap<Connection, usize>,
    looked_at: Duration,
    /// When the mesh endpoint began to wait for a look.
    look_wanted_at: Option<Duration>,
}

impl Tray {
    pub fn push_input(&mut self, at: Duration, input: Input) {
        if let Input::Connected(dialled @ Connection { side: Side::Dialled, .. }) = input {
            self.connected_as.insert(dialled, self.heard + self.inputs.len() + 1);
        }
        self.input_bytes += weight(&input);
        self.inputs.push_back((at, input));
    }

    pub fn pop_input(&mut self, now: Duration) -> Option<Input> {
        let (_, input) = self.inputs.pop_front_if(|(at, _)| *at <= now)?;
        self.input_bytes -= weight(&input);
        self.heard += 1;
        Some(input)
    }

    pub fn push_output(&mut self, at: Duration, output: Output) {
        self.outputs.push_back((at, output, self.heard));
    }

    /// What the mesh endpoint meant for a connection must not happen to the next one, of which it has yet to hear.
    pub fn pop_output(&mut self, now: Duration) -> Option<Output> {
        loop {
            let (_, output, heard) = self.outputs.pop_front_if(|(at, ..)| *at <= now)?;
            match &output {
                Output::Send(to, _) | Output::Close(to) if Some(&heard) < self.connected_as.get(to) => {}
                _ => return Some(output),
            }
        }
    }

    pub fn next_input_at(&self) -> Option<Duration> {
        self.inputs.front().map(|&(at, _)| at)
    }

    pub fn next_output_at(&self) -> Option<Duration> {
        self.outputs.front().map(|&(at, ..)| at)
    }

    /// Whether the mesh endpoint has to put off its turn.
    pub fn wants_look(&mut self, now: Duration, has_timeout: bool) -> bool {
        let since = self.look_wanted_at.or(has_timeout.then_some(now));
        self.look_wanted_at = since.filter(|&since| self.looked_at + LOOK_AGE_MAX < since && !self.is_full());
        self.look_wanted_at.is_some()
    }

    /// Returns whether the mesh endpoint waits for it.
    pub fn note_look(&mut self, now: Duration) -> bool {
        self.looked_at = now;
        self.look_wanted_at.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.input_bytes >= UNHEARD_BYTES_MAX
    }
}

fn weight(input: &Input) -> usize {
    INPUT_OVERHEAD_BYTES + if let Input::Frame(_, frame) = input { frame.len() } else { 0 }
}
