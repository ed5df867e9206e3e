//! The status of a whole site. Each stream has a watch of its own, and the site is well only if all of them are, and if
//! neither site knows of any other.

use futures_util::future::join_all;

use crate::hosted::{Hosted, Slot};
use crate::known_streams::{DIFFER, LEFT_OUT};
use crate::watch::{Families, Finding, Health, Look, Status, StreamSummary, Summary, critical};

/// The reasons which say that some stream is beyond what the status sees.
pub const STREAM_FINDINGS: [&str; 3] = [NOT_OPEN, LEFT_OUT, DIFFER];
const NOT_OPEN: &str = "stream_not_open";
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
                site.summary.group.iter_mut().for_each(|group| group.include(None));
            }
        }
    }
    hosted.known.findings().for_each(|finding| site.summary.insert(finding));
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
