//! One cipher suite: Ed25519 to sign, X25519 to agree, BLAKE3 to derive.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::SigningKey;
use rand::Rng;
use x25519_dalek::StaticSecret;

/// A node's or the root's secret. Both of its key pairs follow from one seed.
#[derive(Clone)]
pub struct SecretKey {
    signing: SigningKey,
    exchange: StaticSecret,
    public: PublicKeys,
}

impl SecretKey {
    pub fn generate(rng: &mut impl Rng) -> SecretKey {
        SecretKey::from_seed(rng.random())
    }

    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        let signing = SigningKey::from_bytes(&seed);
        let exchange = StaticSecret::from(blake3::derive_key("scree 1 exchange key", &seed));
        let public = PublicKeys {
            signing: PublicKey(signing.verifying_key().to_bytes()),
            exchange: x25519_dalek::PublicKey::from(&exchange).to_bytes(),
        };
        SecretKey { signing, exchange, public }
    }

    /// The Ed25519 seed, which is all that a key file holds.
    pub fn seed(&self) -> [u8; 32] {
        self.signing.to_bytes()
    }

    pub fn public(&self) -> PublicKeys {
        self.public
    }

    pub(crate) fn signing_key(&self) -> &SigningKey {
        &self.signing
    }

    /// A key for one `purpose` that only this node and `peer` can compute.
    pub fn agree(&self, peer: &PublicKeys, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.exchange.diffie_hellman(&peer.exchange.into()).as_bytes())
    }
}

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

/// Its first 16 hexadecimal digits, which is enough for a person to tell keys apart.
impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[..8].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicKeys {
    pub signing: PublicKey,
    pub exchange: [u8; 32],
}
