//! Times, deadlines, keys and headers.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use scree_api::v1::refusal::Reason;
use scree_api::v1::{Attributes, Header, SubmitRequest};
use scree_api::{ATTRIBUTES_BYTES_MAX, Draft, Producer, ProducerError};
use tonic::Code;

use crate::clients::{channel, ready_mesh, request, submit};
use crate::mesh::Mesh;
use crate::positions::read_all;

#[tokio::test]
async fn attributes_arrive_as_they_were_sent_and_each_message_has_its_own_time() {
    let mesh = Mesh::running();
    let headers = [("a", Some(Bytes::new())), ("a", None), ("", Some("é".into()))];
    let headers = headers.map(|(name, value)| Header { name: name.into(), value }).into();
    let null = Attributes { created_unix_us: Some(0), headers, is_null: true, ..Attributes::default() };
    let drafts = [
        Draft::new("plain"),
        Draft::new("late").deadline(SystemTime::UNIX_EPOCH),
        Draft::new("").valid_for(Duration::from_secs(3600)).key(""),
        Draft { payload: Bytes::new(), attributes: Some(null.into()) },
    ];
    let producer = Producer::start(channel(&mesh, "sender").await, "p".into());
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let mut times = Vec::new();
    for draft in drafts.clone() {
        let before = now();
        producer.submit(draft).await.unwrap().saved().await.unwrap();
        times.push(before..now());
    }
    let messages = read_all(&mesh).await;
    assert_eq!(Vec::from_iter(messages.iter().map(|it| it.is_expired())), [false, true, false, false]);
    for ((message, draft), time) in messages.into_iter().zip(drafts).zip(times) {
        assert!(time.contains(&message.accepted_unix_us.unwrap()) && message.is_stale(Some(Duration::ZERO)));
        assert_eq!((message.payload, message.attributes), (draft.payload, draft.attributes.map(|it| *it)));
    }
}

#[tokio::test]
async fn a_resend_may_have_another_deadline_but_not_another_key() {
    let mesh = Mesh::running();
    let send = async |draft| {
        let producer = Producer::start(channel(&mesh, "sender").await, "p".into());
        let ticket = producer.submit(draft).await.unwrap();
        (producer.finish().await.map(drop), ticket.saved().await.ok().map(|saved| saved.position))
    };
    let draft = Draft::new("open").key("17");
    for seconds in [1, 2] {
        assert!(matches!(send(draft.clone().valid_for(Duration::from_secs(seconds))).await, (Ok(()), Some(Some(1)))));
    }
    assert!(matches!(send(draft.key("18")).await, (Err(ProducerError::Conflict(_)), None)));
}

#[tokio::test]
async fn attributes_past_their_limits_or_out_of_step_are_refused() {
    let mesh = ready_mesh();
    let with = |count, attributes| vec![SubmitRequest { attributes, ..request("p", 1, count, 1) }];
    for (requests, code) in [
        (with(2, vec![Attributes::default()]), Code::InvalidArgument),
        (with(1, vec![Attributes { is_null: true, ..Attributes::default() }]), Code::InvalidArgument),
        (with(1, vec![Attributes::default(); 100_000]), Code::OutOfRange),
    ] {
        assert_eq!(submit(&mesh, requests).await.unwrap_err().code(), code);
    }
    let short = Draft::new("").valid_for(Duration::MAX).header("a", "b").key("");
    let [longest, too_long] =
        [0, 1].map(|excess| short.clone().key(vec![0; ATTRIBUTES_BYTES_MAX - short.attributes_bytes() + excess]));
    let answers = submit(&mesh, with(1, vec![*too_long.attributes.clone().unwrap()])).await.unwrap();
    assert_eq!(answers[0].refusal.as_ref().unwrap().reason(), Reason::TooLarge);
    let producer = Producer::start(channel(&mesh, "sender").await, "p".into());
    assert!(matches!(producer.submit(too_long).await, Err(ProducerError::AttributesTooLarge(_))));
    assert_eq!(producer.submit(longest).await.unwrap().saved().await.unwrap().position, Some(2));
}
