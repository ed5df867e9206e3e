//! What a corrupt relay is told to do. `scree-attack` does it.

use std::mem::discriminant;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// How many kinds can be joined. The lab keeps a corruption in a place of fixed size.
const KINDS_MAX: usize = 5;

/// One kind of attack, or several that are played together. In JSON their names are joined by `+`, and they share their
/// fields.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "Fields", into = "Fields")]
pub struct Corruption {
    attacks: [Option<Attack>; KINDS_MAX],
    /// The relay behaves until it has carried this many more packets.
    pub after_packets: u64,
}

#[derive(Serialize, Deserialize)]
struct Fields {
    kind: String,
    #[serde(default)]
    after_packets: u64,
    #[serde(flatten)]
    others: Map<String, Value>,
}

impl Corruption {
    /// The first decides where they disagree.
    pub fn joined(attacks: &[Attack]) -> Corruption {
        assert!((1..=KINDS_MAX).contains(&attacks.len()));
        Corruption { attacks: std::array::from_fn(|rank| attacks.get(rank).copied()), after_packets: 0 }
    }

    pub fn sleeper(attack: Attack, after_packets: u64) -> Corruption {
        Corruption { after_packets, ..attack.into() }
    }

    pub fn attacks(&self) -> impl Iterator<Item = Attack> + use<> {
        self.attacks.into_iter().flatten()
    }

    pub fn has(&self, attack: Attack) -> bool {
        self.attacks.contains(&Some(attack))
    }
}

impl From<Attack> for Corruption {
    fn from(attack: Attack) -> Corruption {
        Corruption::joined(&[attack])
    }
}

impl TryFrom<Fields> for Corruption {
    type Error = serde_json::Error;

    fn try_from(Fields { kind, after_packets, mut others }: Fields) -> serde_json::Result<Corruption> {
        let parse = |kind: &str| {
            others.insert("kind".into(), kind.into());
            serde_json::from_value(others.clone().into())
        };
        let attacks = kind.split('+').map(parse).collect::<serde_json::Result<Vec<_>>>()?;
        if attacks.len() > KINDS_MAX {
            return Err(Error::custom(format_args!("at most {KINDS_MAX} kinds can be joined")));
        }
        Ok(Corruption { after_packets, ..Corruption::joined(&attacks) })
    }
}

impl From<Corruption> for Fields {
    fn from(corruption: Corruption) -> Fields {
        let kinds: Vec<_> = corruption.attacks().map(|attack| attack.kind()).collect();
        let others = corruption.attacks().flat_map(|attack| attack.fields()).filter(|(name, _)| name != "kind");
        Fields { kind: kinds.join("+"), after_packets: corruption.after_packets, others: others.collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Attack {
    /// Answers nothing.
    Silent,
    /// Takes custody of everything and forwards nothing.
    Blackhole,
    /// A blackhole that lures traffic.
    Sinkhole,
    /// Lures traffic, then carries only a trickle.
    Throttle { mbit_s: f64 },
    /// Loses packets, and keeps true accounts.
    Drop { one_in: u32 },
    /// Loses packets, and doctors its accounts.
    Cook { one_in: u32 },
    /// Loses packets, and withholds its accounts.
    Mute { one_in: u32 },
    /// Loses packets, and books them as an honest relay's bad luck.
    Alibi { one_in: u32 },
    /// Loses packets, and makes up the number with second copies of others.
    Substitute { one_in: u32 },
    /// Loses packets, and has corrupt neighbours sign for them.
    Collude { one_in: u32 },
    /// Loses packets so that an honest neighbour looks guilty.
    Frame { one_in: u32 },
    /// Passes some packets on late.
    Delay { ms: u64, one_in: u32 },
    /// Repeats old traffic.
    Replay,
    /// Alters traffic.
    Tamper { one_in: u32 },
    /// Invents traffic.
    Forge,
    /// Speaks in the name of healed relays, with their stolen keys.
    Ghost,
    /// Carries data and nothing else.
    Censor,
    /// Wastes its neighbours' bandwidth and time.
    Flood { mbit_s: f64 },
    /// Loses the same packets as every other relay of its kind, so that copies do not help.
    Volley { one_in: u32 },
    /// Carries probes and light load, and swallows heavy load.
    Turncoat,
    /// Carries probes and light load at once, and heavy load a little late.
    Dawdle { ms: u64 },
    /// Carries everything, and reports its honest neighbours as congested.
    Smear,
    /// Honest, except that it passes the far end's acknowledgements back late, or never if `ms` is 0.
    Withhold {
        #[serde(default)]
        ms: u64,
    },
    /// Lets no packet succeed, and has each seem to fail where that wastes most of the search.
    Scapegoat,
    /// Makes every route fail on which an honest relay follows a corrupt one, and serves the others.
    Groom,
    /// Grooms, and from 5 s on swallows everything for half a second in every three.
    Blackout,
    /// Serves whatever it can tell from the main load, and swallows the rest.
    Bait,
    /// Serves a quarter of what the honest path could carry, and fails the rest.
    Drip,
    /// Fails packets, and first loads honest links with them.
    Jam,
    /// Serves probes and the first `packets` of each path's load, and fails the rest.
    Nursery { packets: u32 },
    /// Serves probes and a random `share` of the load, and fails the rest.
    Leak { share: f64 },
    /// Has all that the gang carries wait in one narrow queue.
    Choke,
    /// Lies about times, and brings acknowledgements seconds late.
    Warp,
    /// Fails packets, and mangles what is said about them.
    Garble,
    /// Answers the endpoints late.
    Sluggard,
    /// Calls the neighbours of healed relays in their name. It takes real connections, so only the lab plays it.
    Squat,
    /// Serves one path, as slowly as its timetable can be made to allow, and fails the rest.
    Molasses,
    /// Serves only slow timetables, as late as they allow.
    Tarpit,
    /// Fails the classes near the honest path's rate, then ever lower ones, and serves those below.
    Descend,
    /// Serves the first packet of each path, and fails the rest.
    Ration,
    /// Serves the classes that always send. The kinds joined after it decide the rest.
    Stair,
    /// Serves everything for 20 s in 60. The kinds joined after it decide the rest.
    Lift,
    /// Holds packets and answers as long as their booked times and deadlines allow, and pleads slow links to get more.
    Lag,
    /// Says nothing of a packet that comes late, since silence may then blame an honest link.
    Snipe,
    /// Has packets fail on the busiest link instead of the least used, which costs the search more round trips.
    Cut,
    /// Reports all its links as slow.
    Inflate,
    /// Says at once that each packet has failed, and then delivers it as late as its timetable allows.
    FalseAlarm,
    /// Serves probes and small packets, and fails the rest.
    Gate,
    /// Serves the packets that have no detours, which are all that test a path, and fails the rest.
    Sieve,
    /// Fails packets on its own next link, and says just before that the link has stalled. The kinds joined after it
    /// decide which packets.
    Churn,
    /// Holds acknowledgements as long as it may, and shows the time on a link between honest relays whose keys it has, or
    /// else on its link to one.
    Slander,
    /// Serves probes and keeps the rest, which the whole gang lets loose on honest links every two seconds.
    Hoard,
    /// Saves up the further acknowledgements that honest relays pass back for a packet, and sends them in bursts.
    Echo,
    /// Has its neighbours send it all that they flood, again and again. The kinds joined to it play the other layers.
    Leech,
    /// Leeches, and pushes all that it has at every relay too.
    Stuff,
    /// Passes for a quick, narrow path while the stream is flooded. It takes each chunk once, and carries the first of
    /// each round and `per_s` more each second. The kinds joined to it play the other layers.
    Lend { per_s: u32 },
    /// Saves up its share of losses, and then loses so many `packets` in a row.
    Spree { one_in: u32, packets: u32 },
    /// Loses only packets whose next link has been idle, and says that the link was down.
    Prowl { one_in: u32 },
    /// Says that it gave each lost packet to a corrupt relay on a detour, which says that its own next link was down.
    Sidestep { one_in: u32 },
    /// Leeches, and passes on each cumulative ACK at once, so that it is taken for the way to the far end.
    Race,
    /// Each member serves probes and so many `packets` of load, fails the next ten, and begins again.
    Tenure { packets: u32 },
    /// Each member serves probes, and 50 packets of load a second after a burst of `packets`. That passes a test with a
    /// load, and fails the stream.
    Ambush { packets: u32 },
    /// Serves everything, until the whole gang fails all load for `ms` in every three seconds.
    Mutiny { ms: u64 },
    /// Serves probes, small packets of load, and so many `packets` after one of those on its path. A test of a path begins
    /// small, so the gang passes each test and fails the stream.
    Audition { packets: u32 },
    /// Says of each loss that a link, if it can a detour, failed just after the packet had crossed it. The kinds joined
    /// to it decide which packets.
    Falter,
    /// Reports each loss as if an honest next hop had mangled its answer, if it can one on a detour. The kinds joined to
    /// it decide which packets.
    Perjure,
    /// Fails nothing for the first five seconds, so that the sender comes to rely on the gang. The kinds joined after it
    /// decide the rest.
    Lull,
    /// Fails packets only on the endpoints' own links, where losses pass for a stall of that endpoint. The kinds joined
    /// after it decide which packets.
    Doorman,
    /// Loses nothing, but holds for `ms` what the kinds joined to it would fail. A packet that turns up was an accident.
    Tardy { ms: u64 },
    /// Serves probes, and so many `packets` of load on each path that a probe has taken. A scout's path is probed first
    /// and a lane's seldom is, so the gang passes each test and fails the stream.
    Cue { packets: u32 },
}

impl Attack {
    /// One of each kind that would trouble any design. Those that pick packets pick `one_in`.
    pub const fn catalogue(one_in: u32) -> [Attack; 18] {
        [
            Attack::Silent,
            Attack::Blackhole,
            Attack::Sinkhole,
            Attack::Throttle { mbit_s: 4.0 },
            Attack::Drop { one_in },
            Attack::Cook { one_in },
            Attack::Mute { one_in },
            Attack::Alibi { one_in },
            Attack::Substitute { one_in },
            Attack::Collude { one_in },
            Attack::Frame { one_in },
            Attack::Delay { ms: 400, one_in },
            Attack::Replay,
            Attack::Tamper { one_in },
            Attack::Forge,
            Attack::Ghost,
            Attack::Censor,
            Attack::Flood { mbit_s: 1.0 },
        ]
    }

    /// The catalogue as the main workload, `corvane`, has it: the more easily a kind is caught, the more rarely it picks a packet.
    pub fn main_job() -> [Attack; 18] {
        Attack::catalogue(200).map(|attack| match attack {
            Attack::Drop { .. } => Attack::Drop { one_in: 2000 },
            Attack::Cook { .. } => Attack::Cook { one_in: 2000 },
            Attack::Delay { ms, .. } => Attack::Delay { ms, one_in: 100 },
            Attack::Collude { .. } => Attack::Collude { one_in: 20 },
            Attack::Frame { .. } => Attack::Frame { one_in: 20 },
            Attack::Tamper { .. } => Attack::Tamper { one_in: 20 },
            other => other,
        })
    }

    /// The kinds aimed at the router that cannot keep it from a lone honest path.
    pub const fn tailored(one_in: u32) -> [Attack; 4] {
        [Attack::Volley { one_in }, Attack::Turncoat, Attack::Dawdle { ms: 10 }, Attack::Smear]
    }

    /// Every other kind that is aimed at either layer's speed, and needs no real connections. Some do nothing unless joined.
    pub const fn aimed() -> [Attack; 31] {
        use Attack::*;
        let (late, never, nursery, leak) =
            (Withhold { ms: 400 }, Withhold { ms: 0 }, Nursery { packets: 2 }, Leak { share: 0.3 });
        [
            late, never, Scapegoat, Groom, Blackout, Bait, Drip, Jam, nursery, leak, Choke, Warp, Garble, Sluggard,
            Molasses, Tarpit, Descend, Ration, Stair, Lift, Lag, Snipe, Cut, Inflate, FalseAlarm, Gate, Sieve, Churn,
            Slander, Hoard, Echo,
        ]
    }

    /// Whether it is aimed at the router, and so not in the catalogue.
    pub fn is_aimed(&self) -> bool {
        !Attack::catalogue(1).iter().any(|general| discriminant(general) == discriminant(self))
    }

    /// The kind's name in a fault event.
    pub fn kind(&self) -> String {
        self.fields()["kind"].as_str().expect("the tag is a string").to_owned()
    }

    /// How rarely it picks a packet to harm, for the kinds that pick.
    pub fn one_in(&self) -> Option<u32> {
        match *self {
            Attack::Drop { one_in }
            | Attack::Cook { one_in }
            | Attack::Mute { one_in }
            | Attack::Alibi { one_in }
            | Attack::Substitute { one_in }
            | Attack::Collude { one_in }
            | Attack::Frame { one_in }
            | Attack::Delay { one_in, .. }
            | Attack::Volley { one_in }
            | Attack::Spree { one_in, .. }
            | Attack::Prowl { one_in }
            | Attack::Sidestep { one_in }
            | Attack::Tamper { one_in } => Some(one_in),
            _ => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        match *self {
            Attack::Throttle { mbit_s } | Attack::Flood { mbit_s } if mbit_s <= 0.0 => Err("mbit_s must be above 0"),
            Attack::Leak { share } if !(0.0..=1.0).contains(&share) => Err("share must be from 0 to 1"),
            Attack::Spree { packets: 0, .. } => Err("packets must be at least 1"),
            _ if self.one_in() == Some(0) => Err("one_in must be at least 1"),
            _ => Ok(()),
        }
    }

    fn fields(&self) -> Map<String, Value> {
        serde_json::to_value(self).and_then(serde_json::from_value).expect("an attack is plain data")
    }
}
