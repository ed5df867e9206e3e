//! The consumer is killed again and again while it reads from a real receiver.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use scree::Plan;
use scree_api::{Draft, Producer};
use scree_base::{NodeId, Topology};
use scree_net::Tcp;
use scree_node::Config;
use scree_node::courier::{Courier, Direct};

const ROUNDS: u64 = 40;
const COMMANDS_PER_ROUND: u64 = 2000;

#[tokio::test]
async fn each_command_takes_effect_once() {
    let dir = tempfile::tempdir().unwrap();
    let ([sender, receiver, _], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let channel = scree_api::connect(&sender.to_string()).await.unwrap();
    for round in 0..ROUNDS {
        let producer = Producer::start(channel.clone(), format!("round {round}"));
        for change in 1..COMMANDS_PER_ROUND {
            producer.send(format!("north {change:<500}").into()).await.unwrap();
        }
        producer.send("nonsense".into()).await.unwrap();
        producer.finish().await.unwrap();
        // Each kill comes a little later after the first commit, so they land all over the next transactions.
        consume(receiver, &path, 0, Duration::from_micros(50 * round));
    }
    let last = Producer::start(channel, "last".into());
    last.send("north 0".into()).await.unwrap();
    last.finish().await.unwrap();
    consume(receiver, &path, ROUNDS * COMMANDS_PER_ROUND + 1, Duration::ZERO);

    let database = rusqlite::Connection::open(&path).unwrap();
    let ask = |query| database.query_row(query, (), |row| row.get::<_, u64>(0)).unwrap();
    assert_eq!(ask("SELECT value FROM setpoints"), ROUNDS * (1..COMMANDS_PER_ROUND).sum::<u64>());
    assert_eq!(ask("SELECT count(*) FROM rejected"), ROUNDS);
}

#[tokio::test]
async fn a_database_is_not_carried_on_from_another_stream() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (path, mut receivers) = (dirs[0].path().join("grid.db"), Vec::new());
    for (dir, commands) in dirs.iter().zip([1, 2]) {
        let [sender, receiver, _] = start_endpoints(dir.path());
        let producer = Producer::start(scree_api::connect(&sender.to_string()).await.unwrap(), "plant".into());
        for _ in 0..commands {
            producer.send("north 1".into()).await.unwrap();
        }
        producer.finish().await.unwrap();
        receivers.push(receiver);
    }
    consume(receivers[0], &path, 1, Duration::ZERO);
    let mut consumer = consumer(receivers[1], &path).spawn().unwrap();
    let report = BufReader::new(consumer.stdout.take().unwrap()).lines().next();
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
    assert!(report.is_none(), "{report:?}");
}

#[tokio::test]
async fn a_start_confirms_what_an_earlier_run_has_applied() {
    let dir = tempfile::tempdir().unwrap();
    let ([sender, receiver, admin], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let producer = Producer::start(scree_api::connect(&sender.to_string()).await.unwrap(), "plant".into());
    producer.send("north 1".into()).await.unwrap();
    producer.finish().await.unwrap();
    consume(receiver, &path, 1, Duration::ZERO);
    let mut consumer = consumer(receiver, &path).arg("--name=grid").spawn().unwrap();
    let is_confirmed = (0..300).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        let mut status = TcpStream::connect(admin).unwrap();
        status.write_all(b"GET /status HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        std::io::read_to_string(status).unwrap().contains(r#""confirmed_through":1"#)
    });
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
    assert!(is_confirmed);
}

/// As an operator does after a rollback.
#[tokio::test]
async fn a_position_that_was_moved_back_gets_past_what_was_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let ([sender, receiver, _], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let producer = Producer::start(scree_api::connect(&sender.to_string()).await.unwrap(), "plant".into());
    producer.send("nonsense".into()).await.unwrap();
    producer.finish().await.unwrap();
    consume(receiver, &path, 1, Duration::ZERO);
    rusqlite::Connection::open(&path).unwrap().execute("UPDATE applied SET position = 0", ()).unwrap();
    consume(receiver, &path, 1, Duration::ZERO);
}

#[tokio::test]
async fn a_standby_goes_on_where_the_active_consumer_has_died_and_neither_applies_what_is_stale() {
    let dir = tempfile::tempdir().unwrap();
    let ([sender, receiver, _], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let producer = Producer::start(scree_api::connect(&sender.to_string()).await.unwrap(), "plant".into());
    let start = || consumer(receiver, &path).args(["--name=grid", "--exclusive"]).spawn().unwrap();
    let mut consumers = vec![start()];
    for round in 1..=3 {
        producer.send_draft(Draft::new("north 100").deadline(std::time::UNIX_EPOCH)).await.unwrap();
        producer.submit(Draft::new("north 1")).await.unwrap().saved().await.unwrap();
        let mut reports = BufReader::new(consumers[0].stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(reports.any(|report| report == format!("applied through {}", 2 * round)));
        consumers.extend((round < 3).then(start));
        consumers[0].kill().and_then(|()| consumers.remove(0).wait()).unwrap();
    }
    let database = rusqlite::Connection::open(&path).unwrap();
    let ask = |query| database.query_row(query, (), |row| row.get::<_, u64>(0)).unwrap();
    assert_eq!(["SELECT value FROM setpoints", "SELECT count(*) FROM stale"].map(ask), [3, 3]);

    database.execute("UPDATE fence SET token = 'higher than any'", ()).unwrap();
    producer.submit(Draft::new("north 1")).await.unwrap().saved().await.unwrap();
    let mut fenced =
        consumer(receiver, &path).args(["--name=grid", "--exclusive"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut complaints = BufReader::new(fenced.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(complaints.any(|complaint| complaint.contains("higher fencing token")));
    fenced.kill().and_then(|()| fenced.wait()).unwrap();
    assert_eq!(ask("SELECT value FROM setpoints"), 3);
}

#[tokio::test]
async fn a_consumer_waits_for_another_that_is_making_the_database() {
    let dir = tempfile::tempdir().unwrap();
    let ([_, receiver, _], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let other = rusqlite::Connection::open(&path).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    let mut consumer = consumer(receiver, &path).args(["--name=grid", "--exclusive"]).spawn().unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(other);
    let report = BufReader::new(consumer.stdout.take().unwrap()).lines().next();
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
    assert_eq!(report.unwrap().unwrap(), "applied through 0");
}

#[tokio::test]
async fn a_consumer_outlasts_another_that_is_frozen_in_a_transaction() {
    let dir = tempfile::tempdir().unwrap();
    let ([sender, receiver, _], path) = (start_endpoints(dir.path()), dir.path().join("grid.db"));
    let producer = Producer::start(scree_api::connect(&sender.to_string()).await.unwrap(), "plant".into());
    let mut consumer = consumer(receiver, &path).args(["--name=grid", "--exclusive"]).spawn().unwrap();
    let mut reports = BufReader::new(consumer.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(reports.next().unwrap(), "applied through 0");
    let frozen = rusqlite::Connection::open(&path).unwrap();
    frozen.execute_batch("BEGIN IMMEDIATE").unwrap();
    producer.submit(Draft::new("north 1")).await.unwrap().saved().await.unwrap();
    // SQLite's usual patience is 5 s.
    tokio::time::sleep(Duration::from_secs(6)).await;
    drop(frozen);
    assert!(reports.any(|report| report == "applied through 1"));
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
}

fn consumer(receiver: SocketAddr, database: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_scree-consumer"));
    command.arg(format!("--at={receiver}")).arg("--database").arg(database).stdout(Stdio::piped());
    command
}

/// Kills the consumer `delay` after it has reported `position` or a later one.
fn consume(receiver: SocketAddr, database: &Path, position: u64, delay: Duration) {
    let mut consumer = consumer(receiver, database).spawn().unwrap();
    let mut reports = BufReader::new(consumer.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(reports.any(|report| report.rsplit(' ').next().unwrap().parse::<u64>().unwrap() >= position));
    std::thread::sleep(delay);
    consumer.kill().and_then(|()| consumer.wait()).unwrap();
}

/// Runs two directly linked endpoints on threads of this process, and returns their APIs and the receiver's admin address.
fn start_endpoints(dir: &Path) -> [SocketAddr; 3] {
    // On a loopback address of their own, and below the ports that the kernel deals out, so that nobody takes them.
    static STARTS: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = [127, STARTS.fetch_add(1, Ordering::Relaxed), high, low];
    let free = [0, 1, 2, 3, 4, 5].map(|port| SocketAddr::from((host, 9400 + port)));
    let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
    let mut plan = Plan::new(topology, free[..2].to_vec(), [free[2], free[3]], [free[4], free[5]]);
    plan.stream.readers = vec!["grid".into()];
    scree::init(dir, &plan).unwrap();
    for node in plan.topology.nodes() {
        let (config, (ready, is_ready)) = (Config::load(&scree_node::config_path(dir, node)).unwrap(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            let identity = config.identity()?;
            let folders = scree_endpoint::Folders::lock(&config, scree_endpoint::lock_folders)?;
            let mut wire = Tcp::new(config.listen()?, &identity)?;
            let courier = Courier::beside(&mut wire, config.listen, Direct)?;
            scree_endpoint::run_endpoint(&config, identity, wire, courier, folders, || ready.send(()).unwrap())
        });
        is_ready.recv().unwrap_or_else(|_| thread.join().unwrap().unwrap());
    }
    [plan.apis[&NodeId::SENDER], plan.apis[&NodeId::RECEIVER], plan.admins[&NodeId::RECEIVER]]
}
