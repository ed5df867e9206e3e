//! After a rollback and the manual's remedy, a gateway's store comes to hold exactly the stream.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use itertools::Itertools;

use crate::mesh::{Mesh, wait_until};

const ENDS: [&str; 2] = ["receiver", "sender"];
const GATEWAY: &str = r#"while read -r line; do echo "$line" >> store; echo "$line" | cut -f 1; done"#;

struct Plant(Mesh);

impl Plant {
    /// With the backup `first`, at position 3.
    fn new() -> Plant {
        let mut mesh = Mesh::init();
        // The gateway is away for dozens of restarts, however long those take.
        mesh.configure_stream(|stream| (stream.readers, stream.reader_lag_seconds) = (vec!["scada".into()], 3600));
        fs::write(mesh.path("gateway"), GATEWAY).and_then(|()| fs::write(mesh.path("store"), "")).unwrap();
        mesh.start_all();
        let mut plant = Plant(mesh);
        plant.carry_out("monday", 3);
        plant.back_up("first");
        plant
    }

    fn store(&self) -> Vec<String> {
        fs::read_to_string(self.0.path("store")).unwrap().lines().map(str::to_owned).collect()
    }

    /// Without its fencing token.
    fn mark(&self) -> String {
        self.store().last().map_or("0".into(), |line| line.split([':', '\t']).take(2).join(":"))
    }

    #[track_caller]
    fn carry_out(&self, day: &str, count: u32) {
        self.0.succeed("send", &(0..count).map(|number| format!("{day} {number}\n")).join(""));
        let at = self.0.api("receiver");
        let read = format!("read --at {at} --as scada --exclusive --marks --after {} --exec sh gateway", self.mark());
        self.0.succeed(&read, "");
        let done = self.store().iter().map(|line| format!("{}\n", line.rsplit('\t').next().unwrap())).join("");
        assert_eq!(done, self.0.succeed("read", ""));
    }

    fn restart(&mut self, meanwhile: impl Fn(&Mesh, &str)) {
        ENDS.into_iter().for_each(|end| self.0.kill(end));
        ENDS.into_iter().for_each(|end| meanwhile(&self.0, end));
        ENDS.into_iter().for_each(|end| self.0.start(end));
    }

    fn back_up(&mut self, name: &str) {
        self.0.await_ok(&["sender"]);
        self.restart(|mesh, end| mesh.copy_folder(&mesh.path(end).join("data"), &mesh.path(end).join(name)));
        self.0.await_ok(&["sender"]);
    }

    fn restore(&mut self, name: &str) {
        self.restart(|mesh, end| {
            fs::remove_dir_all(mesh.path(end).join("data")).unwrap();
            mesh.copy_folder(&mesh.path(end).join(name), &mesh.path(end).join("data"));
        });
        wait_until("a stop", || self.0.status("sender")["stop_id"].is_string());
        let stop = self.0.status("sender")["stop_id"].as_str().unwrap().to_owned();
        self.0.kill("sender");
        self.0.succeed(&format!("reinstate --overrule --stop {stop} --config sender/config.toml"), "");
        self.0.start("sender");
        wait_until("the rollback", || ENDS.iter().all(|end| self.0.status(end)["state"] == "running"));
    }

    /// Returns the first position that the status calls rolled back.
    fn roll_back(&mut self, name: &str) -> usize {
        self.restore(name);
        let spans = self.0.status("sender")["rolled_back"].as_array().unwrap().clone();
        let first = spans.last().unwrap()["first"].as_u64().unwrap() as usize;
        let kept = self.store()[..first - 1].iter().map(|line| format!("{line}\n")).join("");
        fs::write(self.0.path("store"), kept).unwrap();
        if self.0.succeed("reset-reader scada", "").contains("stays refused") {
            if first > 1 {
                self.0.succeed(&format!("confirm --as scada {}", self.mark()), "");
            }
            self.0.succeed("reset-reader scada", "");
        }
        first
    }
}

/// After so many starts of the sender, nothing tells where the backup's history has parted.
#[test]
fn a_gateway_skips_nothing_if_the_rollback_reaches_into_the_backup() {
    let mut plant = Plant::new();
    for _ in 0..26 {
        plant.0.succeed("send", "tuesday\n");
        plant.0.kill("sender");
        plant.0.start("sender");
        plant.0.await_ok(&["sender"]);
    }
    plant.carry_out("wednesday", 2);
    assert_eq!(plant.roll_back("first"), 1);
    plant.carry_out("friday", 2);
}

#[test]
fn nor_after_a_second_rollback_to_a_backup_from_before_the_first() {
    let mut plant = Plant::new();
    plant.carry_out("tuesday", 10);
    plant.back_up("second");
    plant.carry_out("wednesday", 2);
    assert_eq!(plant.roll_back("first"), 4);
    plant.carry_out("thursday", 15);
    plant.roll_back("second");
    plant.carry_out("friday", 2);
}

fn await_refusal(mesh: &Mesh, words: &str) {
    wait_until(words, || {
        let status = mesh.status("receiver");
        status["refused_readers"] == 1 && status["findings"].to_string().contains(words)
    });
}

/// The rollback is taken to reach back to position 1, although the backup has three that the gateway has carried out.
#[test]
fn where_the_way_back_is_not_known_the_stores_own_marks_decide() {
    let mut plant = Plant::new();
    for _ in 0..26 {
        plant.0.succeed("send", "tuesday\n");
        plant.0.kill("sender");
        plant.0.start("sender");
        plant.0.await_ok(&["sender"]);
    }
    plant.carry_out("wednesday", 2);
    plant.restore("first");
    let (mesh, mut store) = (&plant.0, plant.store());
    let gateway = |mark: &str| format!("read --as scada --exclusive --marks --after {mark} --exec sh gateway");
    mesh.fail(&gateway(&plant.mark()), "", "scree reset-reader");
    await_refusal(mesh, "Only its store shows");
    assert!(!mesh.status("receiver")["findings"].to_string().contains("go back to"));
    assert!(mesh.succeed("reset-reader scada", "").contains("Only its store shows"));
    mesh.succeed("send", "a\nb\nc\n");
    while !mesh.run(&format!("read --after {}", plant.mark()), "").status.success() {
        store.pop();
        fs::write(mesh.path("store"), store.iter().map(|line| format!("{line}\n")).join("")).unwrap();
    }
    assert_eq!(store.len(), 3);
    // Any true mark looks the same, so the gateway's word is not enough.
    mesh.fail(&gateway(&plant.mark()), "", "up to its mark; give `scree confirm`");
    mesh.succeed(&format!("confirm --as scada {}", plant.mark()), "");
    mesh.succeed("reset-reader scada", "");
    plant.carry_out("friday", 2);
}

#[test]
fn the_status_and_the_reset_name_the_way_back_and_no_reader_begins_beyond_it() {
    for options in ["--exclusive --exec sh gateway", ""] {
        let mut plant = Plant::new();
        plant.carry_out("tuesday", 10);
        plant.restore("first");
        let (mesh, old_mark) = (&plant.0, plant.mark());
        mesh.succeed("send", "a\nb\nc\n");
        let at = mesh.api("receiver");
        let read = |mark: &str| format!("read --at {at} --as scada --marks --after {mark} {options}");
        mesh.fail(&read(&old_mark), "", "scree reset-reader");
        let marks =
            mesh.succeed("read --marks", "").lines().map(|it| it.split('\t').next().unwrap().to_owned()).collect_vec();
        let place = format!("position 3 (mark {})", marks[2]);
        await_refusal(mesh, &place);
        assert!(mesh.succeed("reset-reader scada", "").contains(&place));
        // A pipeline confirms its store first, and an operator's look frees no gateway.
        mesh.fail("confirm --as scada", &format!("{}\n", marks[5]), "set it back to position 3");
        if !options.is_empty() {
            mesh.succeed("read --as scada", "");
        }
        mesh.fail(&read(&marks[5]), "", "set it back to position 3");
        await_refusal(mesh, "would pass over new messages");
        // The records take turns with the stream's commits, so they are on the disk after these.
        ["d\n", "e\n"].into_iter().for_each(|line| drop(mesh.succeed("send", line)));
        plant.0.kill("receiver");
        plant.0.start("receiver");
        let mesh = &plant.0;
        await_refusal(mesh, "would pass over new messages");
        let printed = mesh.succeed(&read(&marks[2]), "");
        assert_eq!(printed.lines().count() + plant.store().len(), 13 + 5);
        wait_until("the end of the refusal", || mesh.status("receiver")["refused_readers"] == 0);
        if options.is_empty() {
            mesh.succeed("confirm --as scada", &format!("{}\n{}\n", marks[2], marks[5]));
        }
        mesh.succeed(&read(&marks[5]), "");
    }
}

/// With the marks of the six messages that the stream then has. The last three are new.
fn reset_and_looked_at() -> (Plant, Vec<String>) {
    let mut plant = Plant::new();
    plant.carry_out("tuesday", 10);
    plant.restore("first");
    let mesh = &plant.0;
    mesh.succeed("send", "a\nb\nc\n");
    mesh.fail(&format!("read --as scada --after {}", plant.mark()), "", "scree reset-reader");
    mesh.succeed("reset-reader scada", "");
    let lines = mesh.succeed("read --as scada --marks", "");
    let marks = lines.lines().map(|it| it.split('\t').next().unwrap().to_owned()).collect();
    (plant, marks)
}

#[test]
fn nor_does_a_pipeline_after_a_look_under_its_name() {
    let (Plant(mesh), marks) = reset_and_looked_at();
    let read = |mark: &str| format!("read --at {} --as scada --marks --after {mark}", mesh.api("receiver"));
    mesh.succeed(&read(&marks[2]), "");
    for mark in &marks[3..] {
        mesh.fail("confirm --as scada", &format!("{mark}\n"), "set it back to position 3");
        mesh.fail(&format!("{} --exec sh gateway", read(mark)), "", "set it back to position 3");
        mesh.fail(&read(mark), "", "set it back to position 3");
    }
    // A pipeline need not begin with its store's mark.
    mesh.succeed("confirm --as scada", &format!("{}\n{}\n", marks[3], marks[4]));
    mesh.succeed(&format!("{} --exec sh gateway", read(&marks[5])), "");
}

#[test]
fn a_shared_reader_that_has_begun_before_a_rollback_outlasts_a_restart_and_confirms() {
    let (Plant(mut mesh), marks) = reset_and_looked_at();
    let words = format!("read --at {} --as scada --marks --after {}", mesh.api("receiver"), marks[2]);
    let mut following = mesh.command(&format!("{words} --follow")).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(following.stdout.take().unwrap()).lines();
    assert_eq!(lines.by_ref().take(3).count(), 3);
    // The records take turns with the stream's commits, so they are on the disk after these.
    ["d\n", "e\n"].into_iter().for_each(|line| drop(mesh.succeed("send", line)));
    mesh.kill("receiver");
    mesh.start("receiver");
    mesh.succeed("send", "f\n");
    let count = lines.take(3).count();
    following.kill().and_then(|()| following.wait()).unwrap();
    assert_eq!(count, 3);
    mesh.succeed(&format!("{words} --exec sh gateway"), "");
    mesh.succeed(&format!("read --as scada --after {}", marks[5]), "");
}

#[test]
fn a_gateway_without_a_mark_shows_as_refused_also_after_a_restart() {
    let mut plant = Plant::new();
    plant.carry_out("tuesday", 10);
    plant.restore("first");
    plant.0.fail(
        &format!("read --at {} --as scada --marks --exclusive --exec sh gateway", plant.0.api("receiver")),
        "",
        "rolled back",
    );
    for _ in 0..2 {
        await_refusal(&plant.0, "go back to position 3 (mark 3:");
        plant.0.kill("receiver");
        plant.0.start("receiver");
    }
}
