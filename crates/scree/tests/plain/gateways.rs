//! What a consumer learns from the commands before it acts: age, liveness, and whether it is the active one.

use std::fs::{self, File};
use std::io::Write;

use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use scree_api::v1::{PollRequest, ReadRequest};
use scree_api::{Reader, ReaderClient};
use serde_json::{Value, json};

use crate::clients::channel;
use crate::groups::{RECEIVERS, SENDERS};
use crate::mesh::{Mesh, PATIENCE, Process, wait_until};
use crate::storage::replace_disk;

/// Copies its lines to one file, and prints the marks that the test adds to another.
const RECORDER: &str = r#"exec 3<&0; cat <&3 >> "$0" & exec tail --lines=+1 --follow --sleep-interval=0.05 "$1""#;

/// `scree read --follow --json`
struct Gateway {
    process: Process,
    output: tempfile::NamedTempFile,
    answers: tempfile::NamedTempFile,
}

impl Gateway {
    fn start(mesh: &Mesh, options: &str) -> Gateway {
        let [output, answers] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let mut read = mesh.command(&format!("read -f --json {options}"));
        if options.contains("--exclusive") {
            read.args(["--batch", "100", "--exec", "sh", "-c", RECORDER]).args([output.path(), answers.path()]);
        }
        Gateway { process: Process(read.stdout(File::create(&output).unwrap()).spawn().unwrap()), output, answers }
    }

    /// After a restart of the receiver, no further line comes before this.
    fn answer(&self, mark: &str) {
        self.answers.as_file().write_all(format!("{mark}\n").as_bytes()).unwrap();
    }

    fn lines(&self) -> Vec<Value> {
        fs::read_to_string(&self.output).unwrap().lines().map_while(|line| serde_json::from_str(line).ok()).collect()
    }

    #[track_caller]
    fn await_last(&self, holds: impl Fn(&Value) -> bool) -> Value {
        let mut last = None;
        wait_until("it has printed that", || {
            last = self.lines().pop().filter(&holds);
            last.is_some()
        });
        last.unwrap()
    }

    /// Sends one, which is to get this position.
    #[track_caller]
    fn await_mark(&self, mesh: &Mesh, position: u64) -> String {
        assert_eq!(mesh.succeed("send --positions", "open\n"), format!("{position}\n"));
        self.await_last(|line| line["position"] == position)["mark"].as_str().unwrap().to_owned()
    }

    /// A read that is stopped in the midst of an offer would be killed by its second process.
    fn signal(&self, signal: Signal) {
        let stat = format!("/proc/{}/stat", self.process.0.id());
        wait_until("it rests", || !fs::read_to_string(&stat).unwrap().contains(") R "));
        kill_process(Pid::from_child(&self.process.0), signal).unwrap();
    }
}

fn token_of(mark: &str) -> &str {
    mark.rsplit(':').next().unwrap()
}

fn is_leased(mesh: &Mesh) -> bool {
    let request = PollRequest { reader: "scada".into(), ..PollRequest::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let answer = runtime.block_on(async { ReaderClient::new(channel(mesh, "receiver").await).poll(request).await });
    answer.is_ok_and(|it| it.get_ref().is_leased)
}

fn name_reader(mesh: &Mesh, nodes: &[&str]) {
    for node in nodes {
        mesh.configure(node, |config| config.endpoint.as_mut().unwrap().stream.readers = vec!["scada".into()]);
    }
}

#[test]
fn a_stale_command_is_left_out_or_marked() {
    let mesh = Mesh::running();
    mesh.succeed("send --valid-for 0.000001", "late\n");
    mesh.succeed("send --valid-for 3600 --message-key 17 --header by=desk=2 --header by=", "open\n");
    mesh.fail(&format!("send --message-key {}", "k".repeat(40_000)), "open\n", "the limit is 32768");
    assert_eq!(["read", "read --max-age 0.000001"].map(|read| mesh.succeed(read, "")), ["open\n", ""]);
    let long = mesh.succeed("read --long", "");
    assert_eq!(long.lines().map(|line| line.splitn(4, '\t').last().unwrap()).collect_vec(), ["late\tstale", "open"]);
    let line: Value = serde_json::from_str(&mesh.succeed("read --json --from 2", "")).unwrap();
    let fields = json!([line["stale"], line["key"], line["headers"], line["payload"]]);
    assert_eq!(fields, json!([false, "17", [["by", "desk=2"], ["by", ""]], "open"]));
}

#[test]
fn heartbeats_tell_a_dead_sender_from_a_quiet_one() {
    let mut mesh = Mesh::running();
    mesh.succeed("send", "open\n");
    let gateway = Gateway::start(&mesh, "--heartbeats");
    for (is_alive, signal) in [(true, Signal::STOP), (false, Signal::CONT), (true, Signal::CONT)] {
        let line = gateway.await_last(|line| line["heartbeat"]["sender_alive"] == is_alive);
        assert_eq!(line["heartbeat"]["end_position"], 1);
        let accepted = gateway.lines().iter().find_map(|line| line["accepted_unix_us"].as_u64());
        assert!(line["heartbeat"]["sent_unix_us"].as_u64() > accepted);
        mesh.signal("sender", signal);
    }
}

#[test]
fn a_standby_takes_over_and_the_displaced_reader_is_fenced() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let first = Gateway::start(&mesh, "--as scada --exclusive");
    let old = first.await_mark(&mesh, 1);
    mesh.succeed(&format!("confirm --as scada {old}"), "");
    let second = Gateway::start(&mesh, "--as scada --exclusive");
    first.signal(Signal::STOP);
    let new = second.await_mark(&mesh, 2);
    first.signal(Signal::CONT);
    mesh.fail(&format!("confirm --as scada {old}"), "", "lease has ended");
    mesh.fail("confirm --as scada 1", "", "an exclusive reader holds this name");
    mesh.succeed(&format!("confirm --as scada {}", second.await_mark(&mesh, 3)), "");
    assert_eq!(second.lines().len(), 2);
    drop(second);
    let third = first.await_mark(&mesh, 4);
    assert_eq!(first.lines().len(), 2);

    mesh.kill("receiver");
    fs::remove_dir_all(mesh.path("receiver/data")).unwrap();
    mesh.start("receiver");
    first.answer(&third);
    assert!([old, new, third, first.await_mark(&mesh, 5)].is_sorted_by(|a, b| token_of(a) < token_of(b)));
}

#[test]
fn a_reader_that_gets_the_lease_back_prints_again_what_is_unconfirmed() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let returning = Gateway::start(&mesh, "--as scada --exclusive");
    let fenced = returning.await_mark(&mesh, 1);
    returning.signal(Signal::STOP);
    let other = Gateway::start(&mesh, "--as scada --exclusive");
    other.await_last(|line| line["position"] == 1);
    mesh.succeed("confirm --as scada", "0\n");
    mesh.fail("confirm --as scada", &format!("{fenced}\n"), "position 1 was not confirmed");
    drop(other);
    returning.signal(Signal::CONT);
    returning.await_mark(&mesh, 2);
    assert_eq!(returning.lines().iter().map(|line| line["position"].clone()).collect_vec(), [1, 1, 2]);
}

#[test]
fn confirm_takes_no_bare_position_past_a_lease() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let holder = Gateway::start(&mesh, "--as scada --exclusive");
    let mark = holder.await_mark(&mesh, 1);
    mesh.fail("confirm --as scada", "1\n", "an exclusive reader holds this name");
    mesh.fail("confirm --as scada", &format!("{}\n", mark.rsplit_once(':').unwrap().0), "an exclusive reader holds");
    mesh.succeed("confirm --as scada", &format!("{mark}\n"));
}

#[test]
fn confirm_sends_only_the_last_of_the_lines_that_wait() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let holder = Gateway::start(&mesh, "--as scada --exclusive");
    let [first, _] = [1, 2].map(|position| holder.await_mark(&mesh, position));
    // Any of these that was sent would be refused for its digest.
    let strays = format!("1:{}:{}\n", "00".repeat(32), token_of(&first)).repeat(10);
    mesh.fail("confirm --as scada", &format!("0\n{strays}\n{first}\nbad\n"), "line 14");
    drop(holder);
    let standby = Gateway::start(&mesh, "--as scada --exclusive");
    standby.await_last(|line| line["position"] == 2);
    assert_eq!(standby.lines().len(), 1);
}

#[test]
fn a_mark_counts_although_the_next_line_is_refused() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let holder = Gateway::start(&mesh, "--as scada --exclusive");
    let [first, second] = [1, 2].map(|position| holder.await_mark(&mesh, position));
    mesh.fail("confirm --as scada", &format!("0\n{first}\n{second}x\n"), "position 2 was not confirmed");
    drop(holder);
    let standby = Gateway::start(&mesh, "--as scada --exclusive");
    standby.await_last(|line| line["position"] == 2);
    assert_eq!(standby.lines().len(), 1);
}

/// The first program reads only once the standby has had the line.
#[test]
fn a_freeze_in_the_midst_of_an_offer_gives_the_line_to_the_standby_alone() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    mesh.succeed("send", "open\n");
    fs::write(
        mesh.path("late"),
        "until read -t 0; do sleep 0.05; done; : > offered; until [ -e go ]; do sleep 0.05; done; cat > got",
    )
    .unwrap();
    let mut frozen = Process::start(&mesh, "read -f --json --as scada --exclusive --exec bash late");
    wait_until("the offer", || mesh.path("offered").exists());
    kill_process(Pid::from_child(&frozen.0), Signal::STOP).unwrap();
    Gateway::start(&mesh, "--as scada --exclusive").await_last(|line| line["position"] == 1);
    fs::write(mesh.path("go"), "").unwrap();
    assert_eq!(frozen.end().0, None, "its second process kills it");
    assert_eq!(fs::read_to_string(mesh.path("got")).unwrap_or_default(), "");
}

#[test]
fn a_standby_repeats_nothing_when_the_holder_is_lost_with_the_receivers_disk() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    lose_holder_and_disks(&mut mesh, &["receiver"]);
}

#[test]
fn a_standby_repeats_nothing_when_the_holder_is_lost_with_all_disks_of_a_group() {
    let mut mesh = Mesh::init_with_members(3);
    name_reader(&mesh, &RECEIVERS);
    mesh.start_groups();
    lose_holder_and_disks(&mut mesh, &RECEIVERS);
}

fn lose_holder_and_disks(mesh: &mut Mesh, receivers: &[&'static str]) {
    let holder = Gateway::start(mesh, "--as scada --exclusive");
    mesh.succeed(&format!("confirm --as scada {}", holder.await_mark(mesh, 1)), "");
    // These are not confirmed, and their round trips give the confirmation time to reach the sender.
    (2..=4).for_each(|position| drop(holder.await_mark(mesh, position)));
    for node in receivers {
        mesh.kill(node);
        fs::remove_dir_all(mesh.path(&format!("{node}/data"))).unwrap();
    }
    drop(holder);
    receivers.iter().for_each(|node| mesh.start(node));
    if receivers.len() > 1 {
        // A group has no anchor, so later confirmations may have gone with its disks.
        mesh.fail("read --json --as scada --exclusive --exec cat", "", "positions 2 to 4 may have been confirmed");
        let [leader, ..] = mesh.await_whole(RECEIVERS);
        assert_eq!(mesh.status(leader)["refused_readers"], 1);
        mesh.succeed(&format!("reset-reader scada --at {}", mesh.api(leader)), "");
    }
    let standby = Gateway::start(mesh, "--as scada --exclusive");
    standby.await_mark(mesh, 5);
    assert_eq!(standby.lines()[0]["position"], 2);
}

#[test]
fn the_reset_after_a_rollback_has_no_lost_confirmation_repeated() {
    let mut mesh = Mesh::init_with_members(3);
    name_reader(&mesh, &RECEIVERS);
    mesh.start_groups();
    let members = || RECEIVERS.into_iter().chain(SENDERS);
    let folders = |mesh: &Mesh, node| ["data", "backup"].map(|name| mesh.path(node).join(name));
    mesh.succeed("send", "a\nb\nc\n");
    members().for_each(|node| mesh.kill(node));
    for node in members() {
        let [data, backup] = folders(&mesh, node);
        mesh.copy_folder(&data, &backup);
        mesh.start(node);
    }
    mesh.succeed("send", "d\n");
    mesh.succeed("confirm --as scada 2", "");
    members().for_each(|node| mesh.kill(node));
    for node in members() {
        let [data, backup] = folders(&mesh, node);
        fs::remove_dir_all(&data).and_then(|()| fs::rename(backup, data)).unwrap();
        mesh.start(node);
    }
    wait_until("a stop", || SENDERS.iter().any(|node| mesh.status(node)["state"] == "stopped"));
    mesh.succeed(&format!("reinstate --overrule {}", mesh.at(&SENDERS)), "");
    wait_until("the rollback", || RECEIVERS.iter().any(|node| mesh.status(node)["state"] == "running"));
    let read = "read --as scada --exclusive --marks --exec cat";
    mesh.fail(read, "", "rolled back");
    let said = mesh.succeed("reset-reader scada", "");
    assert!(said.contains("stays refused") && !said.contains("may read"), "{said}");
    mesh.fail(read, "", "positions 1 to 3 may have been confirmed");
    mesh.succeed("confirm --as scada 2", "");
    assert!(mesh.succeed("reset-reader scada", "").contains("Positions 3 to 3"));
    assert_eq!(Gateway::start(&mesh, "--as scada --exclusive").await_last(|_| true)["position"], 3);
}

#[test]
fn the_token_rises_with_each_failover() {
    let mut mesh = Mesh::init_with_members(3);
    name_reader(&mesh, &RECEIVERS);
    mesh.start_groups();
    let gateway = Gateway::start(&mesh, "--as scada --exclusive");
    let mut marks = vec![gateway.await_mark(&mesh, 1)];
    for position in 2..=3 {
        let members @ [leader, ..] = mesh.await_whole(RECEIVERS);
        assert_eq!(members.map(|member| mesh.get(member, "/leaderz").0), [200, 503, 503]);
        mesh.kill(leader);
        gateway.answer(marks.last().unwrap());
        marks.push(gateway.await_mark(&mesh, position));
        mesh.start(leader);
    }
    assert!(marks.is_sorted_by(|a, b| token_of(a) < token_of(b)) && gateway.lines().len() == 3, "{marks:?}");
    mesh.succeed(&format!("confirm --as scada {}", marks[0]), "");
}

#[test]
fn both_ends_warn_of_a_reader_that_lags_also_after_a_restart() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.configure_stream(|stream| stream.reader_lag_seconds = 2);
    mesh.start_all();
    mesh.succeed("send", "a\nb\nc\n");
    let sent = std::time::Instant::now();
    mesh.succeed("confirm --as scada 1", "");
    assert!(mesh.await_findings("receiver", &["reader_lags"]).1.contains("scada has yet to confirm 2 messages"));
    assert!(mesh.await_findings("sender", &["reader_lags"]).1.contains("readers has yet to confirm 2 messages"));
    assert!(mesh.get("receiver", "/metrics").1.contains("scree_reader_lag_messages{reader=\"scada\"} 2\n"));
    mesh.kill("receiver");
    mesh.start("receiver");
    let lag_s = || mesh.status("receiver")["readers"][0]["lag_s"].as_f64();
    wait_until("the lag counts from before the restart", || Some(sent.elapsed().as_secs_f64()) < lag_s());
    mesh.succeed("confirm --as scada 3", "");
    ["receiver", "sender"].into_iter().for_each(|node| drop(mesh.await_findings(node, &[])));
}

#[test]
fn a_new_disk_never_shortens_a_readers_lag() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.configure_stream(|stream| stream.reader_lag_seconds = 2);
    mesh.start_all();
    mesh.succeed("send", "a\nb\nc\n");
    // The finding also stands while the lag is not known yet.
    wait_until("the reader is late", || mesh.status("receiver")["readers"][0]["lag_s"].as_f64() > Some(2.0));
    mesh.await_findings("receiver", &["reader_lags"]);
    replace_disk(&mut mesh, "receiver");
    wait_until("the lag is known again", || {
        let status = mesh.status("receiver");
        let (reader, is_well) = (&status["readers"][0], status["findings"] == json!([]));
        let lag_s = reader["lag_s"].as_f64().filter(|_| reader["lag_messages"] != 0);
        assert!(!is_well && lag_s.is_none_or(|lag_s| lag_s > 2.0), "{status}");
        lag_s.is_some()
    });
}

fn move_receiver(mesh: &mut Mesh) {
    mesh.signal("receiver", Signal::TERM);
    assert!(mesh.process("receiver").wait().unwrap().success());
    ["data", "config.anchor"].iter().for_each(|it| fs::remove_dir_all(mesh.path("receiver").join(it)).unwrap());
    let key = mesh.make_key("receiver");
    mesh.succeed(&format!("member --dir . replace receiver --key {key}"), "");
    ["r0", "r1", "r2", "r3", "sender"].into_iter().for_each(|node| mesh.hang_up(node, "reloaded"));
    mesh.start("receiver");
}

#[test]
fn a_line_that_is_unconfirmed_across_a_move_comes_again() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let holder = Gateway::start(&mesh, "--as scada --exclusive");
    mesh.succeed(&format!("confirm --as scada {}", holder.await_mark(&mesh, 1)), "");
    holder.await_mark(&mesh, 2);
    move_receiver(&mut mesh);
    wait_until("the holder renews", || mesh.status("receiver")["state"] == "running" && is_leased(&mesh));
    drop(holder);
    let standby = Gateway::start(&mesh, "--as scada --exclusive");
    standby.await_mark(&mesh, 3);
    assert_eq!(standby.lines()[0]["position"], 2);
}

/// `--exec` waits for the mark of an open line after each of these, and so it takes the library's gateway to show this.
fn assert_delivery_resumes_unconfirmed(mesh: &mut Mesh, faults: &[fn(&mut Mesh)]) {
    let (runtime, (report, reports)) = (tokio::runtime::Runtime::new().unwrap(), std::sync::mpsc::channel());
    let request = ReadRequest { from_position: 1, reader: "scada".into(), exclusive: true, ..ReadRequest::default() };
    let mut gateway = Reader::new(runtime.block_on(scree_api::connect(&mesh.apis("receiver"))).unwrap(), request);
    runtime.spawn(async move {
        while let Ok(Some(batch)) = gateway.next_batch().await {
            gateway.answer_for_batch();
            report.send((batch[0].position, gateway.fencing_token().unwrap().to_owned())).ok();
        }
    });
    let mut last_token = String::new();
    for (due, fault) in (1..).zip([None].into_iter().chain(faults.iter().map(Some))) {
        fault.inspect(|fault| fault(mesh));
        mesh.succeed("send", "open\n");
        let (position, token) = reports.recv_timeout(PATIENCE).unwrap();
        assert!(position == due && token > last_token, "{position} under {token} after {last_token}");
        last_token = token;
    }
}

#[test]
fn delivery_resumes_without_a_confirmation_after_a_lost_disk_and_after_a_move() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    assert_delivery_resumes_unconfirmed(&mut mesh, &[|mesh| replace_disk(mesh, "receiver"), move_receiver]);
}

#[test]
fn and_after_each_failover() {
    let mut mesh = Mesh::init_with_members(3);
    name_reader(&mesh, &RECEIVERS);
    mesh.start_groups();
    let fail_over: fn(&mut Mesh) = |mesh| {
        let [leader, ..] = mesh.await_whole(RECEIVERS);
        mesh.kill(leader);
        mesh.start(leader);
    };
    assert_delivery_resumes_unconfirmed(&mut mesh, &[fail_over; 2]);
}

#[test]
fn a_gateway_goes_on_after_a_planned_move_of_the_receiver() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let holder = Gateway::start(&mesh, "--as scada --exclusive");
    mesh.succeed(&format!("confirm --as scada {}", holder.await_mark(&mesh, 1)), "");
    let in_hand = holder.await_mark(&mesh, 2);
    move_receiver(&mut mesh);
    // Its program has printed no mark, so nothing but its place keeps the second line from coming again.
    let is_back = || mesh.status("receiver")["state"] == "running" && is_leased(&mesh);
    wait_until("the holder renews", is_back);
    wait_until("the earlier confirmation has come along", || {
        mesh.status("receiver")["readers"][0]["confirmed_through"] == 1
    });
    holder.answer(&in_hand);
    holder.await_mark(&mesh, 3);
    assert_eq!(holder.lines().len(), 3);
    wait_until("the confirmation", || mesh.status("receiver")["readers"][0]["lag_messages"] == 1);
    drop(holder);
    let standby = Gateway::start(&mesh, "--as scada --exclusive");
    standby.await_mark(&mesh, 4);
    assert_eq!(standby.lines()[0]["position"], 3);
}

/// The gateway's runtime runs only within `next`, so it is frozen in between.
#[test]
fn a_gateway_gets_again_what_it_had_in_hand_if_a_restored_receiver_may_have_displaced_it() {
    let mut mesh = Mesh::init();
    name_reader(&mesh, &["receiver"]);
    mesh.start_all();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let request = ReadRequest { from_position: 1, reader: "scada".into(), exclusive: true, ..ReadRequest::default() };
    let mut gateway = runtime.block_on(async { Reader::new(channel(&mesh, "receiver").await, request) });
    let mut next = |mesh: &Mesh| {
        mesh.succeed("send", "open\n");
        runtime.block_on(gateway.next_batch()).unwrap().unwrap()[0].position
    };
    assert_eq!(next(&mesh), 1);

    // A lapse alone repeats nothing, nor does a new session of the receiver's process.
    mesh.kill("sender");
    mesh.start("sender");
    std::thread::sleep(scree_api::LEASE);
    assert_eq!(next(&mesh), 2);

    // To the gateway, a restore that has hidden its successor looks just like this.
    mesh.kill("receiver");
    mesh.start("receiver");
    std::thread::sleep(scree_api::LEASE);
    assert_eq!(next(&mesh), 2);
}

/// The lease ends with the read, so the helper would act beside a standby.
#[test]
fn a_helper_dies_with_a_program_that_exits_while_a_line_is_in_hand() {
    let mesh = Mesh::running();
    mesh.succeed("send", "open\n");
    fs::write(mesh.path("act"), "read -r line; (sleep 10; echo acted >&2) > /dev/null & exit 0").unwrap();
    // This returns only once the helper has closed its standard error too.
    let words = mesh.fail(
        &format!("read --at {} --marks --exec sh act", mesh.api("receiver")),
        "",
        "without printing the mark",
    );
    assert!(!words.contains("acted"), "{words}");
}
