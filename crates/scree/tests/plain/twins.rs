//! Two producers under one name, true resends that must not be taken for that, and names that are forgotten.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use scree_api::v1::sender_client::SenderClient;
use scree_api::v1::{Bookmark, SubmitRequest};
use scree_api::{Producer, ProducerError, Progress};
use scree_log::{Disk, Folder};
use scree_stream::Refusal;
use tonic::Code;

use crate::clients::{channel, counting_mesh, ready_mesh, request, submit, under_both_settings};
use crate::mesh::{Mesh, lines, wait_until};
use crate::storage::replace_disk;

#[test]
fn a_run_is_resumed_only_with_the_same_input() {
    let mesh = ready_mesh();
    mesh.succeed("send --resume p", "a\nb\nc\n");
    for other in ["a\nb\nx\n", "a\nx\nc\nd\n", "b\na\nc\n", "x\n"] {
        mesh.fail("send --resume p", other, "other messages");
    }
    for same in ["a\n", "a\nb\nc\n", "a\nb\nc\nd\n"] {
        mesh.succeed("send --resume p", same);
    }
    assert_eq!(mesh.succeed("read --from 2", ""), "a\nb\nc\nd\n");
}

async fn run(mesh: &Mesh, after: Bookmark, payloads: &str) -> Result<Progress, ProducerError> {
    let producer = Producer::resume(channel(mesh, "sender").await, "p".into(), after);
    for payload in payloads.bytes() {
        producer.send(vec![payload].into()).await.ok();
    }
    producer.finish().await
}

fn without_checksum(seq: u64) -> Bookmark {
    Bookmark { seq, ..Bookmark::default() }
}

#[tokio::test]
async fn of_two_that_race_under_one_name_the_loser_is_told() {
    let mesh = ready_mesh();
    let outcomes = tokio::join!(run(&mesh, Bookmark::default(), "abc"), run(&mesh, Bookmark::default(), "abx"));
    match outcomes {
        (Ok(_), Err(ProducerError::Conflict(_))) => assert_eq!(mesh.succeed("read --from 2", ""), "a\nb\nc\n"),
        (Err(ProducerError::Conflict(_)), Ok(_)) => assert_eq!(mesh.succeed("read --from 2", ""), "a\nb\nx\n"),
        outcomes => panic!("{outcomes:?}"),
    }
    mesh.await_findings("sender", &["conflict"]);
}

#[tokio::test]
async fn a_producer_with_nothing_to_send_is_told_that_its_bookmark_is_wrong() {
    let mesh = ready_mesh();
    let other = Producer::start(channel(&mesh, "sender").await, "other".into());
    other.send("x".into()).await.unwrap();
    let (wrong, right) = (other.finish().await.unwrap(), run(&mesh, Bookmark::default(), "a").await.unwrap());
    run(&mesh, right.bookmark.clone(), "b").await.unwrap();
    assert_eq!(run(&mesh, right.bookmark, "").await.unwrap().saved_through, 1);
    let outcome = run(&mesh, wrong.bookmark, "").await;
    assert!(matches!(outcome, Err(ProducerError::Conflict(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_standby_that_keeps_sending_behind_the_first_is_told_what_is_saved() {
    const COUNT: usize = 20_000;
    let mesh = ready_mesh();
    run(&mesh, Bookmark::default(), &"a".repeat(COUNT)).await.unwrap();
    let standby = Producer::resume(channel(&mesh, "sender").await, "p".into(), Bookmark::default());
    for _ in 1..COUNT {
        if standby.progress().borrow().saved_through > 0 {
            return;
        }
        standby.send("a".into()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    panic!("it was told nothing");
}

#[tokio::test]
async fn payloads_that_were_made_to_collide_are_told_apart() {
    let (mesh, mut saved) = (ready_mesh(), 0);
    for command in [b"open  17", b"close 99"] {
        let producer = Producer::start(channel(&mesh, "sender").await, "p".into());
        producer
            .send([b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", command, &[0; 8], &[0; 8]].map(|part| *part).concat().into())
            .await
            .unwrap();
        saved += u32::from(producer.finish().await.is_ok());
    }
    assert_eq!(saved, 1);
}

/// A call broke after it had sent all and got a bookmark for that. The next has nothing left to send.
#[tokio::test]
async fn a_call_that_closes_after_its_bookmark_is_answered_until_that_is_verified() {
    let mesh = ready_mesh();
    let bookmark = run(&mesh, Bookmark::default(), "ab").await.unwrap().bookmark;
    run(&mesh, bookmark.clone(), "cd").await.unwrap();
    let answers = submit(&mesh, vec![SubmitRequest { after: Some(bookmark), ..request("p", 1, 0, 0) }]).await.unwrap();
    assert_eq!(answers.last().unwrap().verified_through, Some(2));
}

#[tokio::test]
async fn a_resend_is_told_from_a_twin_after_a_lost_disk_and_after_pruning() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.segment_bytes = 1 << 14);
    mesh.start_all();
    let bookmark = run(&mesh, Bookmark::default(), "ab").await.unwrap().bookmark;
    run(&mesh, bookmark.clone(), "cd").await.unwrap();
    mesh.succeed("send", &lines(1..=300));
    replace_disk(&mut mesh, "sender");
    assert!(matches!(run(&mesh, without_checksum(2), "xd").await, Err(ProducerError::Conflict(_))));
    assert_eq!(run(&mesh, without_checksum(1), "bc").await.unwrap().saved_through, 3);

    mesh.kill("sender");
    mesh.configure_stream(|stream| stream.keep_bytes = Some(0));
    mesh.start("sender");
    wait_until("it has pruned", || {
        mesh.succeed("send", &lines(1..=30));
        mesh.status("sender")["pruned_through"].as_u64() > Some(4)
    });
    mesh.kill("sender");
    mesh.start("sender");
    assert!(matches!(run(&mesh, without_checksum(2), "x").await, Err(ProducerError::Conflict(_))));
    assert_eq!(run(&mesh, without_checksum(2), "c").await.unwrap().saved_through, 3);

    lose_pruned_checksums(&mut mesh);
    assert!(matches!(run(&mesh, without_checksum(2), "cd").await, Err(ProducerError::Unverifiable(_))));
    assert!(matches!(run(&mesh, bookmark.clone(), "").await, Err(ProducerError::Unverifiable(_))));
    assert_eq!(run(&mesh, without_checksum(2), "").await.unwrap().saved_through, 2);
    assert!(matches!(run(&mesh, bookmark.clone(), "c").await, Err(ProducerError::Unverifiable(_))));
    assert!(matches!(run(&mesh, bookmark.clone(), "xde").await, Err(ProducerError::Conflict(_))));
    assert_eq!(run(&mesh, bookmark, "cde").await.unwrap().saved_through, 5);
    assert_eq!(run(&mesh, without_checksum(5), "f").await.unwrap().saved_through, 6);
}

fn lose_pruned_checksums(mesh: &mut Mesh) {
    mesh.kill("sender");
    for name in ["checksums.0", "checksums.1"] {
        fs::remove_file(mesh.path("sender").join("data").join(name)).unwrap();
    }
    mesh.start("sender");
}

/// One message for each letter. Gives the last count of saved ones, or the code that ends the call before any answer.
async fn run_plain(mesh: &Mesh, first_seq: u64, letters: &str) -> Result<u64, Code> {
    let payloads = letters.bytes().map(|letter| vec![letter].into()).collect();
    let requests = tokio_stream::once(SubmitRequest { payloads, ..request("p", first_seq, 0, 0) });
    let mut client = SenderClient::new(channel(mesh, "sender").await);
    let mut call = client.submit(requests).await.unwrap().into_inner();
    let mut saved = call.message().await.map_err(|status| status.code())?.unwrap().saved_through;
    while let Some(answer) = call.message().await.unwrap() {
        saved = answer.saved_through;
    }
    Ok(saved)
}

#[tokio::test]
async fn a_plain_producer_that_asks_anew_after_a_conflict_is_not_told_that_its_message_is_saved() {
    for (mesh, _) in under_both_settings() {
        assert_eq!([run_plain(&mesh, 1, "a").await, run_plain(&mesh, 1, "x").await], [Ok(1), Err(Code::AlreadyExists)]);
        assert_eq!(run_plain(&mesh, 1, "").await, Err(Code::AlreadyExists));
        assert_eq!(run(&mesh, Bookmark::default(), "ab").await.unwrap().saved_through, 2);
    }
}

/// Its own message 1 has never arrived, so its question has the bytes and the past of the other program's.
#[tokio::test]
async fn nor_is_one_whose_message_was_lost_on_the_way() {
    let mesh = Mesh::running();
    mesh.succeed("send", "caught up\n");
    assert_eq!(run_plain(&mesh, 1, "a").await, Ok(1));
    assert_ne!(run_plain(&mesh, 1, "").await, Ok(1), "another's message passes for its own");
}

/// The price of that option: see `journal/bugs/plain-counts-pass-for-the-callers-own.md`.
#[tokio::test]
#[should_panic(expected = "another's message passes for its own")]
async fn nor_is_it_if_plain_counts_are_allowed() {
    let mesh = counting_mesh();
    assert_eq!(run_plain(&mesh, 1, "a").await, Ok(1));
    assert_ne!(run_plain(&mesh, 1, "").await, Ok(1), "another's message passes for its own");
}

#[tokio::test]
async fn by_default_a_plain_call_is_told_only_of_the_messages_that_it_has_sent() {
    let mesh = ready_mesh();
    assert_eq!([run_plain(&mesh, 1, "").await, run_plain(&mesh, 1, "abc").await], [Ok(0), Ok(3)]);
    for (first_seq, letters, outcome) in [
        (1, "", Err(Code::FailedPrecondition)),
        (9, "x", Err(Code::FailedPrecondition)),
        (1, "a", Ok(1)),
        (2, "bcd", Ok(4)),
        (5, "e", Ok(5)),
    ] {
        assert_eq!(run_plain(&mesh, first_seq, letters).await, outcome, "{first_seq} {letters}");
    }
    let repeat = |seq, letter: &'static str| SubmitRequest { payloads: vec![letter.into()], ..request("p", seq, 0, 0) };
    let mut open = OpenCall::new(&mesh, [repeat(1, "a")]).await;
    assert_eq!(open.answer().await, (1, 1, None));
    for (request, count) in [(request("p", 1, 0, 0), 1), (repeat(2, "b"), 2)] {
        open.0.send(request).unwrap();
        assert_eq!(open.answer().await, (count, count, None));
    }
}

/// Its producer may have numbered them by a displaced sender's counts.
#[tokio::test]
async fn a_plain_call_that_begins_with_other_messages_under_used_numbers_is_not_told_that_they_are_saved() {
    for has_counts in [false, true] {
        let mut mesh = Mesh::init();
        mesh.configure_stream(|stream| (stream.segment_bytes, stream.allow_plain_counts) = (1 << 14, has_counts));
        mesh.start_all();
        for (seq, letter) in (1..).zip(["a", "b", "c"]) {
            mesh.succeed("send", &lines(1..=300));
            assert_eq!(run_plain(&mesh, seq, letter).await, Ok(seq));
        }
        for (first_seq, other) in [(1, "x"), (1, "axc"), (2, "x"), (2, "xcd"), (2, "bxd"), (3, "xd")] {
            assert_eq!(run_plain(&mesh, first_seq, other).await, Err(Code::AlreadyExists), "{other}");
        }
        for (first_seq, same, saved) in [(1, "a", 3), (1, "abc", 3), (2, "b", 3), (2, "bcd", 4)] {
            let told = if has_counts { saved } else { first_seq + same.len() as u64 - 1 };
            assert_eq!(run_plain(&mesh, first_seq, same).await, Ok(told), "{same}");
        }

        mesh.kill("sender");
        mesh.configure_stream(|stream| stream.keep_bytes = Some(0));
        mesh.start("sender");
        wait_until("it has pruned", || {
            mesh.succeed("send", &lines(1..=30));
            mesh.status("sender")["pruned_through"].as_u64() > Some(904)
        });
        assert_eq!(run_plain(&mesh, 1, "abxd").await, Err(Code::AlreadyExists));
        assert_eq!(run_plain(&mesh, 3, "xde").await, Err(Code::AlreadyExists));
        assert_eq!(run_plain(&mesh, 3, "cde").await, Ok(5));
        lose_pruned_checksums(&mut mesh);
        mesh.succeed("send", "caught up\n");
        assert_eq!(run_plain(&mesh, 2, "b").await, Err(Code::FailedPrecondition));
        mesh.await_findings("sender", &["unverifiable"]);

        mesh.kill("receiver");
        let mut client = SenderClient::new(channel(&mesh, "sender").await);
        let mut unsaved = client.submit(tokio_stream::once(request("p", 6, 1, 1))).await.unwrap().into_inner();
        assert_eq!(unsaved.message().await.unwrap().unwrap().accepted_through, 6);
        assert_eq!(run_plain(&mesh, 6, "f").await, Err(Code::Unavailable));
    }
}

/// A copy of its machine may have taken over, and would call saved whatever is numbered by an old count.
#[tokio::test]
async fn a_sender_that_is_cut_off_tells_a_plain_call_no_number_that_it_does_not_know() {
    for (mut mesh, has_counts) in under_both_settings() {
        assert_eq!(run_plain(&mesh, 1, "ab").await, Ok(2));
        mesh.kill("receiver");
        let mut client = SenderClient::new(channel(&mesh, "sender").await);
        let repeat = SubmitRequest { payloads: vec!["a".into()], ..request("p", 1, 0, 0) };
        let mut calls = Vec::new();
        for question in [request("p", 1, 0, 0), repeat, request("p", 9, 1, 1)] {
            calls.push(client.submit(tokio_stream::once(question)).await.unwrap().into_inner());
        }
        let mut knowing = client.submit(tokio_stream::once(request("p", 3, 1, 1))).await.unwrap().into_inner();
        assert_eq!(knowing.message().await.unwrap().unwrap().accepted_through, 3);
        for call in &mut calls {
            let answer = call.message().await.unwrap().unwrap();
            assert_eq!(
                (answer.accepted_through, answer.refusal.map(|it| it.next_seq)),
                (0, Some(Refusal::UNKNOWN_SEQ))
            );
        }
        mesh.start("receiver");
        let refused = Err(Code::FailedPrecondition);
        for (call, told) in calls.iter_mut().zip(if has_counts { [Ok(3); 3] } else { [refused, Ok(1), refused] }) {
            assert_eq!(call.message().await.map(|it| it.unwrap().accepted_through).map_err(|it| it.code()), told);
        }
    }
}

/// A call without a bookmark that stays open.
struct OpenCall(tokio::sync::mpsc::UnboundedSender<SubmitRequest>, tonic::Streaming<scree_api::v1::SubmitResponse>);

impl OpenCall {
    async fn new(mesh: &Mesh, requests: impl IntoIterator<Item = SubmitRequest>) -> OpenCall {
        let (queue, queued) = tokio::sync::mpsc::unbounded_channel();
        requests.into_iter().for_each(|request| queue.send(request).unwrap());
        let requests = tokio_stream::wrappers::UnboundedReceiverStream::new(queued);
        OpenCall(queue, SenderClient::new(channel(mesh, "sender").await).submit(requests).await.unwrap().into_inner())
    }

    /// How far it is accepted and saved, and a refusal's next seq.
    async fn answer(&mut self) -> (u64, u64, Option<u64>) {
        let answer = self.1.message().await.unwrap().unwrap();
        (answer.accepted_through, answer.saved_through, answer.refusal.map(|it| it.next_seq))
    }
}

/// It learns where the name stands by keeping silent, by asking, or by its next message.
#[tokio::test]
async fn what_a_plain_call_had_refused_during_a_catch_up_is_compared_before_it_hears_any_count() {
    for (mut mesh, has_counts) in under_both_settings() {
        let cases = Vec::from_iter([None, Some(0), Some(1)].into_iter().flat_map(|next| [(next, 1), (next, 2)]));
        let name = |index| format!("p{index}");
        for index in 0..cases.len() {
            submit(&mesh, vec![request(&name(index), 1, 3, 1)]).await.unwrap();
        }
        ["receiver", "sender"].into_iter().for_each(|node| mesh.kill(node));
        mesh.start("sender");
        let mut calls = Vec::new();
        for (index, &(_, bytes)) in cases.iter().enumerate() {
            let mut call = OpenCall::new(&mesh, [request(&name(index), 1, 1, 1)]).await;
            assert_eq!(call.answer().await, (0, 0, Some(Refusal::UNKNOWN_SEQ)));
            call.0.send(request(&name(index), 2, 1, bytes)).unwrap();
            assert_eq!(call.answer().await, (0, 0, Some(Refusal::UNKNOWN_SEQ)));
            calls.push(call);
        }
        mesh.start("receiver");
        mesh.succeed("send", "caught up\n");
        for (index, (mut call, (next, bytes))) in calls.into_iter().zip(cases).enumerate() {
            next.into_iter().for_each(|count| drop(call.0.send(request(&name(index), 3, count, 1))));
            let outcome = call.1.message().await.map(|it| it.unwrap().saved_through).map_err(|status| status.code());
            // By default it hears of its third only if that has come before the sender's own word on the first two.
            let told = if has_counts || next == Some(1) && outcome == Ok(3) { 3 } else { 2 };
            assert_eq!(outcome, if bytes == 1 { Ok(told) } else { Err(Code::AlreadyExists) }, "{next:?}");
        }
    }
}

#[tokio::test]
async fn a_plain_call_cannot_go_on_behind_a_refused_message_whose_number_another_program_has_used() {
    for (mesh, _) in under_both_settings() {
        let mut refused = OpenCall::new(&mesh, [request("p", 1, 1, scree_api::PAYLOAD_BYTES_MAX + 1)]).await;
        assert_eq!(refused.answer().await, (0, 0, Some(1)));
        assert_eq!(run_plain(&mesh, 1, "a").await, Ok(1));
        refused.0.send(request("p", 2, 1, 1)).unwrap();
        assert_eq!(refused.1.message().await.map_err(|status| status.code()), Err(Code::Unavailable));
        assert_eq!(mesh.succeed("read --from 2", ""), "a\n");
    }
}

#[tokio::test]
async fn a_plain_call_hears_nothing_unasked_of_another_programs_message_and_its_own_is_compared() {
    for (mesh, _) in under_both_settings() {
        for (name, is_same) in [("p", true), ("q", false)] {
            let mut early = OpenCall::new(&mesh, [request(name, 1, 0, 0)]).await;
            assert_eq!(early.answer().await, (0, 0, None));
            early.0.send(request(name, 1, 1, 1)).unwrap();
            while early.answer().await != (1, 1, None) {}
            let mut other = OpenCall::new(&mesh, [request(name, 2, 1, 1)]).await;
            while other.answer().await != (2, 2, None) {}
            early.0.send(request(name, 2, 2, if is_same { 1 } else { 2 })).unwrap();
            match early.1.message().await {
                Ok(answer) => {
                    assert!(is_same && answer.as_ref().is_some_and(|it| it.accepted_through == 3), "{answer:?}")
                }
                Err(status) => assert_eq!((status.code(), is_same), (Code::AlreadyExists, false)),
            }
        }
    }
}

#[tokio::test]
async fn nor_does_it_tell_a_call_that_was_open_before_or_that_repeats_the_last_message() {
    for (mut mesh, _) in under_both_settings() {
        let mut open = OpenCall::new(&mesh, [request("p", 1, 1, 1)]).await;
        while open.answer().await != (1, 1, None) {}
        mesh.kill("receiver");
        open.0.send(request("p", 1, 0, 0)).unwrap();
        let mut repeating = OpenCall::new(&mesh, [request("p", 1, 1, 1)]).await;
        for call in [&mut open, &mut repeating] {
            assert_eq!(call.answer().await, (0, 0, Some(Refusal::UNKNOWN_SEQ)));
        }
        // A producer that knows its next number goes on, even if it asks after each message.
        for seq in 2..5 {
            [request("p", seq, 1, 1), request("p", 1, 0, 0)].into_iter().for_each(|it| open.0.send(it).unwrap());
            while open.answer().await.0 < seq {}
        }
    }
}

#[tokio::test]
async fn a_refusal_that_was_withheld_still_comes_if_the_call_sends_again() {
    for (mut mesh, _) in under_both_settings() {
        assert_eq!(run_plain(&mesh, 1, "a").await, Ok(1));
        mesh.kill("receiver");
        let mut call = OpenCall::new(&mesh, [request("p", 3, 1, 1), request("p", 2, 1, 1)]).await;
        assert_eq!([call.answer().await, call.answer().await], [(1, 1, Some(2)), (2, 1, None)]);
    }
}

#[tokio::test]
async fn a_forgotten_name_is_refused_for_good_and_send_outlives_a_wrong_clock() {
    let mut mesh = Mesh::init();
    let folders = ["sender", "receiver"].map(|node| {
        let path = mesh.path(node).join("data");
        fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        Arc::new(Folder::lock(&path).unwrap()) as Arc<dyn Disk>
    });
    scree_stream::found_keeping(folders, [0; 32], 4).unwrap();
    mesh.start_all();
    let ahead = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 500;
    (0..20).for_each(|run| drop(mesh.succeed(&format!("send --resume run@{}", ahead + run), "once\n")));
    assert!(mesh.status("receiver")["producers"].as_u64() <= Some(4));
    replace_disk(&mut mesh, "sender");
    mesh.fail(&format!("send --resume run@{ahead}"), "once\n", "has forgotten");
    let plain = submit(&mesh, vec![request(&format!("run@{ahead}"), 1, 1, 1)]).await;
    assert_eq!(plain.unwrap_err().code(), Code::NotFound);
    mesh.succeed(&format!("send --resume run@{}", ahead + 19), "once\n");
    mesh.succeed("send", "behind\n");
    assert_eq!(mesh.succeed("read", ""), "once\n".repeat(20) + "behind\n");
}
