//! Where `scree salvage` offers messages that another sender had accepted. Only an operator may give them their old times.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::put;
use axum::{Json, Router};
use scree_kafka::FrontEnd;
use scree_stream::salvage::{Attempt, Offer, Reply};
use scree_stream::{RETRYING_SUFFIX, Store};

use super::Failure;
use super::group::refuse_browsers;
use crate::driver::{Driver, Role};
use crate::intake_switch::IntakeSwitch;

/// One exchange, and the longest request that a producer can have made.
const BODY_BYTES_MAX: usize = 64 << 20;
/// Between two steps of a lookup, which leaves the disk to the stream.
const LOOKUP_GAP: Duration = Duration::from_millis(10);

pub struct Entrance<R> {
    pub driver: Arc<Driver<R>>,
    pub store: Store,
    pub intake: Arc<IntakeSwitch>,
    pub kafka: Option<Arc<FrontEnd>>,
}

impl<R: Role> Entrance<R> {
    pub fn routes(self) -> Router {
        Router::new()
            .route("/salvage", put(Self::take))
            .route_layer(map_request(refuse_browsers))
            .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
            .with_state(Arc::new(self))
    }

    /// It ends at messages that are not taken, so that no later ones overtake them.
    async fn take(State(entrance): State<Arc<Self>>, body: Bytes) -> Result<Json<Vec<Reply>>, Failure> {
        let malformed = |_| (StatusCode::BAD_REQUEST, "these are no offers of `scree salvage`\n".to_owned());
        let mut replies = Vec::new();
        for offer in scree_base::decode::<Vec<Offer>>(&body).map_err(malformed)? {
            let is_question = offer.is_question();
            replies.push(entrance.clone().answer(offer).await);
            if !is_question && replies.last() != Some(&Reply::Taken) {
                break;
            }
            tokio::task::consume_budget().await;
        }
        Ok(Json(replies))
    }

    async fn answer(self: Arc<Self>, offer: Offer) -> Reply {
        if let Some(objection) =
            Some(&offer).filter(|it| !it.is_question()).and_then(|it| self.fence(it, it.last_seq()))
        {
            return objection;
        }
        let mut attempt = Attempt::new(offer);
        loop {
            match self.poll(&mut attempt) {
                Some(Reply::Short(saved)) => {
                    return self.fence(&attempt.offer, saved.seq + 1).unwrap_or(Reply::Short(saved));
                }
                Some(reply) => return reply,
                None => tokio::time::sleep(LOOKUP_GAP).await,
            }
            let entrance = self.clone();
            let look_up = move || entrance.driver.time_read(|| attempt.look_up(&entrance.store)).map(|()| attempt);
            attempt = match tokio::task::spawn_blocking(look_up).await.unwrap_or_else(|panic| Err(panic.into())) {
                Ok(attempt) => attempt,
                Err(error) => return Reply::Later(format!("the sender's log cannot be read: {error}")),
            };
        }
    }

    fn poll(&self, attempt: &mut Attempt) -> Option<Reply> {
        self.driver.drive(|role, _| {
            let is_closed = self.intake.is_closed(&role.leadership().seated);
            let Some(sender) = role.sender_mut() else {
                return Some(Reply::Later("this is no sender that leads".to_owned()));
            };
            sender.set_closed(is_closed);
            let reply = attempt.poll(sender);
            sender.set_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            reply
        })
    }

    /// A Kafka producer that was told of a failure may have sent that record again, under another name.
    fn fence(&self, offer: &Offer, seq: u64) -> Option<Reply> {
        if !offer.producer.ends_with(RETRYING_SUFFIX) {
            return None;
        }
        let Some(kafka) = &self.kafka else {
            let words = "only a sender with [endpoint.kafka] knows whether this Kafka producer was told of a failure";
            return Some(Reply::Refused(words.to_owned()));
        };
        match kafka.has_failed(&offer.producer, seq) {
            Some(has_failed) => has_failed.then_some(Reply::Fenced),
            None => Some(Reply::Later("the sender has yet to hear which Kafka producers have failed".to_owned())),
        }
    }
}
