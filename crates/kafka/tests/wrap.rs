//! Kafka's sequence numbers wrap after 2^31 records. A mock sender stands in for one that has taken so many.

use std::sync::{Arc, Mutex};

use bytes::{BufMut, Bytes};
use scree_api::v1::sender_server::{Sender, SenderServer};
use scree_api::v1::{Message, Placement, SubmitRequest, SubmitResponse};
use scree_kafka::{Caller, Extent, FrontEnd, Host, Room, Seat, Settings, records};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_stream::StreamExt;
use tonic::codegen::BoxStream;
use tonic::{Request, Response, Status, Streaming};

const WRAP: u64 = 1 << 31;

/// Has one producer, so each seq is its own position. It holds the count.
#[derive(Clone)]
struct Mock(Arc<Mutex<u64>>);

#[tokio::test]
async fn batches_and_their_retries_keep_their_offsets_across_each_wrap() {
    for start in [WRAP - 5, WRAP - 3, 3 * WRAP - 4] {
        let mock = Mock(Arc::new(Mutex::new(start)));
        let (topic, brokers, readers) = ("t".to_owned(), Vec::new(), Default::default());
        let settings = Settings { stream: String::new(), topic, brokers, allow_non_idempotent: false, readers };
        let (mut client, socket) = duplex(1 << 16);
        let front_end = FrontEnd::at_sender(settings, Arc::new(mock.clone()), Arc::new(scree_log::SimDisk::default()));
        tokio::spawn(Arc::new(front_end.unwrap()).serve(socket, Arc::new(mock.clone())));
        for offset in [0, 3, 6, 0, 6, 3, 9].map(|ahead| start + ahead) {
            assert_eq!(produce_three(&mut client, (offset % WRAP) as u32).await, offset);
        }
        assert_eq!(*mock.0.lock().unwrap(), start + 12);
    }
}

async fn produce_three(client: &mut DuplexStream, sequence: u32) -> u64 {
    let mut batch = records::encode(&vec![Message { position: 1, ..Message::default() }; 3]).to_vec();
    // The producer's id, its epoch and the sequence; then the checksum.
    batch[43..57].copy_from_slice(&[&[0; 10][..], &sequence.to_be_bytes()].concat());
    let checksum = crc_fast::crc32_iscsi(&batch[21..]);
    batch[17..21].copy_from_slice(&checksum.to_be_bytes());
    // Version 3 of Produce, with no client id and no transaction, acks=all, a timeout of 65 s and one partition.
    let mut frame = b"\0\0\0\x03\0\0\0\0\xff\xff\xff\xff\xff\xff\0\x01\0\0\0\0\0\x01\0\x01t\0\0\0\x01\0\0\0\0".to_vec();
    frame.put_u32(batch.len() as u32);
    frame.extend(batch);
    client.write_u32(frame.len() as u32).await.unwrap();
    client.write_all(&frame).await.unwrap();
    let mut answer = vec![0; client.read_u32().await.unwrap() as usize];
    client.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer[19..21], [0, 0], "the error code");
    u64::from_be_bytes(answer[21..29].try_into().unwrap())
}

#[tonic::async_trait]
impl Sender for Mock {
    type SubmitStream = BoxStream<SubmitResponse>;

    async fn submit(&self, call: Request<Streaming<SubmitRequest>>) -> Result<Response<Self::SubmitStream>, Status> {
        let saved = self.0.clone();
        Ok(Response::new(Box::pin(call.into_inner().map(move |request| {
            let (SubmitRequest { first_seq, payloads, .. }, mut saved) = (request?, saved.lock().unwrap());
            let (count, mut positions) = (payloads.len() as u64, Vec::new());
            if count > 0 {
                *saved = saved.max(first_seq + count - 1);
                positions.push(Placement { first_seq, count, first_position: Some(first_seq) });
            }
            Ok(SubmitResponse { accepted_through: *saved, positions, ..SubmitResponse::default() })
        }))))
    }
}

impl Host for Mock {
    fn seat(&self) -> Seat {
        Seat::LONE
    }

    fn extent(&self) -> Option<Extent> {
        None
    }

    fn revisions(&self) -> Option<scree_stream::Revisions> {
        None
    }

    fn send_revision(&self, _: scree_stream::Revision) {}

    fn revise_deposit(&self, revise: &mut dyn FnMut(&Bytes) -> Option<Bytes>) {
        revise(&Bytes::new());
    }

    fn gossip(&self, _: Bytes) {}
}

impl Caller for Mock {
    fn note_refusal(&self) {}

    fn connect_api(&self, pipe: DuplexStream) {
        let pipes = tokio_stream::once(std::io::Result::Ok(pipe));
        tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(SenderServer::new(self.clone()), pipes));
    }

    fn may_submit(&self, _: &str) -> bool {
        true
    }

    fn may_read(&self) -> bool {
        false
    }

    fn may_confirm(&self, _: &str) -> bool {
        false
    }

    fn admit(&self, bytes: usize) -> Option<Room> {
        self.reserve(bytes)
    }

    fn reserve(&self, _: usize) -> Option<Room> {
        Some(Box::new(()))
    }
}
