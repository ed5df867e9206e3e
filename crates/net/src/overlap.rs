//! Turns in which the connections work on a second thread, beside the machine.
//!
//! Encrypting and the kernel take a third of an endpoint's mesh thread. Handing them over for good would add two
//! wake-ups to every wait, so it is done turn by turn, and only while turns are long anyway.

use std::time::Instant;
use std::{io, panic, thread};

use scree_mesh::limits::PACKET_DATA_BYTES_MAX;
use scree_mesh::{Input, Output};

use crate::network::Transport;

/// A turn that moves this much takes a millisecond, against which starting a thread is cheap. The copies of two
/// packets at the rated load come to less.
pub(crate) const LONG_TURN_BYTES: usize = 4 * PACKET_DATA_BYTES_MAX;

/// What the connections had received at one moment.
pub(crate) struct News {
    pub at: Instant,
    pub inputs: Vec<Input>,
}

/// Sends `outputs` and gathers news, while this thread runs `think`, whose outputs are returned for the next turn.
pub(crate) fn turn(
    links: &mut impl Transport,
    outputs: Vec<Output>,
    think: impl FnOnce() -> Vec<Output>,
) -> io::Result<(News, Vec<Output>)> {
    thread::scope(|scope| {
        let helper = thread::Builder::new().name("links".into()).spawn_scoped(scope, || exchange(links, outputs))?;
        let mut outputs = think();
        let news = helper.join().unwrap_or_else(|panic| panic::resume_unwind(panic))?;
        outputs.retain(|output| !news.outdates(output));
        Ok((news, outputs))
    })
}

pub(crate) fn input_bytes(input: &Input) -> usize {
    if let Input::Frame(_, frame) = input { frame.len() } else { 0 }
}

pub(crate) fn output_bytes(output: &Output) -> usize {
    if let Output::Send(_, transmit) = output { transmit.body.len() } else { 0 }
}

fn exchange(links: &mut impl Transport, outputs: Vec<Output>) -> io::Result<News> {
    let now = Instant::now();
    outputs.into_iter().for_each(|output| links.handle_output(now, output));
    links.flush();
    let mut news = News { at: links.wait(Some(now))?, inputs: Vec::new() };
    links.receive(news.at, |input| news.inputs.push(input));
    Ok(news)
}

impl News {
    /// What the machine meant for a connection must not happen to the next one, of which it has yet to hear.
    fn outdates(&self, output: &Output) -> bool {
        let (Output::Send(peer, _) | Output::Close(peer)) = output else { return false };
        self.inputs.iter().any(|input| matches!(input, Input::Connected(other) if other == peer))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use scree_base::NodeId;

    use super::*;
    use crate::Identity;

    #[derive(Default)]
    struct Script {
        inputs: Vec<Input>,
        outputs: Vec<Output>,
    }

    impl Transport for Script {
        fn waker(&self) -> Waker {
            Waker::noop().clone()
        }

        fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
            Ok(deadline.expect("an overlapped turn never sleeps"))
        }

        fn receive(&mut self, _: Instant, deliver: impl FnMut(Input)) {
            self.inputs.drain(..).for_each(deliver);
        }

        fn handle_output(&mut self, _: Instant, output: Output) {
            self.outputs.push(output);
        }

        fn flush(&mut self) {}

        fn reload(&mut self, _: Identity) {}
    }

    #[test]
    fn an_order_does_not_reach_a_connection_that_is_newer_than_it() {
        let [renewed, steady] = [0, 1].map(NodeId::relay);
        let mut links = Script { inputs: vec![Input::Connected(renewed)], ..Script::default() };
        let think = || vec![Output::Close(renewed), Output::Close(steady)];
        let (news, outputs) = turn(&mut links, vec![Output::Dial(renewed)], think).unwrap();
        assert!(matches!((&links.outputs[..], &news.inputs[..]), ([Output::Dial(_)], [Input::Connected(_)])));
        assert!(matches!(outputs[..], [Output::Close(peer)] if peer == steady));
    }
}
