//! gRPC clients that break the rules, stall or restart.

use bytes::Bytes;
use scree_api::Channel;
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::refusal::Reason;
use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{ReadRequest, SubmitRequest, SubmitResponse};
use scree_api::{PAYLOAD_BYTES_MAX, Producer, ProducerError, connect};
use tonic::{Code, Status};

use crate::mesh::{Mesh, lines};

/// The sender has caught up, so its refusals are about the request.
pub fn ready_mesh() -> Mesh {
    let mesh = Mesh::running();
    mesh.succeed("send", "ready\n");
    mesh
}

/// The same for producers that resume from their name's counts.
pub fn counting_mesh() -> Mesh {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.allow_plain_counts = true);
    mesh.start_all();
    mesh.succeed("send", "ready\n");
    mesh
}

/// A ready mesh under the default, and then one that allows plain counts.
pub fn under_both_settings() -> impl Iterator<Item = (Mesh, bool)> {
    [false, true].into_iter().map(|has_counts| (if has_counts { counting_mesh() } else { ready_mesh() }, has_counts))
}

pub async fn channel(mesh: &Mesh, node: &str) -> Channel {
    connect(&mesh.api(node).to_string()).await.unwrap()
}

pub fn request(producer: &str, first_seq: u64, count: usize, bytes: usize) -> SubmitRequest {
    SubmitRequest {
        producer: producer.into(),
        first_seq,
        payloads: vec![Bytes::from(vec![b'x'; bytes]); count],
        ..Default::default()
    }
}

/// Makes one call, closes the client's side, and collects the answers until the sender closes too.
pub async fn submit(mesh: &Mesh, requests: Vec<SubmitRequest>) -> Result<Vec<SubmitResponse>, Status> {
    let mut client = SenderClient::new(channel(mesh, "sender").await);
    let (mut call, mut answers) = (client.submit(tokio_stream::iter(requests)).await?.into_inner(), Vec::new());
    while let Some(answer) = call.message().await? {
        answers.push(answer);
    }
    Ok(answers)
}

#[tokio::test]
async fn a_call_stays_open_after_refusals_and_takes_a_full_request() {
    let requests = vec![
        request("p", 1, 1, PAYLOAD_BYTES_MAX + 1),
        request("p", 0, 1, 1),
        request("p", u64::MAX, 2, 1),
        request("p", 1, 16, PAYLOAD_BYTES_MAX),
    ];
    let answers = submit(&ready_mesh(), requests).await.unwrap();
    let reasons: Vec<_> = answers.iter().filter_map(|answer| Some(answer.refusal.as_ref()?.reason())).collect();
    assert_eq!(reasons, [Reason::TooLarge, Reason::OutOfSequence, Reason::OutOfSequence]);
    assert_eq!(answers.last().unwrap().saved_through, 16);
}

#[tokio::test]
async fn a_malformed_call_ends_with_its_reason() {
    let mesh = ready_mesh();
    let two_names = submit(&mesh, vec![request("p", 1, 0, 0), request("q", 1, 1, 1)]).await;
    assert_eq!(two_names.unwrap_err().code(), Code::InvalidArgument);
    let huge = submit(&mesh, vec![request("p", 1, 100, PAYLOAD_BYTES_MAX)]).await;
    assert_eq!(huge.unwrap_err().code(), Code::OutOfRange);
    let from_zero = ReceiverClient::new(channel(&mesh, "receiver").await).read(ReadRequest::default()).await;
    assert_eq!(from_zero.unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(mesh.succeed("read", ""), "ready\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn clients_that_take_no_answers_hold_up_nobody() {
    let mesh = ready_mesh();
    let follow = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let _reader = ReceiverClient::new(channel(&mesh, "receiver").await).read(follow).await.unwrap();
    let asks = tokio_stream::iter(std::iter::repeat(request("p", 1, 0, 0)));
    let _producer = SenderClient::new(channel(&mesh, "sender").await).submit(asks).await.unwrap();
    mesh.succeed("send", &lines(1..=20_000));
    assert!(mesh.succeed("read --from 2", "") == lines(1..=20_000));
}

#[tokio::test]
async fn a_restarted_producer_repeats_what_it_is_unsure_of_and_cannot_leave_a_gap() {
    let mesh = ready_mesh();
    let run = async |saved_through, payloads: &[&'static str]| {
        let producer = Producer::start_after(channel(&mesh, "sender").await, "p".into(), saved_through);
        for &payload in payloads {
            producer.send(payload.into()).await?;
        }
        producer.finish().await.map(|progress| progress.saved_through)
    };
    assert_eq!(run(0, &["a", "b", "c"]).await.unwrap(), 3);
    assert_eq!(run(1, &["b", "c", "d"]).await.unwrap(), 4);
    assert!(matches!(run(5, &["f"]).await, Err(ProducerError::SavedWentBack { .. })));
    assert_eq!(mesh.succeed("read --from 2", ""), "a\nb\nc\nd\n");
}

/// A standby may have saved them meanwhile.
#[tokio::test]
async fn a_sender_that_is_cut_off_does_not_tell_a_producer_that_saved_messages_are_gone() {
    let mut mesh = ready_mesh();
    mesh.kill("receiver");
    let producer = Producer::start_after(channel(&mesh, "sender").await, "p".into(), 5);
    producer.send("f".into()).await.unwrap();
    let mut progress = producer.progress();
    progress.wait_for(|it| it.obstacle.as_ref().is_some_and(|why| why.contains("taken over"))).await.unwrap();
    mesh.start("receiver");
    assert!(matches!(producer.finish().await, Err(ProducerError::SavedWentBack { .. })));
}

#[tokio::test]
async fn long_names_on_short_messages_do_not_overfill_a_response() {
    let mesh = ready_mesh();
    submit(&mesh, vec![request(&"p".repeat(255), 1, 70_000, 0)]).await.unwrap();
    assert!(mesh.succeed("read --from 2", "") == "\n".repeat(70_000));
}

#[tokio::test]
async fn an_error_about_an_endless_name_still_reaches_the_client() {
    let mesh = ready_mesh();
    let confirm = scree_api::v1::ConfirmRequest { reader: "é".repeat(100_000), position: 1, ..Default::default() };
    let refused = ReceiverClient::new(channel(&mesh, "receiver").await).confirm(confirm).await;
    assert_eq!(refused.unwrap_err().code(), Code::NotFound);
}
