//! Runs the API or the admin address behind its listener.

mod admission;
mod arrivals;
mod budget;
mod bypass;
mod call;
mod connection;
mod pace;
mod refusal;
mod requests;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use scree_node::config::bind;
use tokio::net::TcpListener;
use tonic::service::Routes;

pub use self::budget::{Allowance, Budget};
pub use self::bypass::Bypass;
use self::pace::Paces;
pub use self::requests::Requests;
use crate::access::{Access, GuardedListener, Guests, Threads};

/// After a failover all producers call at once. The kernel cuts this to its own limit.
const BACKLOG: i32 = 1 << 15;

/// Serves on threads of its own. What `serve` itself spawns runs beside the listener.
pub fn start<F: Future<Output: Send> + Send + 'static>(
    address: SocketAddr,
    (callers, threads): (&str, usize),
    (access, guests): (Option<Arc<Access>>, Guests),
    serve: impl FnOnce(GuardedListener) -> F,
) -> Result<Threads> {
    let threads = Threads::start(callers, threads, access.is_some())?;
    let _context = threads.for_handshakes().enter();
    let listener = bind(address, callers)?;
    listener.set_nonblocking(true)?;
    rustix::net::listen(&listener, BACKLOG)?;
    threads.first().spawn(serve(GuardedListener::open(
        TcpListener::from_std(listener)?,
        access,
        guests,
        threads.handles(),
    )?));
    Ok(threads)
}

pub async fn grpc(mut clients: GuardedListener, api: Routes, budget: Arc<Budget>) {
    let (api, mut paces) = (api.prepare(), Paces::default());
    loop {
        let client = clients.next().await;
        let allowance = Allowance::new(budget.clone(), client.holder.clone());
        let pace = paces.of(&client.holder);
        client.thread.clone().spawn(connection::serve(client, api.clone(), allowance, pace));
    }
}
