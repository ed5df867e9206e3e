//! The files that an operator hands to a node.

use scree_base::{Charter, NodeId, Signed, encode};
use scree_node::{Config, key_file};

use super::{CAST, HONEST, decode_exactly};

const CONFIG: &str = r#"node = "sender"
listen = "127.0.0.1:1"
key = "k"
charter = "c"
root_key = "r"
[neighbours]
r0 = "[::1]:2"
[endpoint]
api = "0.0.0.0:3"
admin = "0.0.0.0:4"
data = "d"
stream = { window_messages = 9, keep_seconds = 1, readers = ["a"], drop_unconfirmed = true }
mesh = { line_kbit_s = 2 }
"#;

/// A config is whole, or is refused with a message.
pub fn config(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    match Config::parse(text) {
        Ok(config) => assert_eq!(config.endpoint().is_err(), config.node.is_relay()),
        Err(error) => assert!(!format!("{error:#}").is_empty()),
    }
}

pub fn config_seeds() -> Vec<Vec<u8>> {
    let relay = CONFIG.split("[endpoint]").next().unwrap_or_default().replace("sender", "r7");
    vec![CONFIG.into(), relay.into()]
}

/// Reads the input as a key file and as a charter. No key is of both kinds, and no charter passes but the root's own.
pub fn keys(input: &[u8]) {
    assert!(
        key_file::parse::<32>(input, key_file::SECRET).and(key_file::parse::<32>(input, key_file::PUBLIC)).is_none()
    );
    if let Some(charter) = decode_exactly::<Signed<Charter>>(input).and_then(|signed| signed.verify(&CAST.root).ok()) {
        assert_eq!(&charter, CAST.charter(charter.node));
    }
}

pub fn keys_seeds() -> Vec<Vec<u8>> {
    let key_files = [key_file::SECRET, key_file::PUBLIC].map(|kind| format!("{kind} {}\n", "5a".repeat(32)).into());
    [key_files, [NodeId::SENDER, HONEST].map(|node| encode(CAST.charter(node).signed()))].concat()
}
