//! A second machine for one end: refused on a copied key, or taken on a new key or an operator's word.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::mesh::{Mesh, Process, lines, wait_until};

/// Each of its two machines has a route to itself, which begins at that relay.
#[derive(Clone, Copy)]
struct End {
    old: &'static str,
    new: &'static str,
    relays: [&'static str; 2],
    far: &'static str,
}

const SENDER: End = End { old: "sender", new: "new-sender", relays: ["r0", "r2"], far: "receiver" };
const RECEIVER: End = End { old: "receiver", new: "new-receiver", relays: ["r1", "r3"], far: "sender" };

type Takeover = fn(&Mesh, End);

#[test]
fn a_second_machine_with_a_copied_key_is_refused_and_does_not_disturb_the_first() {
    for end in [SENDER, RECEIVER] {
        let mut mesh = mesh_with_a_spare(end);
        mesh.start(end.new);
        await_stop(&mesh, end.new, "scree member replace");
        let sessions = mesh.status("sender")["sessions"].clone();
        for number in 1..=40 {
            mesh.succeed("send", &lines(number..=number));
            assert!(mesh.succeed("read --from 2", "") == lines(1..=number));
        }
        mesh.fail(&client_of(&mesh, end.new), "close 4\n", "another anchor");
        assert_eq!(mesh.status("sender")["sessions"], sessions);
    }
}

#[test]
fn a_sender_that_was_overruled_gives_no_saved_position_to_another_message() {
    outlast_the_far_disk(SENDER, overrule);
}

#[test]
fn nor_does_one_whose_key_was_replaced() {
    outlast_the_far_disk(SENDER, replace_key);
}

#[test]
fn nor_does_a_receiver_that_was_overruled() {
    outlast_the_far_disk(RECEIVER, overrule);
}

#[test]
fn nor_does_a_receiver_whose_key_was_replaced() {
    outlast_the_far_disk(RECEIVER, replace_key);
}

/// The old machine is only cut off. The far end then loses its data, and hears only that one.
fn outlast_the_far_disk(end: End, takeover: Takeover) {
    let mut mesh = mesh_after(takeover, end);
    mesh.kill(end.relays[1]);
    crate::storage::replace_disk(&mut mesh, end.far);
    mesh.start(end.relays[0]);
    mesh.fail("send --patience 20", "close 4\n", "only 0 messages are known to be saved");

    mesh.kill(end.old);
    mesh.start(end.relays[1]);
    await_two_copies(&mesh, [end.new, end.far]);
    assert_eq!(mesh.succeed(&clients_after(&mesh, end)[1], ""), "first\nopen 18\n");
}

#[test]
fn a_displaced_receiver_names_no_end_and_refuses_no_reader() {
    let mut mesh = mesh_after(overrule, RECEIVER);
    let mut clients = ["read", "read --from 3", "confirm --as scada 2"]
        .map(|it| Process(mesh.command(it).stdout(Stdio::null()).spawn().unwrap()));
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(clients.iter_mut().all(|client| client.0.try_wait().unwrap().is_none()), "it has answered");
    drop(clients);

    [RECEIVER.new, RECEIVER.old].into_iter().for_each(|node| mesh.kill(node));
    mesh.start("r1");
    go_back(&mut mesh, RECEIVER);
    mesh.succeed("send", "third\n");
    assert_eq!(mesh.succeed("read --as scada --from 2", ""), "open 18\nthird\n");
}

#[test]
fn a_sender_that_comes_back_names_the_accepted_messages_that_it_gives_up() {
    for others in [1, 200] {
        let mut mesh = mesh_with_a_spare(SENDER);
        mesh.kill("r0");
        let producer = &mut Process::start(&mesh, "send");
        producer.feed(&"lost\n".repeat(100));
        wait_until("they are accepted", || mesh.status("sender")["synced_through"] == 101);
        producer.0.kill().unwrap();
        mesh.kill("sender");
        overrule(&mesh, SENDER);
        mesh.start(SENDER.new);
        mesh.succeed(&client_of(&mesh, SENDER.new), &lines(1..=others));
        mesh.kill(SENDER.new);

        mesh.start("r0");
        mesh.start("sender");
        overrule_stop(&mut mesh, SENDER, "scree reinstate --overrule");
        overrule_stop(&mut mesh, SENDER, "positions 2 to 101");
        await_two_copies(&mesh, ["sender", "receiver"]);
        assert_eq!(mesh.status("sender")["unsaved_lost"], json!([{"first": 2, "last": 101}]));
        mesh.succeed("send", &lines(others + 1..=others + 1));
        assert!(mesh.succeed("read --from 2", "") == lines(1..=others + 1));
    }
}

/// The reader is away for a moment, as it is if its site was restored too.
#[test]
fn a_pair_of_backups_waits_for_an_overrule_and_then_no_reader_skips_a_message() {
    let mut mesh = mesh_with_a_spare(SENDER);
    let (ends, output) = (["sender", "receiver"], mesh.path("output"));
    let mut follow = mesh.command("read --as scada --follow");
    let mut reader = Process(follow.stdout(fs::File::create(&output).unwrap()).stderr(Stdio::piped()).spawn().unwrap());
    wait_until("the reader has begun", || fs::read_to_string(&output).unwrap() == "first\n");
    ends.into_iter().for_each(|node| mesh.kill(node));
    for node in ends {
        mesh.copy_folder(&mesh.path(node).join("data"), &mesh.path(node).join("backup"));
    }
    ends.into_iter().for_each(|node| mesh.start(node));
    mesh.succeed("send", "old 2\nold 3\n");
    wait_until("the reader has all", || fs::read_to_string(&output).unwrap().ends_with("old 3\n"));
    mesh.succeed("confirm --as scada 3", "");
    kill_process(Pid::from_child(&reader.0), Signal::STOP).unwrap();

    for node in ends {
        mesh.kill(node);
        fs::remove_dir_all(mesh.path(node).join("data")).unwrap();
        fs::rename(mesh.path(node).join("backup"), mesh.path(node).join("data")).unwrap();
    }
    mesh.start("receiver");
    go_back(&mut mesh, SENDER);
    mesh.succeed("send", "new 2\nnew 3\nnew 4\n");
    kill_process(Pid::from_child(&reader.0), Signal::CONT).unwrap();
    reader.fail("a message at position 3 that the stream does not have");
    assert_eq!(fs::read_to_string(&output).unwrap(), "first\nold 2\nold 3\n");
    mesh.fail("read --from 4", "", "mark");
}

#[test]
fn nor_does_a_reader_go_on_in_another_stream_at_the_same_address() {
    let (mut mesh, mut other) = (Mesh::running(), Mesh::init());
    let (mut follow, output) = (mesh.command("read --follow"), mesh.path("output"));
    let mut reader = Process(follow.stdout(fs::File::create(&output).unwrap()).stderr(Stdio::piped()).spawn().unwrap());
    mesh.succeed("send", "first\n");
    wait_until("the reader has begun", || fs::read_to_string(&output).unwrap() == "first\n");
    kill_process(Pid::from_child(&reader.0), Signal::STOP).unwrap();

    mesh.kill("receiver");
    other.configure("receiver", |config| config.endpoint.as_mut().unwrap().api = mesh.api("receiver"));
    other.start_all();
    other.succeed("send", "first\nother 2\n");
    kill_process(Pid::from_child(&reader.0), Signal::CONT).unwrap();
    reader.fail("a message at position 1 that the stream does not have");
    assert_eq!(fs::read_to_string(&output).unwrap(), "first\n");
}

/// One message is saved. The spare has the end's key, and neither data nor an anchor.
fn mesh_with_a_spare(End { old, new, relays, far }: End) -> Mesh {
    let (mut mesh, first_port) = (Mesh::init(), Mesh::empty("tcp").first_port);
    let [listen, api, admin, nowhere] = [0, 1, 2, 3].map(|it| SocketAddr::from(([127, 0, 0, 1], first_port + it)));
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into()]);
    mesh.copy_folder(&mesh.path(old), &mesh.path(new));
    fs::remove_dir_all(mesh.path(new).join("data")).unwrap();
    let path = mesh.path(new).join("config.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&format!("/{old}/"), &format!("/{new}/"))).unwrap();
    mesh.configure(new, |config| {
        let endpoint = config.endpoint.as_mut().unwrap();
        (config.listen, endpoint.api, endpoint.admin) = (listen, api, admin);
    });
    for (node, neighbour, address) in [(relays[1], old, listen), (old, relays[1], nowhere), (new, relays[0], nowhere)] {
        mesh.configure(node, |config| config.neighbours = [(neighbour.parse().unwrap(), address)].into());
    }
    mesh.start_all();
    mesh.succeed("send", "first\n");
    await_two_copies(&mesh, [old, far]);
    mesh
}

/// The old machine still runs, and is cut off. The new one has saved a second message.
fn mesh_after(takeover: Takeover, end: End) -> Mesh {
    let mut mesh = mesh_with_a_spare(end);
    mesh.kill(end.relays[0]);
    takeover(&mesh, end);
    mesh.start(end.new);
    mesh.succeed(&clients_after(&mesh, end)[0], "open 18\n");
    await_two_copies(&mesh, [end.new, end.far]);
    mesh
}

fn overrule(mesh: &Mesh, end: End) {
    mesh.succeed(&format!("reinstate --overrule --config {}/config.toml", end.new), "");
}

/// The old machine and its relay are never told.
fn replace_key(mesh: &Mesh, End { old, new, relays, far }: End) {
    let untold = [old, relays[0]].map(|node| mesh.path(node).join("charter")).map(|it| (fs::read(&it).unwrap(), it));
    fs::write(mesh.path("new.pub"), mesh.succeed("keygen new.key", "")).unwrap();
    mesh.succeed(&format!("member --dir . replace {old} --key new.pub"), "");
    mesh.succeed(&format!("install --config {new}/config.toml --charter {old}/charter --key new.key"), "");
    untold.into_iter().for_each(|(charter, path)| fs::write(path, charter).unwrap());
    ["r0", "r1", "r2", "r3", far].into_iter().filter(|&it| it != relays[0]).for_each(|it| mesh.hang_up(it, "reloaded"));
}

/// The old machine is not taken until an operator has overruled.
fn go_back(mesh: &mut Mesh, end: End) {
    mesh.start(end.old);
    overrule_stop(mesh, end, "scree reinstate --overrule");
    await_two_copies(mesh, [end.old, end.far]);
}

fn overrule_stop(mesh: &mut Mesh, end: End, words: &str) {
    await_stop(mesh, end.old, words);
    mesh.kill(end.old);
    overrule(mesh, End { new: end.old, ..end });
    mesh.start(end.old);
}

/// The commands to send and to read, once the new machine serves.
fn clients_after(mesh: &Mesh, end: End) -> [String; 2] {
    ["sender", "receiver"].map(|node| client_of(mesh, if node == end.old { end.new } else { node }))
}

fn client_of(mesh: &Mesh, node: &str) -> String {
    format!("{} {}", if node.ends_with("sender") { "send --to" } else { "read --at" }, mesh.api(node))
}

#[track_caller]
fn await_stop(mesh: &Mesh, node: &str, remedy: &str) {
    let (_, words) = mesh.await_findings(node, &["stopped"]);
    assert!(words.contains(remedy), "{words}");
}

#[track_caller]
fn await_two_copies(mesh: &Mesh, nodes: [&str; 2]) {
    wait_until("there are two copies", || nodes.iter().all(|node| mesh.status(node)["only_one_copy"] == false));
}
