//! Where each message was saved, and where the stream begins and ends.

use std::fs;
use std::time::{Duration, SystemTime};

use scree_api::v1::{Bookmark, LocateRequest, Message, ReadRequest, SubmitRequest};
use scree_api::{Draft, Producer, Reader, Start, describe, locate};

use crate::clients::{channel, request, submit};
use crate::mesh::{Mesh, lines, wait_until};
use crate::status::segments;

pub async fn read_all(mesh: &Mesh) -> Vec<Message> {
    let request = ReadRequest { from_position: 1, stop_at_end: true, ..ReadRequest::default() };
    let (mut reader, mut messages) = (Reader::new(channel(mesh, "receiver").await, request), Vec::new());
    while let Some(batch) = reader.next_batch().await.unwrap() {
        messages.extend(batch);
    }
    messages
}

/// Sends 300 messages in threes, so that two producers take turns in the stream.
async fn send(mesh: &Mesh, name: &str) -> Vec<Option<u64>> {
    let (producer, mut positions) = (Producer::start(channel(mesh, "sender").await, name.into()), Vec::new());
    for _ in 0..100 {
        let submit = async || producer.submit(Draft::new(vec![b'x'; 1000])).await.unwrap();
        for ticket in [submit().await, submit().await, submit().await] {
            positions.push(ticket.saved().await.unwrap().position);
        }
    }
    positions
}

/// With a call that sends nothing. Unless plain counts are allowed, it must say how many messages are its own.
async fn ask(mesh: &Mesh, name: &str, positions_from: u64, own: Option<u64>) -> Vec<Option<u64>> {
    mesh.succeed("send", "");
    let after = own.map(|seq| Bookmark { seq, ..Bookmark::default() });
    let answers = submit(mesh, vec![SubmitRequest { positions_from, after, ..request(name, 1, 0, 0) }]).await.unwrap();
    let mut positions = Vec::new();
    for run in answers.iter().flat_map(|answer| &answer.positions) {
        assert_eq!(run.first_seq, positions_from + positions.len() as u64);
        positions.extend((0..run.count).map(|index| run.first_position.map(|first| first + index)));
    }
    positions
}

#[tokio::test]
async fn positions_are_true_also_from_a_sender_that_has_lost_its_disk() {
    for own in [Some(300), None] {
        let mut mesh = Mesh::init();
        mesh.configure_stream(|stream| (stream.segment_bytes, stream.allow_plain_counts) = (64 << 10, own.is_none()));
        mesh.start_all();
        let told = tokio::join!(send(&mesh, "a"), send(&mesh, "b"));
        let messages = read_all(&mesh).await;
        let of = |name| Vec::from_iter(messages.iter().filter(|it| it.producer == name).map(|it| Some(it.position)));
        assert_eq!(told, (of("a"), of("b")));
        assert_eq!(ask(&mesh, "a", 2, own).await, of("a")[1..]);

        mesh.kill("sender");
        fs::remove_dir_all(mesh.path("sender/data")).unwrap();
        mesh.start("sender");
        for (name, first_seq) in [("a", 299), ("b", 1), ("a", 152)] {
            assert_eq!(ask(&mesh, name, first_seq, own).await, of(name)[first_seq as usize - 1..]);
        }
        let producer = Producer::start(channel(&mesh, "sender").await, "b".into());
        let ticket = producer.submit(Draft::new(vec![b'x'; 1000])).await.unwrap();
        assert_eq!(ticket.saved().await.unwrap().position, of("b")[0]);
    }
}

#[tokio::test]
async fn what_is_pruned_has_no_position_and_lies_before_the_first_that_is_kept() {
    for own in [Some(1000), None] {
        let mut mesh = Mesh::init();
        mesh.configure_stream(|stream| (stream.segment_bytes, stream.keep_bytes) = (64 << 10, Some(256 << 10)));
        mesh.configure_stream(|stream| stream.allow_plain_counts = own.is_none());
        mesh.start_all();
        let kept = describe(channel(&mesh, "receiver").await).await.unwrap();
        assert_eq!((kept.first_position, kept.end_position), (1, 0));
        (1..=20).for_each(|round| drop(mesh.succeed("send --resume p", &lines(1..=50 * round))));
        let is_pruned = |node| mesh.status(node)["pruned_through"].as_u64() > Some(0);
        wait_until("both have pruned", || is_pruned("sender") && is_pruned("receiver"));
        mesh.kill("sender");
        fs::remove_dir_all(mesh.path("sender/data")).unwrap();
        mesh.start("sender");

        let positions = ask(&mesh, "p", 1, own).await;
        let unknown = positions.iter().take_while(|position| position.is_none()).count();
        assert!((1..1000).contains(&unknown), "{unknown}");
        assert_eq!(positions[unknown..], Vec::from_iter((unknown as u64 + 1..=1000).map(Some)));
        let kept = describe(channel(&mesh, "receiver").await).await.unwrap();
        assert_eq!(kept.end_position, 1000);
        mesh.fail(&format!("read --from {}", kept.first_position - 1), "", "no longer kept");
    }
}

/// It could not pass the first file again, since no sender is there to bring that back.
#[tokio::test]
async fn a_search_by_time_that_is_asked_again_does_not_read_again_what_it_has_passed() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| (stream.segment_bytes, stream.parity) = (64 << 10, false));
    mesh.start_all();
    (0..10).for_each(|_| drop(mesh.succeed("send", &format!("{}\n", "x".repeat(1000)).repeat(200))));
    tokio::time::sleep(Duration::from_millis(20)).await;
    let start = LocateRequest { allow_behind: true, ..Start::Time(SystemTime::now()).into() };
    mesh.succeed("send", "open 17\n");
    mesh.kill("sender");
    let channel = channel(&mesh, "receiver").await;
    assert_eq!(locate(channel.clone(), start.clone()).await.unwrap().from_position, 2001);
    fs::remove_file(&segments(&mesh, "receiver")[0]).unwrap();
    assert_eq!(locate(channel, start).await.unwrap().from_position, 2001);
}
