//! Who asks for an end or fetches. Those calls name no group.

/// Anybody can choose an id. So a client has a say only in the groups for which its certificate lets it confirm.
#[derive(Clone, Copy)]
pub struct Client<'a> {
    pub id: &'a str,
    pub may_confirm: &'a (dyn Fn(&str) -> bool + Sync),
}
