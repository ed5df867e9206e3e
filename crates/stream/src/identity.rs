//! The keys that an endpoint works with.

use scree_base::{Certificate, Charter, NodeId, PublicKey, SecretKey, Signed};

use crate::OpenError;

pub struct Identity {
    pub key: SecretKey,
    /// The far end's.
    pub certificate: Signed<Certificate>,
}

impl Identity {
    pub fn new(node: NodeId, charter: &Charter, key: SecretKey) -> Result<Identity, OpenError> {
        let is_ours = charter.node == node && charter.keys(node) == Some(&key.public());
        let certificate = node.far_end().and_then(|far_end| charter.certificate(far_end)).filter(|_| is_ours);
        Ok(Identity { key, certificate: certificate.ok_or(OpenError::WrongKey(node))?.clone() })
    }

    /// The charter's signature vouches for it.
    pub fn far_key(&self) -> &PublicKey {
        &self.certificate.unverified().keys.signing
    }
}
