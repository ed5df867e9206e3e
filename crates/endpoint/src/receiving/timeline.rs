//! The latest time of acceptance in each stretch of the log, so that a search by time need read only one.
//!
//! Times fall wherever a sender's clock has stepped back, so they cannot be bisected. This is only a cache: a search
//! reads whatever no stretch covers. Each stretch ends with a mark, and so is known to be of the log's present history.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Cursor, Disk, Log, Record, Register, Span, Spans};
use scree_stream::{Batch, Digest, Mark};

const FILE: &str = "kafka-times";
/// Of a new stretch, unless another follows sooner.
const POSITIONS_MIN: u64 = 8192;
/// Beyond it, the shortest neighbours are joined.
const STRETCHES_MAX: usize = 2048;
/// So many new stretches are stored at once. A restart reads the others again.
const UNSTORED_MAX: usize = 64;
const IDLE_GAP: Duration = Duration::from_secs(1);

pub struct Timeline {
    log: Log,
    /// In order. The last one's mark is of the same history as all before it.
    stretches: Mutex<Vec<Stretch>>,
}

/// This is a format: see `crates/stream/FORMATS.md`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Stretch {
    first: u64,
    end: Mark,
    latest_unix_us: u64,
}

impl Timeline {
    /// Its thread follows the log for as long as the process runs.
    pub fn start(log: Log, disk: Arc<dyn Disk>) -> io::Result<Arc<Timeline>> {
        let anew = |_| Register::discard(&*disk, FILE).and_then(|()| Register::open(disk.clone(), FILE));
        let (register, stored) = Register::open(disk.clone(), FILE).or_else(anew)?;
        let stretches = stored.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default();
        let timeline = Arc::new(Timeline { log, stretches: Mutex::new(stretches) });
        let own = timeline.clone();
        std::thread::Builder::new().name("timeline".into()).spawn(move || own.follow(register))?;
        Ok(timeline)
    }

    /// Positions that are known to have been accepted before that time. It blocks.
    pub fn before(&self, unix_us: u64) -> Spans {
        let (stretches, mut spans) = (self.lock().clone(), Spans::default());
        let proven = &stretches[..self.count_proven(&stretches)];
        proven.iter().filter(|it| it.latest_unix_us < unix_us).for_each(|it| spans.insert(it.span()));
        spans
    }

    fn follow(&self, mut register: Register) {
        let (mut cursor, mut unstored) = (Cursor::new(&self.log, 1), 0);
        loop {
            let began = Instant::now();
            let is_extended = self.extend(&mut cursor).is_some();
            cursor.rest();
            unstored = (unstored + usize::from(is_extended)) % UNSTORED_MAX;
            if is_extended && unstored == 0 {
                let bytes = borsh::to_vec(&*self.lock()).expect("a vector takes all");
                register.store(&bytes).ok();
            }
            // An old log is read with half of the disk's time.
            sleep(if is_extended { began.elapsed() } else { IDLE_GAP });
        }
    }

    /// Adds one stretch, if there is enough to read.
    fn extend(&self, cursor: &mut Cursor) -> Option<()> {
        let (mut stretches, mut unread) = (self.lock().clone(), self.log.held());
        let first_held = unread.iter().next()?.first;
        stretches.retain(|it| it.end.position >= first_held);
        let covered = stretches.chunk_by(Stretch::touches);
        covered.for_each(|run| unread.remove(Span::new(run[0].first, run[run.len() - 1].end.position)));
        let last = stretches.last().map(|it| it.end);
        let is_due =
            |it: &Span| it.last - it.first >= POSITIONS_MIN || last.is_some_and(|last| it.last < last.position);
        let Span { first, last: through } = unread.iter().find(is_due)?;
        let (before, stretch) = read(cursor, Span::new(first, through.min(first + POSITIONS_MIN)))?;
        if last != Some(before) {
            stretches.truncate(self.count_proven(&stretches));
        }
        stretches.insert(stretches.partition_point(|it| it.first < stretch.first), stretch);
        if stretches.len() > STRETCHES_MAX {
            join_shortest(&mut stretches);
        }
        *self.lock() = stretches;
        Some(())
    }

    /// How many of them are surely of the log's history.
    fn count_proven(&self, stretches: &[Stretch]) -> usize {
        let is_proven = |Stretch { end, .. }: &Stretch| {
            Cursor::new(&self.log, end.position).read().ok().flatten().is_some_and(|record| end_of(&record) == *end)
        };
        stretches.iter().rposition(is_proven).map_or(0, |index| index + 1)
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Stretch>> {
        self.stretches.lock().expect("nothing panics under this lock")
    }
}

impl Stretch {
    fn span(&self) -> Span {
        Span::new(self.first, self.end.position)
    }

    fn join(self, next: Stretch) -> Stretch {
        Stretch { first: self.first, end: next.end, latest_unix_us: self.latest_unix_us.max(next.latest_unix_us) }
    }

    fn touches(&self, next: &Stretch) -> bool {
        self.end.position + 1 == next.first
    }
}

/// Also gives the mark before it. It fails if the log has changed its history meanwhile, and then no mark would tell.
fn read(cursor: &mut Cursor, span: Span) -> Option<(Mark, Stretch)> {
    cursor.seek(span.first);
    let mut next = || {
        let record = cursor.read().ok()??;
        let (before, latest_unix_us) = Batch::latest_time(&record.body).ok()?;
        Some((before, Stretch { first: span.first, end: end_of(&record), latest_unix_us }))
    };
    let (before, mut stretch) = next()?;
    while stretch.end.position < span.last {
        stretch = stretch.join(next().filter(|(before, _)| *before == stretch.end)?.1);
    }
    Some((before, stretch))
}

fn end_of(record: &Record) -> Mark {
    Mark { position: record.span.last, digest: Digest::of(&record.body) }
}

fn join_shortest(stretches: &mut Vec<Stretch>) {
    let pairs = stretches.windows(2).enumerate().filter(|(_, pair)| pair[0].touches(&pair[1]));
    if let Some((index, _)) = pairs.min_by_key(|(_, pair)| pair[1].end.position - pair[0].first) {
        stretches[index] = stretches[index].join(stretches.remove(index + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_keeps_the_latest_time_and_covers_no_hole() {
        let stretch = |(first, position, latest_unix_us)| Stretch {
            first,
            end: Mark { position, digest: Digest::of(&[]) },
            latest_unix_us,
        };
        let mut stretches = [(1, 1, 5), (3, 3, 9), (4, 9, 2), (10, 20, 3)].map(stretch).to_vec();
        join_shortest(&mut stretches);
        let joined = Vec::from_iter(stretches.iter().map(|it| (it.first, it.end.position, it.latest_unix_us)));
        assert_eq!(joined, [(1, 1, 5), (3, 9, 9), (10, 20, 3)]);
    }
}
