//! The root key of every simulated mesh.

use scree_base::{SecretKey, Verified};
use scree_stream::Declaration;

pub fn sign(declaration: Declaration) -> Verified<Declaration> {
    root_key().sign(declaration).verify(&root_key().public().signing).expect("it was just signed")
}

pub fn root_key() -> SecretKey {
    SecretKey::from_seed([0; 32])
}
