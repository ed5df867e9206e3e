//! `scree salvage`

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::encode;
use scree_log::{Cut, LooseFile, Offcut, Overlay};
use scree_node::layout::{stream_folder, stream_of};
use scree_node::process::printable;
use scree_node::{Config, folder, output};
use scree_stream::salvage::{self, Fate, Offer, Reply, Strand};
use scree_stream::{Leftovers, MAIN, Message, Role, State, StreamId};
use serde_json::{Value, json};

use super::admin::{Admin, Admins, Answer};
use super::json_lines::of_bytes;
use super::say;
use super::scope::{note_others, stream_name};

const LOOK_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("source").required(true).multiple(true)))]
pub struct Salvage {
    /// The config.toml of the sender machine whose status says `set_aside`. It may keep running. Unless it serves the stream,
    /// its data folder and its anchor are read too
    #[arg(long, group = "source")]
    config: Option<PathBuf>,
    /// The data folder or the anchor of a sender machine that has stopped, or an `.aside` file. Nothing there is changed
    #[arg(value_name = "PATH", group = "source")]
    paths: Vec<PathBuf>,
    // It gains the messages' way in. It is off because only an operator can know that they are still wanted, and that no
    // program has sent them again under another name. Turn it on once you have read the list. See journal/salvage.md.
    /// Submit what the stream lacks, and wait until it is saved. It goes behind all that was sent since
    #[arg(long)]
    submit: bool,
    /// Submit only this producer's. It may be given several times
    #[arg(long, value_name = "NAME", requires = "submit")]
    only: Vec<String>,
    /// The stream that files are of whose folder does not show it, as the status of their machine named it
    #[arg(long, value_name = "ID")]
    stream_id: Option<String>,
    /// List each message, as one JSON object a line
    #[arg(long)]
    json: bool,
    /// Give up after this long without progress
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    patience: u32,
    /// The stream that the messages were for [default: main]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
}

/// The files that a machine's status reports.
struct SetAside {
    folder: PathBuf,
    offcuts: Vec<Offcut>,
}

impl Salvage {
    pub fn run(mut self) -> Result<()> {
        self.admins.select(self.stream.as_deref());
        let mut leftovers = Leftovers::default();
        let set_aside = self.config.as_deref().map(|config| self.read_machine(config, &mut leftovers)).transpose()?;
        let mut has_source = set_aside.is_some();
        for path in &self.paths {
            let path = &self.within(path);
            let streams_before = leftovers.streams.len();
            has_source |= add_path(path, &mut leftovers).with_context(|| format!("cannot read {}", path.display()))?;
            if leftovers.streams.len() == streams_before && self.stream_id.is_none() {
                let doubt = format!("nothing shows which stream {} is of", path.display());
                ensure!(
                    !self.submit,
                    "{doubt}, and another stream's commands must not get in. Leave the files in their folder, or give \
                     --stream-id the `stream` from the status of the machine that wrote them"
                );
                say(&format!("warning: {doubt}"));
            }
        }
        ensure!(has_source, "a member's anchor holds no messages; give its data folder too");
        for (name, lacked) in &leftovers.damage {
            say(&format!("warning: {name} is damaged at positions {}", lacked.iter().join(", ")));
        }
        for name in leftovers.doubtful_ends() {
            say(&format!("warning: the last write to {name} is torn or damaged; only the anchor shows which"));
        }
        let mut salvage = salvage::Salvage::of(&mut leftovers);
        self.choose(&mut salvage.strands)?;
        if !self.submit {
            let asked = self.leader(&leftovers.streams).and_then(|it| salvage.ask(|offers| self.offer(&it, offers)));
            asked.unwrap_or_else(|error| say(&format!("warning: cannot tell what the stream has: {error:#}")));
            return self.list(&salvage.strands);
        }
        let outcome = self.submit(&mut salvage, &leftovers.streams);
        self.list(&salvage.strands).and(outcome)?;
        let refused = salvage.strands.iter().filter(|it| it.is_chosen && !it.is_settled()).count();
        ensure!(refused == 0, "{refused} of these cannot go in under their own numbers; --json shows the messages");
        ensure!(
            leftovers.damage.is_empty() && leftovers.doubtful_ends().is_empty(),
            "what could be read is saved, but the damaged parts may have had more"
        );
        let Some(set_aside) = set_aside else { return Ok(()) };
        if salvage.strands.iter().all(Strand::is_settled) {
            return set_aside.release().context("all is saved, but the `.aside` files cannot be marked so");
        }
        say(
            "The `.aside` files stay, since the stream may lack some of their messages. Move them away to give those up.",
        );
        Ok(())
    }

    /// A machine that serves the stream has set aside all that it will not deliver. Any other may have had no chance to.
    fn read_machine(&self, config: &Path, leftovers: &mut Leftovers) -> Result<SetAside> {
        let config = Config::load(config)?;
        note_others(self.stream.as_deref(), config.endpoint()?.streams.keys());
        let stream = config.stream(self.stream.as_deref().unwrap_or(MAIN));
        let set_aside = SetAside::read(&stream.config()?, leftovers)?;
        if !folder::is_locked(&set_aside.folder) || !self.is_serving(config.endpoint()?.admin) {
            for path in [&set_aside.folder, &stream.anchor()?] {
                leftovers.add_folder(view(path)?).with_context(|| format!("cannot read {}", path.display()))?;
            }
        }
        Ok(set_aside)
    }

    /// Whether the process at that address is the running sender of `--at`, or follows it. A replaced one may run too.
    fn is_serving(&self, admin: SocketAddr) -> bool {
        let (Ok(own), Ok(end)) = (self.admins.ask_other(admin), self.admins.ask_for_end()) else { return false };
        let view = |it: &Answer| it.status.summary.group.as_ref().map(|it| (it.leader, it.term, it.roster_serial));
        let is_with_it = match own.status.state {
            State::Running => own.status.epoch == end.status.epoch,
            state => state == State::Following,
        };
        is_with_it && end.status.state == State::Running && view(&own) == view(&end)
    }

    /// The chosen stream's folder, if `path` is one of `main`'s that has it.
    fn within(&self, path: &Path) -> PathBuf {
        let names = folder::list(path).unwrap_or_default();
        let streams = Vec::from_iter(names.iter().filter_map(|name| Some(stream_of(name)?.to_owned())).sorted());
        note_others(self.stream.as_deref(), &streams);
        self.stream.as_ref().filter(|name| streams.contains(name)).map_or(path.into(), |name| stream_folder(path, name))
    }

    fn choose(&self, strands: &mut [Strand]) -> Result<()> {
        if let Some(name) = self.only.iter().find(|name| strands.iter().all(|it| it.producer() != *name)) {
            bail!("these files have no message from {name:?}");
        }
        for strand in strands.iter_mut().filter(|_| !self.only.is_empty()) {
            strand.is_chosen = self.only.iter().any(|name| name == strand.producer());
        }
        Ok(())
    }

    /// Only the first try to reach the sender is final, since a group may have an election later.
    fn submit(&self, salvage: &mut salvage::Salvage, streams: &[StreamId]) -> Result<()> {
        let patience = Duration::from_secs(self.patience.into());
        let first = self.leader(streams)?;
        // An empty question shows that this client may give orders.
        self.offer(&first, &[])?;
        let (mut leader, mut fewest, mut deadline) = (Ok(first), u64::MAX, Instant::now() + patience);
        loop {
            let round = leader.and_then(|leader| {
                salvage.ask(|offers| self.offer(&leader, offers))?;
                salvage.submit(|offers| self.offer(&leader, offers))
            });
            let left: u64 = salvage.strands.iter().filter(|it| it.is_chosen).map(count_left).sum();
            if left == 0 {
                return round;
            } else if left < fewest {
                (fewest, deadline) = (left, Instant::now() + patience);
            } else if Instant::now() >= deadline {
                round?;
                bail!("not all is known to be saved; running this again is harmless");
            }
            std::thread::sleep(LOOK_GAP);
            leader = self.leader(streams);
        }
    }

    fn leader(&self, streams: &[StreamId]) -> Result<Admin> {
        let answer = self.admins.ask_for_end()?;
        ensure!(answer.status.summary.window.is_some(), "--at takes the sender's admin address");
        if let Some(leader) = answer.status.other_leader() {
            bail!("{leader} leads; give --at the admin addresses of all members");
        }
        let own = answer.status.stream.clone().context("the sender has yet to learn which stream it has")?;
        if let Some(other) = streams.iter().map(StreamId::to_string).chain(self.stream_id.clone()).find(|it| *it != own)
        {
            bail!("these files are of the stream {other}, and the sender has {}", printable(&own));
        }
        Ok(answer.admin)
    }

    fn offer(&self, leader: &Admin, offers: &[Offer]) -> Result<Vec<Reply>> {
        leader.exchange_within("/salvage", Some(&encode(&offers)), Duration::from_secs(self.patience.into()))
    }

    fn list(&self, strands: &[Strand]) -> Result<()> {
        if self.json {
            let messages = strands.iter().flat_map(|strand| strand.messages().map(move |message| (strand, message)));
            let mut messages = messages.sorted_by_key(|(_, message)| message.position);
            return messages.try_for_each(|(strand, message)| outln!("{}", to_json(strand, message)));
        }
        if strands.is_empty() {
            say("These files have no message that may be unsaved.");
        }
        strands.iter().try_for_each(|strand| outln!("{}", printable(&describe(strand))))
    }
}

impl SetAside {
    fn read(config: &Config, leftovers: &mut Leftovers) -> Result<SetAside> {
        ensure!(config.role()? == Role::Sender, "only a sender accepts messages, and this is the stream's receiver");
        let mut set_aside = SetAside { folder: config.endpoint()?.data.clone(), offcuts: Vec::new() };
        let unreadable = || format!("cannot read {}", set_aside.folder.display());
        leftovers.note_stream(view(&set_aside.folder)?).with_context(unreadable)?;
        // The endpoint renames and removes such files as it judges them.
        while let Some(offcut) = set_aside.reported()?.into_iter().find(|it| !set_aside.has_read(it)) {
            match leftovers.add_file(&Overlay::new(&set_aside.folder, vec![offcut.name()]), &offcut.name()) {
                Err(error)
                    if error.kind() == ErrorKind::NotFound && !set_aside.folder.join(offcut.name()).is_symlink() => {}
                read => read.map(|_| set_aside.offcuts.push(offcut)).context("cannot read what is set aside")?,
            }
        }
        Ok(set_aside)
    }

    /// The endpoint deletes them, once it is sure that they fill no hole in its log.
    fn release(&self) -> Result<()> {
        while let Some(offcut) = self.reported()?.into_iter().find(|it| self.has_read(it)) {
            let [old, new] = [offcut.name(), released_name(&offcut)].map(|name| self.folder.join(name));
            // A rename leaves the old name if both are links to one file.
            scree_log::or_if_gone(std::fs::rename(&old, &new).and_then(|()| std::fs::remove_file(&old)), ())?;
        }
        output::sync(&self.folder)
    }

    fn reported(&self) -> Result<Vec<Offcut>> {
        let names = folder::list(&self.folder)?;
        Ok(names.iter().filter_map(|name| Offcut::from_name(name)).filter(|it| it.cut != Cut::Superseded).collect())
    }

    fn has_read(&self, offcut: &Offcut) -> bool {
        self.offcuts.iter().any(|it| released_name(it) == released_name(offcut))
    }
}

fn released_name(offcut: &Offcut) -> String {
    let mut released = offcut.clone();
    released.cut = Cut::Superseded;
    released.name()
}

fn view(folder: &Path) -> Result<Arc<Overlay>> {
    Ok(Arc::new(Overlay::new(folder, folder::list(folder)?)))
}

/// Says whether it is of a kind that can have messages.
fn add_path(path: &Path, leftovers: &mut Leftovers) -> Result<bool> {
    if path.metadata()?.is_dir() {
        let is_source = leftovers.add_folder(view(path)?)?;
        let is_known = is_source || leftovers.add_members_anchor(view(path)?)?;
        ensure!(is_known, "it is neither a data folder nor a sender's anchor");
        return Ok(is_source);
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let parity = LooseFile::from_name(&name).and_then(|file| file.parity_name());
    let disk = Overlay::new(folder, Vec::from_iter(parity.into_iter().chain([name.to_string()])));
    ensure!(leftovers.add_file(&disk, &name)?, "no log's file has that name, without which it cannot be read");
    // Only its folder says which stream it is of. A file is also given alone because that folder is damaged.
    view(folder).map(|folder| leftovers.note_stream(folder)).ok();
    Ok(true)
}

/// The messages that are not known to be saved, while that may still change.
fn count_left(strand: &Strand) -> u64 {
    match strand.fate {
        Fate::Unknown(_) => strand.last_seq() + 1 - strand.first_seq(),
        Fate::LackedFrom(seq) => (strand.last_seq() + 1).saturating_sub(seq).max(1),
        Fate::Saved | Fate::Fenced | Fate::Refused(_) => 0,
    }
}

fn describe(strand: &Strand) -> String {
    let accepted = strand.messages().next_back().and_then(|last| last.accepted_unix_us).map(Duration::from_micros);
    let age = accepted.map(|it| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(it).as_secs());
    let age = age.map_or("at an unknown time".to_owned(), |seconds| format!("{seconds} s ago"));
    let fate = match &strand.fate {
        Fate::Unknown(why) => format!("not known to be saved, since {why}"),
        Fate::LackedFrom(seq) => format!("the stream lacks {seq} to {}", strand.last_seq()),
        Fate::Saved => "all saved".to_owned(),
        Fate::Fenced => "skipped, since this Kafka producer was told of a failure".to_owned(),
        Fate::Refused(why) => format!("refused, since {why}"),
    };
    format!("{}: messages {} to {}, accepted {age}: {fate}", strand.producer(), strand.first_seq(), strand.last_seq())
}

fn to_json(strand: &Strand, message: &Message) -> Value {
    let attributes = message.attributes.clone().unwrap_or_default();
    let headers = attributes.headers.iter().map(|(name, value)| json!([name, value.as_deref().map(of_bytes)]));
    let fate = match strand.fate {
        Fate::Unknown(_) => "unknown",
        Fate::LackedFrom(seq) if seq <= message.seq => "lacked",
        Fate::LackedFrom(_) | Fate::Saved => "saved",
        Fate::Fenced => "fenced",
        Fate::Refused(_) => "refused",
    };
    json!({
        "producer": strand.producer(),
        "seq": message.seq,
        "fate": fate,
        "accepted_unix_us": message.accepted_unix_us,
        "deadline_unix_us": attributes.deadline_unix_us,
        "key": attributes.key.as_deref().map(of_bytes),
        "headers": Vec::from_iter(headers),
        "payload": (!attributes.is_null).then(|| of_bytes(&message.payload)),
    })
}
