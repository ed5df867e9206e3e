//! When the input came that is not yet read. A run that fails before it may send must leave that to the next run.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, SystemTime};

use rustix::io::ioctl_fionread;

const LOOK_GAP: Duration = Duration::from_millis(10);

/// How many bytes waited in standard input, at each time that they were more.
#[derive(Default)]
pub struct Arrivals(VecDeque<(u64, SystemTime)>);

impl Arrivals {
    /// Nothing may have been read yet.
    pub async fn during<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        loop {
            let bytes = ioctl_fionread(io::stdin()).unwrap_or(0);
            if self.0.back().is_none_or(|&(last, _)| bytes > last) {
                self.0.push_back((bytes, SystemTime::now()));
            }
            if let Ok(outcome) = tokio::time::timeout(LOOK_GAP, &mut wait).await {
                return outcome;
            }
        }
    }

    /// When the input had that many bytes. They may only rise.
    pub fn time_of(&mut self, bytes: u64) -> SystemTime {
        while self.0.pop_front_if(|&mut (waited, _)| waited < bytes).is_some() {}
        self.0.front().map_or_else(SystemTime::now, |&(_, time)| time)
    }
}
