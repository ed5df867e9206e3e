//! The sender asks before it prunes. While the receiver is cut off, its limits and its named readers may change.

/// One question at a time, by the session's echo.
#[derive(Default)]
pub struct Clearance {
    /// The echo's count, and how far the sender would have pruned when it asked.
    question: Option<(u64, u64)>,
    /// The receiver has stated its terms since all up to here had become due.
    pub through: u64,
}

impl Clearance {
    /// `asked` is the sender's count in the echo.
    pub fn ask_if_due(&mut self, prunable_through: u64, asked: &mut u64) {
        if self.question.is_none() && prunable_through > self.through {
            *asked += 1;
            self.question = Some((*asked, prunable_through));
        }
    }

    pub fn handle_answer(&mut self, answered: u64) {
        if let Some((_, through)) = self.question.take_if(|(count, _)| answered >= *count) {
            self.through = through;
        }
    }
}
