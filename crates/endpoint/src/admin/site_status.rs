//! The status of a whole site. Each stream has a watch of its own, and the site is well only if all of them are, and if
//! neither site knows of any other.

use futures_util::future::join_all;
use itertools::Itertools;

use crate::hosted::{Hosted, Slot};
use crate::watch::{Families, Finding, Health, Look, Status, StreamSummary, Summary, critical, warning};

/// The reasons which say that some stream is beyond what the status sees.
pub const STREAM_FINDINGS: [&str; 3] = [NOT_OPEN, LEFT_OUT, DIFFER];
const NOT_OPEN: &str = "stream_not_open";
const LEFT_OUT: &str = "stream_left_out";
const DIFFER: &str = "streams_differ";
/// Every stream's watch finds these alike, if in other words.
const OF_THE_MESH: [&str; 3] = ["no_path", "no_neighbours", "not_understood"];

/// `main`'s status, with the findings of all. All are asked at once, so it takes no longer than one.
pub async fn site_status(hosted: &Hosted, look: Look) -> Status {
    let others = &hosted.slots()[1..];
    let ask = async |slot: &Slot| Ok(slot.served()?.watch.look(look).await);
    let (mut site, answers) = tokio::join!(hosted.main().watch.look(look), join_all(others.iter().map(ask)));
    site.summary.main_health = hosted.has_several().then_some(site.summary.health);
    let mains = site.summary.findings.clone();
    for (Slot { name, .. }, answer) in others.iter().zip(answers) {
        match answer {
            Ok(status) => add_stream(&mut site.summary, &mains, name, status),
            Err::<_, crate::call_error::CallError>(error) => {
                site.summary.insert(critical(NOT_OPEN, format!("Replace no disk, since {error}.")));
                site.summary.streams.insert(name.clone(), StreamSummary::not_open());
            }
        }
    }
    left_out(hosted).into_iter().chain(difference(hosted)).for_each(|finding| site.summary.insert(finding));
    site
}

/// In Prometheus's text format.
pub async fn site_metrics(hosted: &Hosted) -> String {
    let (site, mut families) = (site_status(hosted, Look::Unshown).await, Families::default());
    hosted.main().watch.add_metrics(&site, &mut families);
    for slot in &hosted.slots()[1..] {
        families.begin_stream(&slot.name);
        match slot.served() {
            Ok(open) => open.watch.add_metrics(&open.watch.look(Look::Unshown).await, &mut families),
            Err(_) => families.add_health(Health::Critical),
        }
    }
    families.encode()
}

fn add_stream(site: &mut Summary, mains: &[Finding], name: &str, status: Status) {
    // What is the site's own trouble is said once.
    let is_of_mesh = |it: &Finding| OF_THE_MESH.contains(&it.reason.as_str());
    let is_of_site = |it: &Finding| is_of_mesh(it) || ["fallback", "expiring", "retired"].contains(&it.reason.as_str());
    let is_said =
        |it: &Finding| mains.iter().any(|said| said.reason == it.reason || is_of_mesh(said) && is_of_mesh(it));
    for finding in status.summary.findings.iter().filter(|it| !(is_of_site(it) && is_said(it))) {
        let words = format!("In the stream {name}: {}", finding.words);
        site.insert(Finding { words, ..finding.clone() });
    }
    site.streams.insert(name.to_owned(), status.into());
}

fn left_out(hosted: &Hosted) -> Option<Finding> {
    let names = Some(hosted.left_out().iter().join(", ")).filter(|names| !names.is_empty())?;
    let remedy = "Put each back under [endpoint.streams] and restart, or see \"Removing a stream\" in docs/streams.md.";
    Some(warning(
        LEFT_OUT,
        format!("The config leaves out streams that this site has had: {names}. Replace no disk. {remedy}"),
    ))
}

/// If the sites know equally many, and each of this one's is well, then they know the same.
fn difference(hosted: &Hosted) -> Option<Finding> {
    let (own, far) = (hosted.known_streams(), hosted.far_streams()?);
    let found = format!("The sites differ in their streams: this one knows of {own}, and the other of {far}.");
    let remedy = "Replace no disk. Give both the same [endpoint.streams], and restart the one that you change.";
    (own != far).then(|| warning(DIFFER, format!("{found} {remedy}")))
}
