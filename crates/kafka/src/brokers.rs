//! Where clients reach each member. Each tells the others its own address, since their configs may predate it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::sleep;

use crate::Host;
use crate::replica::encode;

/// Begins such gossip. Any other begins with a seat.
const TAG: u8 = u8::MAX;
const GOSSIP_GAP: Duration = Duration::from_millis(500);

type Addresses = BTreeMap<u8, (String, u16)>;

/// By seat.
pub struct Brokers(Mutex<Addresses>);

impl Brokers {
    pub fn new(configured: &[(String, u16)]) -> Brokers {
        Brokers(Mutex::new((0..TAG).zip(configured.iter().cloned()).collect()))
    }

    pub fn all(&self) -> Addresses {
        self.lock().clone()
    }

    /// Never ends.
    pub async fn announce(&self, host: &dyn Host) {
        loop {
            let own = host.seat().own as u8;
            if let Some(address) = self.all().get(&own) {
                host.gossip(encode(&(TAG, own, address)));
            }
            sleep(GOSSIP_GAP).await;
        }
    }

    /// Says whether it was of this kind.
    pub fn handle_gossip(&self, message: &[u8]) -> bool {
        let Ok((TAG, seat, address)) = borsh::from_slice(message) else { return false };
        self.lock().insert(seat, address);
        true
    }

    fn lock(&self) -> MutexGuard<'_, Addresses> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
