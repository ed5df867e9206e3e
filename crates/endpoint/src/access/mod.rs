//! Who may use an endpoint's API and admin address: mutual TLS, with the rights written in the client's certificate.

mod far_list;
mod forms;
mod listener;
mod lobby;
pub mod mint;
mod policy;
mod quota;
mod revocation;
mod rights;
#[cfg(test)]
mod tests;
mod threads;
mod visitors;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use anyhow::Result;
pub(crate) use far_list::Revocations;
use futures_util::task::AtomicWaker;
pub(crate) use listener::{Client, GuardedListener, Guests, WARNING_GAP, for_admins};
pub use policy::Policy;
pub(crate) use quota::{Holder, Lease, Quota};
pub use rights::Right;
pub(crate) use rights::Rights;
use scree_node::TlsConfig;
use scree_node::expiry::Expiry;
pub(crate) use threads::{Handles, Threads};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::server::TlsStream;

use self::policy::Credential;
use crate::finding::{Finding, warning};

/// The policy in force, and the clients that are connected under it.
pub(crate) struct Access(Mutex<State>);

struct State {
    policy: Policy,
    digest: String,
    passes: Vec<Weak<Pass>>,
    own: Revocations,
    /// What the far end has told in the present session.
    far: Option<Revocations>,
}

/// Lasts as long as one client's connection.
pub(crate) struct Pass {
    credential: Credential,
    withdrawn: AtomicBool,
    /// The task of each connection that it admits to, which must find out even if the client is quiet. A Kafka client
    /// has further ones in memory.
    tasks: Mutex<Vec<Weak<AtomicWaker>>>,
}

impl Pass {
    fn add_task(&self) -> Arc<AtomicWaker> {
        let (mut tasks, task) = (self.tasks(), Arc::default());
        tasks.retain(|task| task.strong_count() > 0);
        tasks.push(Arc::downgrade(&task));
        task
    }

    fn withdraw(&self) {
        self.withdrawn.store(true, Ordering::Relaxed);
        self.tasks().iter().filter_map(Weak::upgrade).for_each(|task| task.wake());
    }

    fn tasks(&self) -> MutexGuard<'_, Vec<Weak<AtomicWaker>>> {
        self.tasks.lock().expect("nothing panics under this lock")
    }
}

impl Access {
    pub fn new(policy: Policy) -> Access {
        let (digest, own) = (policy.digest(), policy.revocations());
        Access(Mutex::new(State { digest, policy, passes: Vec::new(), own, far: None }))
    }

    /// Connections stay, but for those of clients that the new policy would have turned away. What is revoked
    /// is so even if the files cannot be used.
    pub fn reload(&self, config: &TlsConfig) -> Result<()> {
        let (loaded, mut state) = (Policy::load(config), self.lock());
        let outcome = loaded.map(|policy| state.policy = policy).inspect_err(|_| state.policy.revoke(config));
        (state.digest, state.own) = (state.policy.digest(), state.policy.revocations());
        for pass in state.passes.iter().filter_map(Weak::upgrade) {
            if let Err(why) = state.policy.check(&pass.credential) {
                tracing::warn!("cut off the client {}: {why}", pass.credential.name);
                pass.withdraw();
            }
        }
        outcome
    }

    pub fn revocations(&self) -> Revocations {
        self.lock().own.clone()
    }

    pub fn handle_far_list(&self, far: Revocations) {
        self.lock().far = Some(far);
    }

    pub fn handle_session_end(&self) {
        self.lock().far = None;
    }

    pub fn finding(&self) -> Option<Finding> {
        let words = "`revoked` differs between the two ends, so a client that one lists gets in at the other. Make them \
                     the same, and reload.";
        let state = self.lock();
        let differs = state.far.as_ref().is_some_and(|far| far.contradicts(&state.own));
        differs.then(|| warning("revoked_differs", words.to_owned()))
    }

    /// Of whom it admits, for the members of a group to compare.
    pub fn digest(&self) -> String {
        self.lock().digest.clone()
    }

    /// Includes those of connected clients, who would otherwise find out at their next reconnection.
    pub fn expiries(&self) -> Vec<Expiry> {
        let state = self.lock();
        let clients = state.passes.iter().filter_map(Weak::upgrade).map(|pass| pass.credential.expiry.clone());
        clients.chain(state.policy.expiries.iter().cloned()).collect()
    }

    async fn admit(
        &self,
        stream: TcpStream,
        protocol: &[u8],
        has_greeted: &AtomicBool,
    ) -> Result<(TlsStream<TcpStream>, Arc<Pass>)> {
        let greeting = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        has_greeted.store(true, Ordering::Relaxed);
        // A proxy may offer both, and each listener speaks only one.
        let mut config = self.lock().policy.server.clone();
        config.alpn_protocols.sort_by_key(|offered| offered != protocol);
        let stream = greeting.into_stream(config.into()).await.map_err(revocation::explain)?;
        let credential = Credential::new(stream.get_ref().1.peer_certificates().unwrap_or_default())?;
        // The policy may have changed during the handshake.
        let mut state = self.lock();
        state.policy.check(&credential)?;
        let pass = Arc::new(Pass { credential, withdrawn: AtomicBool::new(false), tasks: Mutex::default() });
        if state.passes.len() == state.passes.capacity() {
            state.passes.retain(|pass| pass.strong_count() > 0);
        }
        state.passes.push(Arc::downgrade(&pass));
        Ok((stream, pass))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
