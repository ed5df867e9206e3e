//! When each byte of standard input came, however much later it is read. A deadline counts from then.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::{Duration, SystemTime};

use rustix::io::ioctl_fionread;

const LOOK_GAP: Duration = Duration::from_millis(10);
/// After a longer gap this process was held up, and what is new may have come at any time in it.
const LOOK_GAP_MAX: Duration = Duration::from_millis(250);

pub struct Arrivals {
    /// How many bytes had come, at each time that they were more.
    counts: RefCell<VecDeque<(u64, SystemTime)>>,
    read_bytes: Cell<u64>,
    /// The last two. One look can miss bytes that a read has taken and not yet handed over.
    looks: Cell<[SystemTime; 2]>,
}

impl Arrivals {
    pub fn new() -> Arrivals {
        Arrivals { counts: RefCell::default(), read_bytes: Cell::new(0), looks: Cell::new([SystemTime::now(); 2]) }
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            self.note_count(self.read_bytes.get() + ioctl_fionread(io::stdin()).unwrap_or(0));
            self.looks.update(|[_, last]| [last, SystemTime::now()]);
            tokio::time::sleep(LOOK_GAP).await;
        }
    }

    /// When the input had `bytes`, which may only rise. `read_bytes` includes those in the reader's buffer.
    pub fn time_of(&self, bytes: u64, read_bytes: u64) -> SystemTime {
        self.read_bytes.set(read_bytes);
        self.note_count(read_bytes);
        let mut counts = self.counts.borrow_mut();
        while counts.pop_front_if(|&mut (count, _)| count < bytes).is_some() {}
        counts.front().expect("what is read has been counted").1
    }

    fn note_count(&self, bytes: u64) {
        let mut counts = self.counts.borrow_mut();
        if counts.back().is_none_or(|&(last, _)| bytes > last) {
            let is_long_ago = |time: &SystemTime| time.elapsed().is_ok_and(|gap| gap > LOOK_GAP_MAX);
            counts.push_back((bytes, self.looks.get().into_iter().find(is_long_ago).unwrap_or_else(SystemTime::now)));
        }
    }
}
