//! The relays: all at a glance, where they lie, and one in full.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use scree_base::{Label, Labels, NodeId, Topology};
use scree_mesh::{Exclusion, RelaySurvey, Standing, Survey};
use scree_node::census::{Contact, Row};
use scree_node::checkup;
use serde::Serialize;

use super::{Admin, Entry, Failure};
use crate::driver::Role;

/// Each takes a read from disk and some signature checks. `/exclusions` has them all.
const OFFENCES_SHOWN_MAX: usize = 5;

/// By node: how many more links it is from the sender than from the receiver. `None` if it is cut off from either.
pub struct Places(Vec<Option<i32>>);

#[derive(Serialize)]
struct Relays<'a> {
    #[serde(flatten)]
    survey: &'a Survey,
    states: BTreeMap<NodeId, checkup::State>,
}

#[derive(Serialize)]
pub struct Layout {
    relays: usize,
    /// Of the relays in `/relays`, which are not all in a huge mesh.
    places: BTreeMap<NodeId, Option<i32>>,
    labels: Labels,
}

#[derive(Serialize)]
pub struct Dossier {
    state: checkup::State,
    /// Absent for a relay outside the part of a huge mesh that is in use.
    #[serde(flatten)]
    survey: Option<RelaySurvey>,
    label: Option<Label>,
    #[serde(flatten)]
    contact: Contact,
    reason: &'static str,
    exclusions: usize,
    /// The newest first.
    offences: Vec<Offence>,
}

#[derive(Serialize)]
struct Offence {
    #[serde(flatten)]
    entry: Entry,
    words: String,
}

impl<R: Role> Admin<R> {
    pub(super) async fn relays(State(admin): State<Arc<Self>>) -> Result<Response, Failure> {
        let survey = admin.survey()?;
        let relays = || survey.relays.iter().map(|it| it.relay);
        let states = relays().zip(admin.watch.relay_states(relays()).await).collect();
        Ok(Json(Relays { survey: &survey, states }).into_response())
    }

    pub(super) async fn layout(State(admin): State<Arc<Self>>) -> Result<Json<Layout>, Failure> {
        let (charter, mut known) = (admin.papers.charter(), admin.places.lock().await);
        known.take_if(|(serial, _)| *serial != charter.edition.serial);
        let topology = charter.topology.as_ref().expect("an endpoint's charter has the topology");
        let find = || Places::find(topology);
        let (_, Places(places)) =
            known.get_or_insert_with(|| (charter.edition.serial, tokio::task::block_in_place(find)));
        let place = |&RelaySurvey { relay, .. }: &RelaySurvey| (relay, places.get(relay.index()).copied().flatten());
        let places = BTreeMap::from_iter(admin.survey()?.relays.iter().map(place));
        let relays = topology.linked_relays().count();
        Ok(Json(Layout { relays, labels: admin.papers.labels().only(places.keys().copied()), places }))
    }

    pub(super) async fn fleet(State(admin): State<Arc<Self>>) -> Json<Vec<Row>> {
        Json(admin.watch.fleet().await)
    }

    pub(super) async fn call_fleet(
        State(admin): State<Arc<Self>>,
        method: axum::http::Method,
    ) -> Result<Json<u64>, Failure> {
        admin
            .watch
            .call_fleet(!method.is_safe())
            .await
            .map(Json)
            .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n")))
    }

    pub(super) async fn labels(State(admin): State<Arc<Self>>) -> Response {
        Json(&*admin.papers.labels()).into_response()
    }

    pub(super) async fn relay(
        State(admin): State<Arc<Self>>,
        Path(name): Path<String>,
    ) -> Result<Json<Dossier>, Failure> {
        let (labels, unknown) =
            (admin.papers.labels(), (StatusCode::NOT_FOUND, format!("nothing is known of {name}\n")));
        let Some(name) = labels.find(&name) else { return Err(unknown) };
        let survey = admin.survey()?.relays.iter().find(|survey| survey.relay == name).cloned();
        let key = admin.papers.charter().keys(name).map(|keys| keys.signing);
        let exclusions: Vec<_> = admin.exclusions.recent().into_iter().filter(|entry| Some(entry.key) == key).collect();
        let state = admin.watch.relay_states([name].into_iter()).await[0];
        if survey.is_none() && exclusions.is_empty() && state == checkup::State::Unknown {
            return Err(unknown);
        }
        let mut offences = Vec::new();
        for exclusion in exclusions.iter().rev().take(OFFENCES_SHOWN_MAX) {
            offences.push(admin.offence(exclusion).await?);
        }
        let reason = survey.as_ref().map_or("It lies outside the part of the mesh that routes are planned in.", reason);
        Ok(Json(Dossier {
            state,
            contact: admin.watch.contact(name).await,
            label: labels.0.get(&name).cloned(),
            reason,
            survey,
            exclusions: exclusions.len(),
            offences,
        }))
    }

    /// The words come from the evidence itself, checked once more.
    async fn offence(&self, exclusion: &Exclusion) -> Result<Offence, Failure> {
        let words = match self.read_evidence(&exclusion.id()).await?.verify(self.papers.charter().signer()) {
            Ok(verdict) => format!("Its key signed {}", verdict.offence),
            Err(error) => format!("The evidence does not hold: {error}."),
        };
        Ok(Offence { entry: Entry::new(exclusion, &self.papers.labels()), words })
    }
}

impl Places {
    fn find(topology: &Topology) -> Places {
        let neighbours = topology.neighbours();
        let [from_sender, from_receiver] =
            [NodeId::SENDER, NodeId::RECEIVER].map(|end| Topology::hops_from(end, &neighbours));
        Places(
            from_sender.into_iter().zip(from_receiver).map(|(one, other)| Some(one? as i32 - other? as i32)).collect(),
        )
    }
}

fn reason(survey: &RelaySurvey) -> &'static str {
    match survey.standing {
        Standing::Trusted => "It delivered what it was last given, and no recent loss points to it.",
        Standing::Untried if survey.counts.delivered == 0 => "It has not delivered a packet since the sender started.",
        Standing::Untried => "It has delivered packets, but too long ago or too few to be trusted.",
        Standing::Avoided if survey.suspected => {
            "It is suspected of dropping packets: no outage explains them, and no relay's word is needed. That is no proof."
        }
        Standing::Avoided if !survey.suspected_set.is_empty() => {
            "Drops point to it, but only on other relays' word. It drops packets or lies, or else some of them do."
        }
        Standing::Avoided => "Packets were lost or held up at it or next to it. It is not suspected, and this fades.",
        Standing::Excluded => {
            "Its key signed what no honest relay would. That makes it dear, most of all just after a conviction."
        }
        Standing::OnParole => {
            "It is excluded, but it delivers, and the stream needs it or its conviction is one of many old ones."
        }
    }
}
