//! Messages age only while their own stream is served, whatever the site's other streams do.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use super::{STREAMS, init, leave_out, read, save};
use crate::mesh::wait_until;

const KEEP: Duration = Duration::from_secs(20);

/// The site answers in the mesh throughout. Its empty folder then takes over the sender's ages.
#[test]
fn the_time_that_a_site_runs_without_a_stream_is_no_age() {
    let (mut mesh, (name, from, to)) = (init(), STREAMS[2]);
    for site in [from, to] {
        mesh.configure(site, |config| {
            let own = &mut config.endpoint.as_mut().unwrap().streams.get_mut(name).unwrap().stream;
            (own.keep_seconds, own.segment_bytes) = (Some(KEEP.as_secs()), 1 << 10);
        });
    }
    mesh.start_all();
    mesh.succeed(&format!("send --stream {name} --to {}", mesh.api(from)), &format!("{}\n", "x".repeat(2000)));
    save(&mesh, from, name, 1);
    let own = leave_out(&mut mesh, to, name);
    sleep(KEEP + Duration::from_secs(3));
    mesh.kill(to);
    fs::remove_dir_all(mesh.path(&format!("{to}/data/stream-{name}"))).unwrap();
    mesh.configure(to, |config| config.endpoint.as_mut().unwrap().streams.extend([(name.into(), own)]));
    mesh.start(to);
    wait_until("it is backfilled", || mesh.run(&format!("status {}", mesh.at(&[to])), "").status.success());
    sleep(Duration::from_secs(1));
    assert_eq!(read(&mesh, to, name).unwrap().len(), 2);
}
