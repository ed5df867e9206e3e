//! Logs who connects, without letting anybody fill the log.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// A client that comes again from the same host, as a monitor does every few seconds, is logged once in this time.
const REPEAT_GAP: Duration = Duration::from_secs(3600);
/// More than an endpoint has room for. One certificate gets a sixteenth, so that it cannot hide the others.
const VISITORS_MAX: usize = 1 << 16;
const HOSTS_MAX: usize = VISITORS_MAX / 16;

pub struct Visitors {
    since: Instant,
    hosts: HashMap<String, Vec<IpAddr>>,
    count: usize,
}

impl Visitors {
    pub fn new(now: Instant) -> Visitors {
        Visitors { since: now, hosts: HashMap::new(), count: 0 }
    }

    /// Says whether this is worth a line.
    pub fn is_news(&mut self, now: Instant, client: &str, host: IpAddr) -> bool {
        if now - self.since >= REPEAT_GAP {
            *self = Visitors::new(now);
        }
        let is_known = |hosts: &Vec<IpAddr>| hosts.len() == HOSTS_MAX || hosts.contains(&host);
        if self.count == VISITORS_MAX || self.hosts.get(client).is_some_and(is_known) {
            return false;
        }
        self.hosts.entry(client.to_owned()).or_default().push(host);
        self.count += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_news_once_an_hour_from_each_host_and_hides_no_other() {
        let now = Instant::now();
        let (mut visitors, host) = (Visitors::new(now), |number: u32| IpAddr::from(number.to_be_bytes()));
        assert_eq!([1, 1, 2].map(|number| visitors.is_news(now, "a", host(number))), [true, false, true]);
        assert_eq!((0..100_000).filter(|&number| visitors.is_news(now, "b", host(number))).count(), HOSTS_MAX);
        assert!(visitors.is_news(now, "c", host(1)) && visitors.is_news(now + REPEAT_GAP, "a", host(1)));
    }
}
