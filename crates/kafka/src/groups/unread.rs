//! Tells which new groups have surely not begun to read. It does no IO.
//!
//! A consumer may ask late, or from another address, but always under its `client.id`. So a group has not begun as long
//! as nobody with the id of any of its members has been told an end or has fetched.

use std::collections::{BTreeMap, BTreeSet};

use super::client::Client;
use crate::limits::MEMBERS_MAX;

/// The ids of all members that each has had.
#[derive(Default)]
pub struct Unread(BTreeMap<String, BTreeSet<String>>);

impl Unread {
    pub fn handle_join(&mut self, group: &str, client_id: &str, is_new_group: bool) {
        let ids = self.0.remove(group).filter(|ids| ids.len() < MEMBERS_MAX);
        if let Some(mut ids) = ids.or(is_new_group.then(BTreeSet::new)) {
            ids.insert(client_id.to_owned());
            self.0.insert(group.to_owned(), ids);
        }
    }

    pub fn handle_reader(&mut self, client: Client) {
        self.0.retain(|group, ids| !(ids.contains(client.id) && (client.may_confirm)(group)));
    }

    pub fn contains(&self, group: &str) -> bool {
        self.0.contains_key(group)
    }

    pub fn retain(&mut self, has_members: impl Fn(&str) -> bool) {
        self.0.retain(|group, _| has_members(group));
    }
}
