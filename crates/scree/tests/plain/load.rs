//! A producer that never pauses, and a reader that checks every message.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::mesh::{Mesh, Process, lines, wait_until};

const BURST_LINES: u32 = 10;
const BURST_GAP: Duration = Duration::from_millis(5);

pub struct Load {
    counts: Arc<Counts>,
    send: Process,
    follow: Process,
    writer: JoinHandle<()>,
    checker: JoinHandle<()>,
}

#[derive(Default)]
struct Counts {
    written: AtomicU32,
    checked: AtomicU32,
    is_over: AtomicBool,
}

impl Load {
    /// `options` go to both commands.
    pub fn start(mesh: &Mesh, options: &str) -> Load {
        Load::after(0, mesh, options)
    }

    /// On a stream that already reaches `position`.
    pub fn after(position: u64, mesh: &Mesh, options: &str) -> Load {
        let read = format!("read --follow --from {} {options}", position + 1);
        let mut send = Process(mesh.command(&format!("send {options}")).stdin(Stdio::piped()).spawn().unwrap());
        let mut follow = Process(mesh.command(&read).stdout(Stdio::piped()).spawn().unwrap());
        let (input, output) = (send.0.stdin.take().unwrap(), BufReader::new(follow.0.stdout.take().unwrap()));
        let counts = Arc::<Counts>::default();
        let (writing, checking) = (counts.clone(), counts.clone());
        let (writer, checker) =
            (thread::spawn(move || writing.write(input)), thread::spawn(move || checking.check(output)));
        let load = Load { counts, send, follow, writer, checker };
        load.flows();
        load
    }

    /// Waits until some hundred messages that are not yet written have come out.
    #[track_caller]
    pub fn flows(&self) {
        self.reaches(self.counts.written.load(Ordering::Relaxed) + 300);
    }

    /// All that was written is saved, and has come out once and in order. Gives the number of messages.
    pub fn finish(mut self) -> u32 {
        self.flows();
        self.counts.is_over.store(true, Ordering::Relaxed);
        assert!(self.send.0.wait().unwrap().success());
        self.reaches(self.counts.written.load(Ordering::Relaxed));
        drop(self.follow);
        self.writer.join().unwrap();
        self.checker.join().unwrap();
        self.counts.written.load(Ordering::Relaxed)
    }

    #[track_caller]
    fn reaches(&self, count: u32) {
        wait_until("the stream flows", || {
            assert!(!self.checker.is_finished(), "the reader has failed");
            self.counts.checked.load(Ordering::Relaxed) >= count
        });
    }
}

impl Counts {
    fn write(&self, mut input: impl Write) {
        while !self.is_over.load(Ordering::Relaxed) {
            let before = self.written.fetch_add(BURST_LINES, Ordering::Relaxed);
            input.write_all(lines(before + 1..=before + BURST_LINES).as_bytes()).unwrap();
            thread::sleep(BURST_GAP);
        }
    }

    fn check(&self, output: impl BufRead) {
        for (number, line) in (1..).zip(output.lines()) {
            assert!(line.unwrap() + "\n" == lines(number..=number), "message {number} is wrong");
            self.checked.store(number, Ordering::Relaxed);
        }
    }
}
