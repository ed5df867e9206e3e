//! What `scree read --json` prints.

use scree_api::v1::{Header, Heartbeat, Message};
use serde_json::{Value, json};

use crate::cli::place::Place;

pub fn of_message(message: &Message, place: &Place, is_stale: bool) -> Value {
    let attributes = message.attributes.clone().unwrap_or_default();
    let of_header = |Header { name, value }: &Header| json!([name, value.as_deref().map(of_bytes)]);
    json!({
        "position": message.position,
        "mark": place.to_string(),
        "fencing_token": place.token,
        "producer": message.producer,
        "seq": message.seq,
        "stale": is_stale,
        "accepted_unix_us": message.accepted_unix_us,
        "deadline_unix_us": attributes.deadline_unix_us,
        "created_unix_us": attributes.created_unix_us,
        "key": attributes.key.as_deref().map(of_bytes),
        "headers": Vec::from_iter(attributes.headers.iter().map(of_header)),
        "payload": (!attributes.is_null).then(|| of_bytes(&message.payload)),
    })
}

pub fn of_heartbeat(heartbeat: &Heartbeat) -> Value {
    json!({"heartbeat": {
        "end_position": heartbeat.end_position,
        "catching_up": heartbeat.catching_up,
        "sender_alive": heartbeat.is_sender_alive(),
        "sender_heard_ms_ago": heartbeat.sender_heard_ms_ago,
        "sent_unix_us": heartbeat.sent_unix_us,
    }})
}

/// Text if they are UTF-8.
pub fn of_bytes(bytes: &[u8]) -> Value {
    str::from_utf8(bytes).map_or_else(|_| json!({"hex": hex::encode(bytes)}), Value::from)
}
