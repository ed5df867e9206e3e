//! The bytes that a call has sent, and that are yet to be read.

use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::RecvStream;
use tonic::Status;

use super::budget::{Allowance, Rent};

/// A few bytes that wait in HTTP/2's queue hold on to the whole buffer that they came in. So what a turn of the call leaves
/// unread is copied, and paid for. The window bounds that, since it opens only for what has been used up.
pub struct Arrivals {
    body: RecvStream,
    state: State,
    /// Either a frame that HTTP/2 has lent for this turn, or an earlier `kept`.
    unread: Bytes,
    is_lent: bool,
    unreleased_bytes: usize,
    /// It follows `unread`.
    kept: Option<Kept>,
    /// Is woken when more is kept.
    reader: Option<Waker>,
}

enum State {
    Open,
    /// HTTP/2 has had nothing more in this turn, and will wake the call.
    Drained,
    Closed,
    /// There was no room, and so the call ends. Or it has ended.
    Refused(Box<Status>),
    Broken,
}

struct Kept {
    bytes: Vec<u8>,
    rent: Rent,
}

impl Arrivals {
    pub fn new(body: RecvStream) -> Arrivals {
        let (unread, is_lent, unreleased_bytes, kept, reader) = Default::default();
        Arrivals { body, state: State::Open, unread, is_lent, unreleased_bytes, kept, reader }
    }

    /// Only the call's own task may do this. It gives `None` if the call has broken.
    pub fn end_turn(&mut self, context: &mut Context, allowance: &Allowance) -> Option<()> {
        if std::mem::take(&mut self.is_lent) && !self.unread.is_empty() {
            let rest = std::mem::take(&mut self.unread);
            self.body.flow_control().release_capacity(self.unreleased_bytes - rest.len()).ok();
            self.keep(&rest, allowance);
        }
        let was_open = self.is_open();
        while let Some(frame) = self.next_frame(context) {
            self.keep(&frame, allowance);
            self.reader.take().into_iter().for_each(Waker::wake);
        }
        // The call may take long to end, and nothing would pay for what waits in HTTP/2's queue.
        while let State::Refused(_) = self.state
            && let Poll::Ready(Some(Ok(_))) = self.body.poll_data(context)
        {}
        if was_open != self.is_open() {
            self.reader.take().into_iter().for_each(Waker::wake);
            context.waker().wake_by_ref();
        }
        match self.state {
            State::Drained => self.state = State::Open,
            State::Broken => return None,
            _ => {}
        }
        Some(())
    }

    /// No turn follows, so a reader in another task would wait for ever.
    pub fn end_call(&mut self) {
        (self.state, self.unread, self.kept) =
            (State::Refused(Box::new(Status::cancelled("the call has ended"))), Bytes::new(), None);
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    /// While it is, [`Arrivals::end_turn`] hears if the client leaves.
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open | State::Drained)
    }

    /// It is empty once the client has closed its side. A reader that `is_own_task` is lent frames.
    pub fn poll_unread(&mut self, context: &mut Context, is_own_task: bool) -> Poll<Result<&[u8], Status>> {
        while self.unread.is_empty() {
            if let State::Refused(refusal) = &self.state {
                return Poll::Ready(Err(Status::clone(refusal)));
            }
            self.is_lent = self.kept.is_none();
            self.unread = match self.kept.take() {
                Some(kept) => Bytes::from_owner(kept),
                None => match ready!(self.poll_frame(context, is_own_task)) {
                    Some(frame) => frame,
                    None => break,
                },
            };
            self.unreleased_bytes = self.unread.len();
        }
        Poll::Ready(Ok(&self.unread))
    }

    /// What is lent must be dropped within the turn.
    pub fn is_lent(&self) -> bool {
        self.is_lent
    }

    pub fn take(&mut self, bytes_max: usize) -> Bytes {
        if bytes_max < self.unread.len() {
            return self.unread.split_to(bytes_max);
        }
        self.body.flow_control().release_capacity(std::mem::take(&mut self.unreleased_bytes)).ok();
        std::mem::take(&mut self.unread)
    }

    /// How much of the window they take. The reader is woken when that grows.
    pub fn watch_bytes(&mut self, context: &Context) -> usize {
        self.reader = Some(context.waker().clone());
        self.body.flow_control().used_capacity()
    }

    #[cfg(test)]
    pub fn has_queue(&mut self) -> bool {
        self.body.poll_data(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    fn poll_frame(&mut self, context: &mut Context, is_own_task: bool) -> Poll<Option<Bytes>> {
        if !is_own_task {
            self.reader = Some(context.waker().clone());
        } else if let Some(frame) = self.next_frame(context) {
            return Poll::Ready(Some(frame));
        }
        if let State::Closed = self.state { Poll::Ready(None) } else { Poll::Pending }
    }

    fn next_frame(&mut self, context: &mut Context) -> Option<Bytes> {
        let State::Open = self.state else { return None };
        self.state = match self.body.poll_data(context) {
            Poll::Ready(Some(Ok(frame))) => return Some(frame),
            Poll::Ready(Some(Err(_))) => State::Broken,
            Poll::Ready(None) => State::Closed,
            Poll::Pending => State::Drained,
        };
        None
    }

    fn keep(&mut self, frame: &[u8], allowance: &Allowance) {
        let kept = self.kept.get_or_insert_with(|| Kept { bytes: Vec::new(), rent: allowance.rent() });
        kept.bytes.extend_from_slice(frame);
        if let Err(refusal) = kept.rent.raise_to(kept.bytes.capacity()) {
            (self.kept, self.state) = (None, State::Refused(Box::new(refusal.into())));
        }
    }
}

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
