//! Says in words what is wrong. `docs/watching.md` lists the reasons.

use itertools::Itertools;
use scree_base::NodeId;
use scree_mesh::Survey;
use scree_mesh::mode::Layer;
use scree_node::expiry::Expiry;
use scree_stream::{PRODUCERS_MAX, Reason, Report, State};

use super::group::Group;
use super::spares::DisjointPaths;
pub use crate::finding::{Finding, Health, critical, warning};
use crate::gauge::Window;

/// `scree drain` waits for its end.
pub const UNCOPIED_EVIDENCE: &str = "evidence_uncopied";
/// Longer than the mesh takes to find its way round a failure.
const SILENCE_S: f32 = 1.5;
/// Exceeds the silence by more than a survey's age, so that a stall is never put down to slowness for want of news.
const STALL_S: f64 = 3.0;
/// A bulk stream's answer waits behind the backlogs of the others.
const ANSWER_S_MAX: f64 = 10.0;
/// Work in the background yields to the stream, so on a slow disk it takes far longer than a commit.
const CHORE_S_MAX: f64 = 30.0;
/// One read for a client may search a whole segment.
pub const READ_S_MAX: f64 = 10.0;
/// Since the last probe of the disk ended. That is the gap between two, and more than a commit may take.
pub const PROBE_S_MAX: f64 = 7.0;
/// A mesh that will take longer over what it has been handed is choked, however evenly it delivers.
const DELIVERY_S_MAX: f64 = 60.0;
/// A file system may call a few blocks free that it gives to nobody.
const FREE_BYTES_MIN: u64 = 64 << 10;
/// Of the spans that were lost. The rest are in the report.
const SPANS_SHOWN_MAX: usize = 3;
/// A pass through a week of the rated load takes six.
const UNSCANNED_DAYS_MAX: u64 = 14;
/// At one new name a second, this leaves five weeks.
const PRODUCERS_WARNING: usize = PRODUCERS_MAX / 4;

pub struct Facts<'a> {
    /// Findings name the sites, whichever way the stream goes.
    pub site: NodeId,
    pub report: &'a Report,
    /// With this member's name.
    pub group: Option<(NodeId, &'a Group)>,
    pub first_expiry: &'a Expiry,
    /// The sender's.
    pub window: Option<&'a Window>,
    /// Absent while the mesh loop does not run.
    pub survey: Option<&'a Survey>,
    pub disjoint_paths: Option<DisjointPaths>,
    pub ages: Ages,
    pub probe_failure: Option<&'a str>,
    pub has_anchor_moved: bool,
    pub has_uncopied_evidence: bool,
    pub disk_free_bytes: Option<u64>,
    /// The thread that the next sample waits for.
    pub awaited: &'a str,
    /// Without it the scheduled mode is no fallback.
    pub has_fast_router: bool,
    pub closed_intake: Option<Finding>,
    pub given_up: Option<Finding>,
    pub refused_readers: Option<Finding>,
    pub refused_plain_client: Option<Finding>,
    pub refused_kafka_client: Option<Finding>,
    pub lagging_readers: Option<Finding>,
}

/// Each grows by the clock alone, so a thread that hangs cannot leave good news standing.
#[derive(Clone, Copy, Default)]
pub struct Ages {
    pub sample_s: f64,
    /// Of the write that is under way, if any.
    pub commit_s: f64,
    pub chore_s: f64,
    /// Of the oldest read that is under way for a client.
    pub read_s: f64,
    pub probe_s: f64,
    /// For how long the far site has had all that this stream has sent, if it has.
    pub delivered_s: Option<f64>,
    /// For how long the far site has been heard, while this stream's end there has left a question open.
    pub unanswered_s: f64,
}

pub(super) fn is_heard(survey: &Survey) -> bool {
    survey.silence_s <= SILENCE_S
}

fn list(spans: impl Iterator<Item = (u64, u64)>) -> Option<String> {
    let spans = spans.take(SPANS_SHOWN_MAX).map(|(first, last)| format!("{first} to {last}")).join(", ");
    (!spans.is_empty()).then_some(spans)
}

impl Facts<'_> {
    /// The gravest first, and among those a cause before its effect.
    pub fn findings(&self) -> Vec<Finding> {
        if self.report.state == State::Stopped {
            let words = format!("The stream has stopped, and needs an operator: {}.", self.detail());
            return [Some(critical("stopped", words)), self.loss(), self.set_aside(), self.refused_readers.clone()]
                .into_iter()
                .flatten()
                .collect();
        }
        let hold_up = self.stuck().or_else(|| match self.group {
            Some((own, group)) if group.leader != Some(own) => group.no_leader(own),
            _ => self.silence().or_else(|| self.catching_up()).or_else(|| self.stall()).or_else(|| self.far_stream()),
        });
        let first = [
            self.storage().or_else(|| self.full_disk()),
            self.hung_disk(),
            self.refused_far_end(),
            hold_up,
            self.closed_intake.clone().or_else(|| self.refusal()),
            self.loss(),
            self.unreadable(),
            self.unproven(),
            self.set_aside(),
            self.refused_readers.clone(),
            self.given_up.clone(),
            self.refused_plain_client.clone(),
            self.refused_kafka_client.clone(),
            self.lagging_readers.clone(),
        ];
        let last = [
            self.one_copy(),
            self.flawed(),
            self.no_parity(),
            self.old_scan(),
            self.uncopied_evidence(),
            self.moved_anchor(),
            self.fallback(),
            self.few_paths(),
            self.expiry(),
            self.names(),
        ];
        let own: Vec<Finding> = first.iter().chain(&last).flatten().cloned().collect();
        let of_members = self.group.into_iter().flat_map(|(node, group)| group.findings(node, &own));
        let all = first.into_iter().flatten().chain(of_members).chain(last.into_iter().flatten());
        all.sorted_by_key(|finding| std::cmp::Reverse(finding.health)).collect()
    }

    fn storage(&self) -> Option<Finding> {
        let failure = self.report.detail.as_deref().filter(|_| self.report.state == State::StorageFailed);
        if let Some(detail) = failure.or(self.probe_failure) {
            let advice = "Make room, in bytes and in inodes, or mend it, and the stream resumes by itself.";
            return Some(critical(
                "storage_failed",
                format!("This endpoint's disk takes no writes: {detail}. {advice}"),
            ));
        }
        Some(warning("upkeep_failed", format!("The stream goes on, but the log's {}.", self.report.detail.as_ref()?)))
    }

    /// Nothing fails while the stream is idle, but this member could not stand in for another for long.
    fn full_disk(&self) -> Option<Finding> {
        self.group.and(self.disk_free_bytes).filter(|&bytes| bytes < FREE_BYTES_MIN)?;
        Some(warning("disk_full", "This member's disk is full, and will soon refuse messages. Make room.".to_owned()))
    }

    fn refused_far_end(&self) -> Option<Finding> {
        let far_end = self.far_site();
        let cause = match self.report.is_far_roster_old {
            true => {
                "its members run under an earlier charter. Give them the newest, or stop them if they were replaced"
            }
            false => "its key has served with another anchor. See its status",
        };
        let words = format!("A {far_end} was refused, since {cause}.");
        self.report.has_refused_far_end.then(|| critical("far_end_refused", words))
    }

    fn moved_anchor(&self) -> Option<Finding> {
        let words = "The anchor's folder has left the disk that it was on, and may not outlast the data. \
                     Mount that disk again, and restart this endpoint.";
        self.has_anchor_moved.then(|| warning("anchor_moved", words.to_owned()))
    }

    fn hung_disk(&self) -> Option<Finding> {
        let Ages { commit_s, chore_s, read_s, probe_s, .. } = self.ages;
        let end = self.site;
        if commit_s > STALL_S {
            let cause = format!("the {end}'s disk has yet to finish a write");
            return Some(critical("disk_hangs", format!("Nothing new can be saved: after {commit_s:.0} s, {cause}.")));
        }
        if read_s > READ_S_MAX {
            let cause = format!("the {end}'s disk has yet to finish a read");
            return Some(critical("disk_hangs", format!("A client is held up: after {read_s:.0} s, {cause}.")));
        }
        if probe_s > PROBE_S_MAX {
            return Some(critical(
                "disk_hangs",
                format!("The {end}'s disk has not answered a probe for {probe_s:.0} s."),
            ));
        }
        let words = format!("One step of the log's upkeep has taken {chore_s:.0} s. Check the {end}'s disk.");
        (chore_s > CHORE_S_MAX).then(|| warning("upkeep_hangs", words))
    }

    /// The survey is then too old to go by.
    fn stuck(&self) -> Option<Finding> {
        let sample_s = Some(self.ages.sample_s).filter(|&sample_s| sample_s > STALL_S)?;
        let silence = format!("This endpoint's thread for the {} has not answered for {sample_s:.0} s", self.awaited);
        Some(critical("stuck", format!("{silence}. Check the machine's load, and restart the endpoint if this lasts.")))
    }

    fn silence(&self) -> Option<Finding> {
        let Survey { silence_s, misheard, neighbours_up, .. } = *self.survey.filter(|survey| !is_heard(survey))?;
        let far_end = self.far_site();
        let silence = format!("The {far_end} has not been heard for {silence_s:.0} s");
        if misheard {
            let cause = "It runs another version, or its charter lacks this endpoint's key.";
            let words = format!("The {far_end}'s packets arrive, and do not open. {cause}");
            return Some(critical("not_understood", words));
        }
        // The receiver does not test its own links.
        Some(if neighbours_up == 0 && self.site == NodeId::SENDER {
            let advice = "Either this site's network is down, or this endpoint's key has been retired.";
            critical("no_neighbours", format!("{silence}, and no neighbouring relay answers. {advice}"))
        } else {
            let cause = "Either it is down, or no path of honest relays and live links is left, \
                         or an endpoint runs with a retired key.";
            critical("no_path", format!("{silence}. {cause}"))
        })
    }

    fn catching_up(&self) -> Option<Finding> {
        let meanwhile = if self.is_sender() { "refuses messages" } else { "may hold its readers" };
        (self.report.state == State::CatchingUp).then(|| {
            let words = format!("This endpoint {meanwhile} until it has caught up with the other.");
            critical("catching_up", format!("{words} If this lasts, see the other's status."))
        })
    }

    /// Goes by how far the oldest message has got: to this disk, across the mesh, to the far disk.
    fn stall(&self) -> Option<Finding> {
        let is_working = self.report.state == State::Running && self.ages.commit_s <= STALL_S;
        let window = self.window.filter(|window| window.oldest_s > STALL_S && is_working)?;
        let stall = format!("Nothing has been saved for {:.0} s", window.stalled_s);
        let (own, far) = (self.site, self.far_site());
        let trickle = format!("the {far} answers, but hardly any data gets through the mesh");
        Some(if window.stalled_s <= STALL_S {
            match self.delivery_s().filter(|&delivery_s| delivery_s > DELIVERY_S_MAX) {
                Some(delivery_s) => critical("trickle", format!("What waits will take {delivery_s:.0} s: {trickle}.")),
                None => {
                    let lag = format!("The stream is {:.0} s behind", window.oldest_s);
                    warning("behind", format!("{lag}: the mesh or a disk takes less than the producers offer."))
                }
            }
        } else if self.report.synced_through == self.report.saved_through {
            critical("disk_hangs", format!("{stall}: the {own}'s disk has yet to finish a write."))
        } else if self.survey.and(Some(self.ages.delivered_s))?.is_none() {
            critical("trickle", format!("{stall}: {trickle}."))
        } else if self.ages.delivered_s >= Some(STALL_S) {
            let cause =
                format!("the {far} has the messages, but signs no receipt. Its disk may be full; see its status");
            critical("receiver_not_saving", format!("{stall}: {cause}."))
        } else {
            critical("awaiting_receipt", format!("{stall}, and the messages have only just reached the {far}."))
        })
    }

    /// The survey counts the bytes of all streams.
    fn delivery_s(&self) -> Option<f64> {
        let window = self.window?;
        Some((self.survey?.undelivered_bytes as u64).min(window.bytes) as f64 / window.saved_bytes_per_s?)
    }

    fn far_stream(&self) -> Option<Finding> {
        let (far, unanswered_s) = (self.far_site(), Some(self.ages.unanswered_s).filter(|&it| it > ANSWER_S_MAX)?);
        let silence = format!("The {far} is heard, but has not answered in this stream for {unanswered_s:.0} s.");
        Some(critical("far_stream_silent", format!("{silence} It may be unable to open the stream; see its status.")))
    }

    fn refusal(&self) -> Option<Finding> {
        let window = self.window?;
        if window.refusal(Reason::WindowFull).is_some() || window.share() >= 1.0 {
            let fill = format!("{} wait to be saved", window.messages);
            return Some(critical("window_full", format!("Messages are refused because the window is full: {fill}.")));
        }
        if let Some(detail) = window.refusal(Reason::TooLarge) {
            return Some(warning("too_large", format!("A producer was refused for sending too much: {detail}.")));
        }
        let kinds =
            [(Reason::Conflict, "conflict"), (Reason::Unverifiable, "unverifiable"), (Reason::Forgotten, "forgotten")];
        if let Some((detail, name)) = kinds.iter().find_map(|&(reason, name)| Some((window.refusal(reason)?, name))) {
            return Some(warning(name, format!("A producer was refused: {detail}.")));
        }
        let detail = window.refusal(Reason::OutOfSequence)?;
        Some(warning("out_of_sequence", format!("A producer was refused for skipping a number: {detail}.")))
    }

    fn loss(&self) -> Option<Finding> {
        let spans = list(self.report.lost.iter().map(|span| (span.first, span.last)))?;
        let count = self.report.lost_messages;
        Some(warning(
            "data_lost",
            format!("{count} saved messages are lost, and on neither disk, among them positions {spans}."),
        ))
    }

    fn unreadable(&self) -> Option<Finding> {
        let (count, first) = (self.report.unreadable.positions(), self.report.unreadable.iter().next()?);
        let found =
            format!("The only disk that may have {count} saved messages gives read errors, as at positions {first}.");
        let advice =
            "Mend it, and replace neither end's. If this lasts, see \"Saved messages unreadable\" in docs/recovery.md.";
        Some(warning("data_unreadable", format!("{found} {advice}")))
    }

    fn unproven(&self) -> Option<Finding> {
        let spans = list(self.report.unproven.iter().map(|span| (span.first, span.last)))?;
        let found = format!("Positions {spans} are unproven: a gap cuts their only copy off from the stream.");
        let advice = "Replace no disk. Put the missing files back, or run `scree vouch FIRST LAST`: see \"Saved messages \
                      unproven\" in docs/recovery.md.";
        Some(warning("data_unproven", format!("{found} {advice}")))
    }

    fn set_aside(&self) -> Option<Finding> {
        let spans = list(self.report.set_aside.iter().map(|span| (span.first, span.last)))?;
        let found = format!(
            "Messages that may have been accepted are set aside, and the stream may lack them: positions {spans}."
        );
        let remedy = match self.is_sender() {
            true => {
                "list them with `scree salvage`, and bring in those still wanted with `scree salvage --submit`. Run \
                     both on that machine, with its --config"
            }
            false => "have the producers resend, and move the `.aside` files out of the data folder",
        };
        let words = format!("{found} If this outlasts the catching up, {remedy}.");
        Some(warning("set_aside", words))
    }

    /// A mesh that is cut has its own finding.
    fn fallback(&self) -> Option<Finding> {
        let Survey { layer, silence_s, .. } = *self.survey.filter(|_| self.has_fast_router)?;
        let words = || format!("The fast router has not kept up, so {layer} carries the stream. Waits are longer.");
        (layer != Layer::Fast && silence_s <= SILENCE_S).then(|| warning("fallback", words()))
    }

    fn few_paths(&self) -> Option<Finding> {
        self.survey.filter(|survey| survey.silence_s <= SILENCE_S)?;
        let (count, wanted) = (self.disjoint_paths?.count, self.disjoint_paths?.short_of?);
        let risk = match count {
            0 | 1 => "One more relay".to_owned(),
            count => format!("{count} more relays"),
        };
        let found = format!("Of {wanted} disjoint paths that the stream should have, {count} lately worked.");
        Some(warning("few_paths", format!("{found} {risk} may cut it. `scree fleet` shows which ones are silent.")))
    }

    fn one_copy(&self) -> Option<Finding> {
        let words = "Some saved messages may be on one disk alone. Replace neither disk until the backfill has ended.";
        let Report { only_one_copy, state, missing, lost, .. } = self.report;
        // A catch-up implies one copy, and is only worth a second finding if there is a known hole.
        let is_backfilling = *only_one_copy && (*state != State::CatchingUp || !missing.without(lost).is_empty());
        is_backfilling.then(|| warning("one_copy", words.to_owned()))
    }

    fn flawed(&self) -> Option<Finding> {
        let spans = list(self.report.flawed.iter().map(|span| (span.first, span.last)))?;
        let found =
            format!("The log's files with positions {spans} have rotted, and are whole only with their parity.");
        let advice = "Replace no disk until they are written anew. If this lasts, make room for two log files.";
        Some(warning("file_flawed", format!("{found} {advice}")))
    }

    fn no_parity(&self) -> Option<Finding> {
        let bytes = self.report.lacks_room_for_parity.then_some(self.report.bytes_without_parity)?;
        let found =
            format!("The disk has no room for the parity of {bytes} bytes of the log, so rot there needs a backfill.");
        Some(warning("no_room_for_parity", format!("{found} Make room, or lower `keep_bytes`.")))
    }

    fn old_scan(&self) -> Option<Finding> {
        let days = Some(self.report.unscanned_hours / 24).filter(|&days| days >= UNSCANNED_DAYS_MAX)?;
        let found = format!(
            "The log has not been read as a whole for {days} days, so it may have damage that nothing has found."
        );
        Some(warning("scan_overdue", format!("{found} Run `scree scan` before you replace the other end's disk.")))
    }

    fn uncopied_evidence(&self) -> Option<Finding> {
        let advice = "Give up this site only once it has it, or after you have fetched what `/exclusions` lists.";
        let words = format!("The {} may lack the newest evidence. {advice}", self.far_site());
        let leads = self.group.is_none_or(|(own, group)| group.leader == Some(own));
        (self.has_uncopied_evidence && leads).then(|| warning(UNCOPIED_EVIDENCE, words))
    }

    fn expiry(&self) -> Option<Finding> {
        self.first_expiry.is_near().then(|| warning("expiring", format!("Renewal is due: {}.", self.first_expiry)))
    }

    fn names(&self) -> Option<Finding> {
        let names = Some(self.report.permanent_producers).filter(|&names| names >= PRODUCERS_WARNING)?;
        let fill =
            format!("The stream keeps {names} producers' names for good, and refuses new ones at {PRODUCERS_MAX}.");
        Some(warning("many_names", format!("{fill} Have programs reuse or date their names, and check the clocks.")))
    }

    fn far_site(&self) -> NodeId {
        if self.site == NodeId::SENDER { NodeId::RECEIVER } else { NodeId::SENDER }
    }

    fn is_sender(&self) -> bool {
        self.window.is_some()
    }

    fn detail(&self) -> &str {
        self.report.detail.as_deref().unwrap_or_default()
    }
}

/// The words may quote a client, and end up on a terminal.
#[cfg(test)]
mod tests {
    use super::*;

    fn running() -> Report {
        Report { state: State::Running, ..Report::default() }
    }

    fn reasons(report: Report, window: Option<&Window>, survey: Option<&Survey>, ages: Ages) -> String {
        let (report, first_expiry) = (&report, &Expiry { unix_s: u32::MAX.into(), what: String::new() });
        let facts = Facts {
            site: NodeId::SENDER,
            report,
            group: None,
            first_expiry,
            window,
            survey,
            disjoint_paths: None,
            ages,
            probe_failure: None,
            has_anchor_moved: false,
            has_uncopied_evidence: false,
            disk_free_bytes: None,
            awaited: "mesh",
            has_fast_router: true,
            closed_intake: None,
            given_up: None,
            refused_readers: None,
            refused_plain_client: None,
            refused_kafka_client: None,
            lagging_readers: None,
        };
        facts.findings().into_iter().map(|finding| finding.reason).join(" ")
    }

    #[test]
    fn names_that_are_kept_for_good_raise_a_warning_weeks_before_the_limit() {
        let reasons =
            |permanent_producers| reasons(Report { permanent_producers, ..running() }, None, None, Ages::default());
        assert_eq!([reasons(1_000_000), reasons(PRODUCERS_MAX - 35 * 24 * 3600)], ["", "many_names"]);
    }

    #[test]
    fn one_copy_is_still_named_when_its_disk_fills() {
        let report = Report {
            state: State::StorageFailed,
            detail: Some("full".into()),
            only_one_copy: true,
            ..Report::default()
        };
        assert_eq!(reasons(report, None, None, Ages::default()), "storage_failed one_copy");
    }

    #[test]
    fn a_copy_that_rot_could_take_unseen_is_a_warning() {
        let flawed = scree_log::Spans::from_iter([scree_log::Span::new(1, 9)]);
        let reports = [
            Report { unscanned_hours: 6 * 24, bytes_without_parity: 1 << 40, ..running() },
            Report { unscanned_hours: 14 * 24, ..running() },
            Report { lacks_room_for_parity: true, ..running() },
            Report { flawed, ..running() },
        ];
        let reasons = reports.map(|report| reasons(report, None, None, Ages::default()));
        assert_eq!(reasons, ["", "scan_overdue", "no_room_for_parity", "file_flawed"]);
    }

    #[test]
    fn upkeep_that_does_not_end_is_a_warning() {
        let reasons = |chore_s| reasons(running(), None, None, Ages { chore_s, ..Ages::default() });
        assert_eq!([reasons(5.0), reasons(60.0)], ["", "upkeep_hangs"]);
    }

    #[test]
    fn the_receivers_disk_is_not_blamed_while_a_receipt_may_be_under_way() {
        let mut window = Window::default();
        (window.oldest_s, window.stalled_s, window.messages_max, window.bytes_max) = (20.0, 20.0, 10, 10);
        let survey = crate::driver::tests::fresh_survey();
        let reasons = |delivered_s| {
            let report = Report { synced_through: 1, ..running() };
            reasons(report, Some(&window), Some(&survey), Ages { delivered_s, ..Ages::default() })
        };
        assert_eq!([reasons(Some(1.0)), reasons(Some(4.0))], ["awaiting_receipt", "receiver_not_saving"]);
    }

    #[test]
    fn the_backlog_of_another_stream_is_not_taken_for_this_ones() {
        let survey = Survey { undelivered_bytes: 1 << 30, ..crate::driver::tests::fresh_survey() };
        let reasons = |stalled_s, delivered_s| {
            let mut window = Window::default();
            (window.oldest_s, window.stalled_s, window.messages_max, window.bytes_max) = (20.0, stalled_s, 10, 1000);
            (window.bytes, window.saved_bytes_per_s) = (100, Some(50.0));
            let report = Report { synced_through: 1, ..running() };
            reasons(report, Some(&window), Some(&survey), Ages { delivered_s, ..Ages::default() })
        };
        let found = [reasons(1.0, None), reasons(20.0, Some(4.0)), reasons(20.0, None)];
        assert_eq!(found, ["behind", "receiver_not_saving", "trickle"]);
    }
}
