//! What neighbours bring to a machine that may not hear it yet.

use std::collections::BTreeMap;

use scree_mesh::{Connection, Input};

/// A caller that has had no answer sends only a few short frames.
const BYTES_MAX: usize = 64 << 10;
/// What a frame counts as beyond its bytes, so that the bound also holds for many tiny ones.
const FRAME_OVERHEAD_BYTES: usize = 256;

/// The inputs of each open connection, with their weight. The transport bounds how many connections there are.
#[derive(Default)]
pub(super) struct Held(BTreeMap<Connection, (Vec<Input>, usize)>);

impl Held {
    /// Returns a connection that has brought too much, and is to be closed.
    pub fn push(&mut self, input: Input) -> Option<Connection> {
        match input {
            Input::Connected(connection) => drop(self.0.insert(connection, (vec![input], 0))),
            Input::Disconnected(connection) => drop(self.0.remove(&connection)),
            Input::Busy(_) => {}
            Input::Frame(connection, ref frame) => {
                let (inputs, bytes) = self.0.get_mut(&connection)?;
                *bytes += frame.len() + FRAME_OVERHEAD_BYTES;
                if *bytes > BYTES_MAX {
                    return self.0.remove(&connection).map(|_| connection);
                }
                // A copy, since a frame may share a far larger buffer.
                inputs.push(Input::Frame(connection, frame.to_vec().into()));
            }
        }
        None
    }

    pub fn into_inputs(self) -> impl Iterator<Item = Input> {
        self.0.into_values().flat_map(|(inputs, _)| inputs)
    }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;
    use scree_mesh::Side;

    use super::*;

    #[test]
    fn only_connections_that_are_open_and_modest_are_passed_on() {
        let all = [0, 1, 2].map(|number| Connection { peer: NodeId::relay(0), side: Side::Accepted(number) });
        let ([modest, greedy, gone], mut held) = (all, Held::default());
        let frame = |from| Input::Frame(from, vec![0; 1000].into());
        for input in all.map(Input::Connected).into_iter().chain(all.map(frame)).chain([Input::Disconnected(gone)]) {
            assert_eq!(held.push(input), None);
        }
        assert_eq!(Vec::from_iter((0..1000).filter_map(|_| held.push(frame(greedy)))), [greedy]);
        let inputs = Vec::from_iter(held.into_inputs());
        assert!(matches!(inputs[..], [Input::Connected(a), Input::Frame(b, _)] if [a, b] == [modest; 2]));
    }
}
