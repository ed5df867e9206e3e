//! InitProducerId and Produce. A producer's id becomes a dated name, so the stream itself tells a retry from news.

use std::io;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse, ProduceResponse, ProducerId, TopicName};
use kafka_protocol::protocol::StrBytes;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::connection::{Connection, deadline};
use crate::overlaps::{Overlaps, overlapped};
use crate::pipeline::{Pipeline, Receipt, out_of_turn};
use crate::records::{self, Batch, Origin, no_transactions};
use crate::request::ProduceRequest;
use crate::{Refusal, Room, Side, producer_id};

/// With the id, that stays within the 255 bytes of a producer's name.
const CLIENT_ID_BYTES_KEPT: usize = 200;

/// What a connection keeps from one Produce to the next.
#[derive(Default)]
pub struct Intake {
    pipeline: Option<Pipeline>,
    pub overlaps: Overlaps,
    /// Its end tells the pipelines that the client is gone.
    presence: watch::Sender<()>,
}

/// A Produce whose records are on their way.
pub struct Produced {
    wants_answer: bool,
    topics: Vec<(StrBytes, Vec<Partition>)>,
}

/// Each batch is known by its producer and its sequence number.
#[derive(Default)]
pub struct AwaitedRetry {
    /// The first that a connection has said to send again.
    first: Option<(String, u32)>,
    /// One that has followed a gap, while no earlier one has come since.
    behind_gap: Option<(String, u32)>,
}

struct Partition {
    index: i32,
    receipt: Result<Receipt, Refusal>,
    claim: Option<Claim>,
}

/// An idempotent producer's batch, as it came.
struct Claim {
    name: String,
    origin: Origin,
    batch: Bytes,
}

impl Connection {
    pub fn init_producer_id(&self, request: &InitProducerIdRequest, intake: &mut Intake) -> InitProducerIdResponse {
        let (response, host) = (InitProducerIdResponse::default(), &*self.front_end.host);
        if request.transactional_id.is_some() {
            return response.with_error_code(no_transactions().logged().code());
        }
        let id = producer_id::fresh(host);
        intake.overlaps.handle_new_id(id, host.seat().term);
        response.with_producer_id(ProducerId(id as i64))
    }

    pub async fn produce(
        &self,
        request: ProduceRequest,
        (client_id, version): (&str, i16),
        frame_room: &Arc<Room>,
        Intake { pipeline, overlaps, presence }: &mut Intake,
    ) -> Produced {
        let label = &client_id[..client_id.floor_char_boundary(CLIENT_ID_BYTES_KEPT)];
        let (deadline, mut is_first) = (deadline(request.timeout_ms), true);
        if let Ok(fences) = self.front_end.fences() {
            fences.await_known(deadline - Instant::now()).await;
        }
        let order = if overlaps.applies_to(version) { self.check_order(&request, overlaps) } else { Ok(()) };
        let mut submit = |topic: &str, index, records, claim: Option<&Claim>| {
            self.front_end.check_partition(topic, index)?;
            if !std::mem::take(&mut is_first) {
                return Err(Refusal::new(ResponseError::InvalidRequest, "the request names the partition twice"));
            }
            let fences = self.front_end.fences()?;
            let batch = if request.is_transactional { Err(no_transactions()) } else { self.admit(records) }?;
            if let Some(Claim { name, origin, batch }) = claim {
                order.clone()?;
                fences.check(name, *origin, batch.clone())?;
            }
            // A copy goes to the API.
            let room = self.caller.reserve(2 * batch.memory_bytes);
            let room = room.ok_or_else(|| Refusal::new(ResponseError::NotEnoughReplicas, "memory is short"))?;
            let name = claim.map(|claim| claim.name.clone());
            pipeline.take_if(|pipeline| !pipeline.is_followed_by(name.as_deref(), &batch));
            // One that wants no answer may leave at once.
            let client = request.wants_answer.then(|| presence.subscribe());
            let start = || Pipeline::start(self, name.unwrap_or_else(|| scree_api::dated_name(label)), client);
            Ok(pipeline.get_or_insert_with(start).push(batch, deadline, Box::new((room, frame_room.clone()))))
        };
        let topics = request.topics.into_iter().map(|(topic, batches)| {
            let partition = |(index, batch): (i32, Bytes)| {
                let name = |origin: Origin| producer_id::name(label, origin.producer_id);
                let claim = records::origin(batch.clone()).map(|origin| Claim {
                    name: name(origin),
                    origin,
                    batch: batch.clone(),
                });
                Partition { index, receipt: submit(&topic, index, batch, claim.as_ref()), claim }
            };
            let partitions = batches.into_iter().map(partition).collect();
            (topic, partitions)
        });
        Produced { wants_answer: request.wants_answer, topics: topics.collect() }
    }

    /// Fails unless a kafkajs producer's batch is known to be its earliest that has not succeeded.
    fn check_order(&self, request: &ProduceRequest, overlaps: &mut Overlaps) -> Result<(), Refusal> {
        let (front_end, host) = (&self.front_end, &*self.front_end.host);
        let own = request
            .topics
            .iter()
            .find_map(|(topic, batches)| batches.iter().find(|(index, _)| front_end.check_name(topic, *index).is_ok()));
        let batch = own.and_then(|(_, batch)| records::contents(batch.clone()));
        let (Side::Sender(_, outages), Some(batch)) = (&front_end.side, batch) else { return Ok(()) };
        let seat = Some(host.seat()).filter(|seat| seat.leads()).ok_or(ResponseError::NotLeaderOrFollower)?;
        let wakings = outages.wakings(front_end, producer_id::unix_s(batch.0.producer_id));
        overlaps.check(Instant::now(), batch, seat.term, wakings)
    }

    fn admit(&self, records: Bytes) -> Result<Batch, Refusal> {
        let batch = Batch::decode(records)?;
        match batch.origin {
            None if !self.front_end.settings.allow_non_idempotent => Err(Refusal::new(
                ResponseError::PolicyViolation,
                "this producer's retries could duplicate records; set enable.idempotence=true and acks=all",
            )),
            _ => Ok(batch),
        }
    }

    /// Gives what the client is to be told.
    async fn note_refusal(&self, refusal: Refusal, claim: Option<&Claim>) -> Refusal {
        let is_final = |claim: &&Claim| !refusal.error.is_retriable() && self.caller.may_submit(&claim.name);
        match self.front_end.fences().ok().zip(claim.filter(is_final)) {
            Some((fences, it)) => {
                let is_for_all = it.origin.epoch != 0 || refusal == overlapped();
                fences.raise(&it.name, it.origin, it.batch.clone(), is_for_all).await.err().unwrap_or(refusal)
            }
            None => refusal,
        }
    }
}

/// By numbers that wrap at 2^31.
fn is_later(sequence: u32, other: u32) -> bool {
    (sequence.wrapping_sub(other) << 1).cast_signed() > 0
}

impl AwaitedRetry {
    /// A client sends its earliest unacknowledged batch first. So if the same one follows a gap twice, with none before
    /// it in between, the gap is of acknowledged records, as after a rollback. No retry fills that.
    fn judge_gap<T>(&mut self, Claim { name, origin, .. }: &Claim, outcome: Result<T, Refusal>) -> Result<T, Refusal> {
        let follows_gap = outcome.as_ref().is_err_and(|refusal| *refusal == out_of_turn());
        match self.behind_gap.take().filter(|(producer, _)| producer == name) {
            Some((_, sequence)) if follows_gap && sequence == origin.sequence => {
                let reason = "the stream lacks earlier records of this producer, which it does not send again; they \
                              may have been rolled back, so start a new producer";
                return Err(Refusal::new(ResponseError::ProducerFenced, reason));
            }
            Some(earlier) if follows_gap && is_later(origin.sequence, earlier.1) => self.behind_gap = Some(earlier),
            _ => self.behind_gap = follows_gap.then(|| (name.clone(), origin.sequence)),
        }
        outcome
    }

    /// Fails for a success that overtakes the retry. librdkafka would take it for the earlier batch's too, without an
    /// offset, or else give up. After the end of its connection it sends both again.
    fn check<T>(&mut self, Claim { name, origin, .. }: &Claim, outcome: &Result<T, Refusal>) -> Result<()> {
        let awaited = self.first.take().filter(|(producer, _)| producer == name);
        match (outcome, awaited) {
            (Err(refusal), None) if refusal.error.is_retriable() => self.first = Some((name.clone(), origin.sequence)),
            (Err(_), awaited) => self.first = awaited,
            (Ok(_), Some((_, sequence))) if is_later(origin.sequence, sequence) => {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into());
            }
            (Ok(_), _) => {}
        }
        Ok(())
    }
}

impl Produced {
    /// A client that wants no answer is told of a failure by the end of its connection.
    pub async fn response(
        self,
        connection: &Connection,
        awaited: &mut AwaitedRetry,
    ) -> Result<Option<ProduceResponse>> {
        let mut response = ProduceResponse::default();
        for (name, partitions) in self.topics {
            let mut topic = TopicProduceResponse::default().with_name(TopicName(name));
            for Partition { index, receipt, claim } in partitions {
                let partition = PartitionProduceResponse::default().with_index(index).with_base_offset(-1);
                let outcome = async { receipt?.offset().await }.await;
                let outcome = match claim.iter().fold(outcome, |outcome, claim| awaited.judge_gap(claim, outcome)) {
                    Err(refusal) => Err(connection.note_refusal(refusal, claim.as_ref()).await),
                    saved => saved,
                };
                claim.iter().try_for_each(|claim| awaited.check(claim, &outcome))?;
                topic.partition_responses.push(match outcome {
                    Ok(Some(offset)) => partition.with_base_offset(offset as i64),
                    Ok(None) => partition,
                    Err(refusal) if !self.wants_answer => bail!(refusal.reason),
                    Err(it) => partition.with_error_code(it.logged().code()).with_error_message(Some(it.reason.into())),
                });
            }
            response.responses.push(topic);
        }
        Ok(self.wants_answer.then_some(response))
    }
}
