//! What the members of a group say to each other, and a member whose peers lie.

use std::sync::{Arc, LazyLock};

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use scree_base::{Instant, NodeId, PublicKey, SecretKey, Verified};
use scree_group::wire::{Body, Campaign, Header, Message, RosterId, Status};
use scree_group::{
    Config, Event, Holder, Kind, Member, OnDamage, Point, Rank, RecoveryEpoch, Roster, Snapshot, Store, Worker,
};
use scree_log::{Log, SimDisk};

use crate::cast::incarnation;

pub const HEAP_BYTES_MAX: usize = 16 << 20;

static ROSTER: LazyLock<Verified<Roster>> = LazyLock::new(|| {
    let (root, address) = (SecretKey::from_seed([9; 32]), ([0; 4], 0).into());
    let seats = (0..3).map(|seat| Holder { key: PublicKey([seat; 32]), address }).collect();
    root.sign(Roster { end: NodeId::SENDER, serial: 1, seats }).verify(&root.public().signing).unwrap()
});

/// Knows what the member has said and been told, so that its lies are nearly true.
struct Liar<'a> {
    input: Unstructured<'a>,
    last: Header,
    points: Vec<Point>,
}

pub fn message(input: &[u8]) {
    if let Ok(message) = Message::decode(&Bytes::copy_from_slice(input)) {
        assert_eq!(message.encode().join(), input);
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let roster = Message { header: first_header(), body: Body::Roster(ROSTER.signed().clone()), blobs: Vec::new() };
    let others = (0..12).flat_map(|kind| Liar::new(&[kind; 64]).message());
    others.chain([roster]).map(|message| message.encode().join().into()).collect()
}

/// Peers that lie can spoil the log. They must not make the member or its store panic.
pub fn member(input: &[u8]) {
    let disk = Arc::new(SimDisk::default());
    scree_group::found(disk.clone(), 0, Bytes::new()).unwrap();
    let open = |seed| Store::open(disk.clone(), Log::open(disk.clone(), 256, seed).unwrap(), OnDamage::Truncate);
    let (store, recovered) = open([0; 32]).unwrap();
    let config = Config { key: ROSTER.seats[0].key, roster: ROSTER.clone(), log_bytes_max: 1 << 20, slack_bytes: 300 };
    let (mut member, mut liar) = (Member::new(Instant::START, config, recovered, [0; 32]).unwrap(), Liar::new(input));
    while !liar.input.is_empty() && liar.act(&mut member, &store).is_ok() {
        liar.listen(&mut member);
    }
    drop(open([1; 32]));
}

fn first_header() -> Header {
    Header { roster: RosterId::of(&ROSTER), incarnation: incarnation(0), is_current: false, term: 1, to: None }
}

impl Liar<'_> {
    fn new(input: &[u8]) -> Liar<'_> {
        Liar { input: Unstructured::new(input), last: first_header(), points: vec![Point::default()] }
    }

    fn act(&mut self, member: &mut Member, store: &Store) -> Result<()> {
        match self.input.int_in_range(0..=15)? {
            0 | 1 => (0..*self.input.choose(&[2, 30])?).for_each(|_| member.handle_timeout(member.poll_timeout())),
            action @ 2..=4 => {
                let job = member.poll_job(if action == 4 { Worker::Background } else { Worker::Commit });
                job.into_iter().for_each(|job| member.handle_done(store.run(job)));
            }
            5 => {
                let proposed = match self.kind()? {
                    Kind::Batch { count } => member.propose_batch(count, "batch".into()),
                    Kind::Adopt { position } => member.propose_adoption(position, "state".into()),
                    Kind::RecoveryEpoch(number) => {
                        member.propose_recovery_epoch(RecoveryEpoch { number, roster: member.roster().serial })
                    }
                    _ => member.propose_note("note".into()),
                };
                self.points.extend(proposed);
            }
            6 => member.compact(Snapshot { point: member.report().committed, state: Bytes::new() }),
            7 => _ = member.begin_read(),
            8 => _ = member.hand_over(None),
            action => _ = member.handle_frame(&ROSTER.seats[1 + action % 2].key, &self.message()?.encode().join()),
        }
        Ok(())
    }

    fn listen(&mut self, member: &mut Member) {
        while let Some(event) = member.poll_event() {
            self.points.extend(if let Event::Restore(snapshot) = event { Some(snapshot.point) } else { None });
        }
        let transmits = std::iter::from_fn(|| member.poll_transmit());
        for Message { header, body, blobs } in transmits.flat_map(|transmit| Message::decode(&transmit.frame.join())) {
            self.last = header;
            self.note_points(&body, &blobs);
        }
    }

    fn note_points(&mut self, body: &Body, blobs: &[Bytes]) {
        if let Body::Append { after, entries, .. } = body {
            let next = |end: &mut Point, (kind, body): (&Kind, &Bytes)| {
                *end = end.next(*kind, body.clone())?.point;
                Some(*end)
            };
            self.points.extend(entries.iter().zip(blobs).scan(*after, next));
        }
    }

    fn message(&mut self) -> Result<Message> {
        let body = match self.input.int_in_range(0..=11)? {
            0 => Body::Status(Status {
                stream: Default::default(),
                number: self.near(9)?,
                synced: self.point()?,
                vouched: self.point()?,
                stands_aside: false,
                to_vouch: Some((self.point()?, [0; _])),
                is_stalled: self.flag()?,
                is_full: self.flag()?,
                fitness: Default::default(),
            }),
            1 => {
                let campaign = *self.input.choose(&[Campaign::PreVote, Campaign::Election, Campaign::Handover])?;
                let rank = Rank { index: self.index()?, term: self.term()? };
                Body::VoteRequest { campaign, rank, last_index: rank.index, last_term: rank.term }
            }
            2 => {
                let (is_pre_vote, is_granted, excused) = (self.flag()?, self.flag()?, self.input.arbitrary()?);
                Body::Vote { is_pre_vote, is_granted, excused, is_configured: excused != u8::MAX }
            }
            3 => {
                let entries = (0..self.input.int_in_range(0..=4)?).map(|_| self.kind()).collect::<Result<_>>()?;
                Body::Append { after: self.point()?, committed: self.index()?, entries }
            }
            4 => Body::Ack(self.point()?),
            5 => Body::Reject { index: self.index()?, hint_index: self.index()?, hint_term: self.term()? },
            6 => Body::Diverged,
            7 => Body::Heartbeat { committed: self.point()?, read: self.near(1)? },
            8 => Body::HeartbeatReply { read: self.near(1)? },
            9 => Body::Snapshot(self.point()?),
            10 => Body::Reset(self.point()?),
            _ => Body::TakeOver,
        };
        let blobs = match &body {
            Body::Append { entries, .. } => vec![Bytes::new(); entries.len()],
            Body::Status(_) | Body::Snapshot(_) | Body::Reset(_) => vec!["blob".into()],
            _ => Vec::new(),
        };
        let (incarnation, to) = (incarnation(self.flag()?.into()), Some(self.last.incarnation));
        let header = Header { incarnation, to, is_current: self.flag()?, term: self.term()?, ..self.last };
        let message = Message { header, body, blobs };
        if Message::decode(&message.clone().encode().join()).is_ok() {
            self.note_points(&message.body, &message.blobs);
        }
        Ok(message)
    }

    fn kind(&mut self) -> Result<Kind> {
        Ok(match self.input.int_in_range(0..=5)? {
            0 => Kind::Batch { count: self.near(2)? as u32 },
            1 => Kind::Note,
            2 => Kind::Adopt { position: self.near(3)? },
            3 => Kind::Elected { term: self.term()?, id: self.flag()?.into(), is_cold: self.flag()? },
            4 => Kind::Join(self.last.incarnation),
            _ => Kind::RecoveryEpoch(self.near((self.last.term >> 32) + 1)? as u32),
        })
    }

    fn point(&mut self) -> Result<Point> {
        let known = self.points[self.points.len() - 1 - self.input.choose_index(self.points.len().min(256))?];
        if !self.flag()? {
            return Ok(known);
        }
        let (index, position) = (self.near(known.index)?, self.near(known.position)?);
        Ok(Point { index, term: self.term()?, position, granted: self.near(known.granted.into())? as u32, ..known })
    }

    fn index(&mut self) -> Result<u64> {
        Ok(self.point()?.index)
    }

    fn term(&mut self) -> Result<u64> {
        self.near(self.last.term)
    }

    fn near(&mut self, number: u64) -> Result<u64> {
        let offset = |by| number.wrapping_add_signed(by);
        self.input.choose(&[number, offset(1), offset(-1), offset(5), offset(1 << 32), 0, 1 << 62, u64::MAX]).copied()
    }

    fn flag(&mut self) -> Result<bool> {
        self.input.arbitrary()
    }
}
