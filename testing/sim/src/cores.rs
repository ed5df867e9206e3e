//! A few cores that all nodes share, for the model of the transports. A flood or a wave of dials then makes every node
//! late. It charges for frames and dials alone; [`crate::Machines`] has the measured costs.

use std::time::Duration;

use scree_mesh::{Input, Output};

/// To wake up, and again to go to sleep. All these times are rough fits to the lab's processes.
const SWITCH_TIME: Duration = Duration::from_micros(5);
/// To write a frame, and again to read it.
const FRAME_TIME: Duration = Duration::from_micros(10);
const KIB_TIME: Duration = Duration::from_micros(2);
const DIAL_TIME: Duration = Duration::from_micros(200);
/// At each end.
const HANDSHAKE_TIME: Duration = Duration::from_micros(600);

/// First come, first served.
pub struct Cores {
    free_at: Vec<Duration>,
}

impl Cores {
    pub fn new(count: usize) -> Cores {
        Cores { free_at: vec![Duration::ZERO; count] }
    }

    /// Books a core for `work`, and returns when that starts. With no cores, nothing takes any time.
    pub fn queue(&mut self, now: Duration, work: Duration) -> Duration {
        let Some(free_at) = self.free_at.iter_mut().min() else { return now };
        let start = now.max(*free_at);
        *free_at = start + SWITCH_TIME + work;
        start
    }
}

pub fn input_work(input: &Input) -> Duration {
    match input {
        Input::Connected(_) => HANDSHAKE_TIME,
        Input::Frame(_, frame) => frame_work(frame.len()),
        Input::Disconnected(_) | Input::Busy(_) => FRAME_TIME,
    }
}

pub fn output_work(output: &Output) -> Duration {
    match output {
        Output::Send(_, transmit) => frame_work(transmit.head.len() + transmit.body.len()),
        Output::Dial(_) => DIAL_TIME,
        Output::Close(_) => FRAME_TIME,
        Output::Keep(_) => Duration::ZERO,
    }
}

fn frame_work(bytes: usize) -> Duration {
    FRAME_TIME + KIB_TIME * (bytes >> 10) as u32
}
