//! The status of a whole site. Each stream has a watch of its own, and the site is well only if all of them are, and if
//! neither site knows of any other.

use futures_util::future::join_all;

use crate::call_error::CallError;
use crate::hosted::{Hosted, Slot};
use crate::known_streams::{DIFFER, LEFT_OUT};
use crate::papers::Papers;
use crate::watch::{Families, Finding, Health, Look, Status, StreamSummary, Summary, critical};

/// The reasons which say that some stream is beyond what the status sees.
pub const STREAM_FINDINGS: [&str; 3] = [NOT_OPEN, LEFT_OUT, DIFFER];
const NOT_OPEN: &str = "stream_not_open";
/// Every stream's watch finds these alike, if in other words.
const OF_THE_MESH: [&str; 4] = ["no_path", "no_neighbours", "not_understood", "membership_awaited"];

/// `main`'s status, with the findings of all. All are asked at once, so it takes no longer than one.
pub async fn site_status(hosted: &Hosted, papers: &Papers, look: Look) -> Status {
    let others = &hosted.slots()[1..];
    let ask = async |slot: &Slot| Ok(slot.served()?.watch.look(look).await);
    let (mains, answers) = tokio::join!(ask(&hosted.slots()[0]), join_all(others.iter().map(ask)));
    let mut site =
        mains.unwrap_or_else(|error| Status::not_open(papers, not_open(&error), matches!(look, Look::Fresh)));
    site.summary.main_health = hosted.has_several().then(|| health_alone(&site.summary));
    let mains = site.summary.findings.clone();
    for (Slot { name, .. }, answer) in others.iter().zip(answers) {
        match answer {
            Ok(status) => add_stream(&mut site.summary, &mains, name, status),
            Err::<_, CallError>(error) => {
                site.summary.insert(not_open(&error));
                site.summary.streams.insert(name.clone(), StreamSummary::not_open());
                site.summary.group.iter_mut().for_each(|group| group.include(None));
            }
        }
    }
    let access = papers.access.as_ref().and_then(|access| access.finding());
    hosted.known.findings().chain(access).for_each(|finding| site.summary.insert(finding));
    site
}

/// In Prometheus's text format.
pub async fn site_metrics(hosted: &Hosted, papers: &Papers) -> String {
    let (site, mut families) = (site_status(hosted, papers, Look::Unshown).await, Families::default());
    match hosted.main() {
        Ok(main) => main.watch.add_metrics(&site, &mut families),
        Err(_) => families.add_health(Health::Critical),
    }
    for slot in &hosted.slots()[1..] {
        families.begin_stream(&slot.name);
        match slot.served() {
            Ok(open) => open.watch.add_metrics(&open.watch.look(Look::Unshown).await, &mut families),
            Err(_) => families.add_health(Health::Critical),
        }
    }
    families.encode()
}

/// Of one stream. `main` carries the site's word on which streams there are, and that is left out.
pub(super) fn health_alone(summary: &Summary) -> Health {
    summary.findings.iter().filter(|it| !is_of_streams(it)).map(|it| it.health).max().unwrap_or(Health::Ok)
}

pub(super) fn is_of_streams(finding: &Finding) -> bool {
    [LEFT_OUT, DIFFER].contains(&finding.reason.as_str())
}

fn not_open(error: &CallError) -> Finding {
    critical(NOT_OPEN, format!("Replace no disk, since {error}."))
}

fn add_stream(site: &mut Summary, mains: &[Finding], name: &str, status: Status) {
    // What is the site's own trouble is said once.
    let is_of_mesh = |it: &Finding| OF_THE_MESH.contains(&it.reason.as_str());
    let is_of_site = |it: &Finding| is_of_mesh(it) || ["fallback", "expiring", "retired"].contains(&it.reason.as_str());
    let is_said =
        |it: &Finding| mains.iter().any(|said| said.reason == it.reason || is_of_mesh(said) && is_of_mesh(it));
    let is_repeat = |it: &Finding| it.reason.starts_with("member_") && mains.iter().any(|said| said.words == it.words);
    let news = status.summary.findings.iter().filter(|it| !(is_of_site(it) && is_said(it) || is_repeat(it)));
    for finding in news {
        let words = format!("In the stream {name}: {}", finding.words);
        site.insert(Finding { words, ..finding.clone() });
    }
    led_elsewhere(site, name, &status.summary).into_iter().for_each(|finding| site.insert(finding));
    site.group.iter_mut().for_each(|group| group.include(status.summary.group.as_ref()));
    site.streams.insert(name.to_owned(), status.into());
}

/// Only the site's leader says so, since the others see any change of leaders in either order.
fn led_elsewhere(site: &Summary, name: &str, stream: &Summary) -> Option<Finding> {
    let leader = stream.group.as_ref()?.leader.filter(|&leader| leader != site.node)?;
    let words = format!(
        "The stream {name} is not served, since {leader} leads it and this member has yet to take it over. If that \
         lasts, mend this member's copy, or pass the site on with `scree group handover --to {leader}`."
    );
    (site.group.as_ref()?.leader == Some(site.node)).then(|| critical("stream_led_elsewhere", words))
}
