//! What a link carries, once the transport has had its share.

use crate::line::Way;
use crate::{Link, quic, tcp};

impl Link {
    /// The rate of frames that it carries over either transport. `taken_mbit_s` is other traffic on the lines of its
    /// writer and its reader.
    pub fn capacity_mbit_s(&self, taken_mbit_s: [f64; 2]) -> f64 {
        let lines = [Way::Out, Way::In].into_iter().zip(taken_mbit_s);
        let spare = lines.filter_map(|(way, taken)| Some(self.line(way)?.mbit_s - taken));
        let width = spare.chain(self.shape().mbit_s).fold(f64::INFINITY, f64::min);
        // Over QUIC, loss costs parity instead of a window.
        let loss = self.shape().loss;
        width * if loss > 0.0 { quic::frame_share(loss) * (1.0 - loss) } else { tcp::FRAME_SHARE }
    }
}
