//! Notices that an endpoint has turned the client's certificate away for good.
//!
//! TLS ends its handshake before the endpoint judges the client. So the verdict comes as an alert in place of the first
//! answer, and HTTP/2 would report only a broken connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::{AlertDescription, Error};

use crate::tls::Tls;

/// Shared by all connections of a channel.
#[derive(Clone)]
pub struct Rejection {
    tls: Arc<Tls>,
    reason: Arc<Mutex<Option<&'static str>>>,
}

/// A connection under TLS, which reports to its `rejection`.
pub struct Judged<S> {
    stream: S,
    /// Until it is admitted.
    rejection: Option<Rejection>,
}

impl Rejection {
    pub fn new(tls: Tls) -> Rejection {
        Rejection { tls: tls.into(), reason: Arc::default() }
    }

    pub fn watch<S>(&self, stream: S) -> Judged<S> {
        Judged { stream, rejection: Some(self.clone()) }
    }

    /// Unless a connection has been admitted since.
    pub fn reason(&self) -> Option<&'static str> {
        *self.lock()
    }

    /// Any other alert may be the endpoint's own fault, which its operator can mend. So may an expiry that this
    /// machine's clock does not bear out.
    fn note(&self, error: &io::Error) {
        let Some(Error::AlertReceived(alert)) = error.get_ref().and_then(|it| it.downcast_ref()) else { return };
        *self.lock() = Some(match alert {
            AlertDescription::CertificateRevoked => "this client's certificate is revoked; restart it with a new one",
            AlertDescription::CertificateExpired if self.tls.has_expired() => {
                "this client's certificate has expired; restart it with a renewed one"
            }
            _ => return,
        });
    }

    fn lock(&self) -> MutexGuard<'_, Option<&'static str>> {
        self.reason.lock().expect("nothing panics under this lock")
    }
}

/// Names the endpoint's clock, if that is why it may have refused this client.
pub fn explain_expiry(error: io::Error) -> io::Error {
    let Some(Error::AlertReceived(AlertDescription::CertificateExpired)) =
        error.get_ref().and_then(|it| it.downcast_ref())
    else {
        return error;
    };
    let advice = "If this client's certificate and its authority are still valid, the endpoint's clock is wrong";
    io::Error::new(error.kind(), format!("{error}. {advice}"))
}

/// It leaves out the key.
impl std::fmt::Debug for Rejection {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.reason().fmt(f)
    }
}

impl<S: AsyncRead + Unpin> Judged<S> {
    /// A write can fail while the alert is still unread.
    fn explain<T>(&mut self, cx: &mut Context, outcome: io::Result<T>) -> Poll<io::Result<T>> {
        if outcome.is_err()
            && self.rejection.is_some()
            && let Poll::Ready(Err(cause)) = Pin::new(self).poll_read(cx, &mut ReadBuf::new(&mut [0]))
        {
            return Poll::Ready(Err(cause));
        }
        Poll::Ready(outcome)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Judged<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let outcome = ready!(Pin::new(&mut self.stream).poll_read(cx, buffer));
        match (self.rejection.take(), &outcome) {
            (Some(rejection), Err(error)) => rejection.note(error),
            (Some(rejection), Ok(())) if buffer.filled().len() > before => *rejection.lock() = None,
            _ => {}
        }
        Poll::Ready(outcome.map_err(explain_expiry))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Judged<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let outcome = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes));
        self.explain(cx, outcome)
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let outcome = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, parts));
        self.explain(cx, outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let outcome = ready!(Pin::new(&mut self.stream).poll_flush(cx));
        self.explain(cx, outcome)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
