//! What a corrupt relay is told to do. `scree-attack` does it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Corruption {
    #[serde(flatten)]
    pub attack: Attack,
    /// The relay behaves until it has carried this many more packets.
    #[serde(default)]
    pub after_packets: u64,
}

impl From<Attack> for Corruption {
    fn from(attack: Attack) -> Corruption {
        Corruption { attack, after_packets: 0 }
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

    /// One of each kind that is aimed at this design.
    pub const fn tailored(one_in: u32) -> [Attack; 4] {
        [Attack::Volley { one_in }, Attack::Turncoat, Attack::Dawdle { ms: 10 }, Attack::Smear]
    }

    /// The kind's name in a fault event.
    pub fn kind(&self) -> String {
        let fields = serde_json::to_value(self).expect("an attack is plain data");
        fields["kind"].as_str().expect("the tag is a string").to_owned()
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
            | Attack::Tamper { one_in } => Some(one_in),
            _ => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        match *self {
            Attack::Throttle { mbit_s } | Attack::Flood { mbit_s } if mbit_s <= 0.0 => Err("mbit_s must be above 0"),
            _ if self.one_in() == Some(0) => Err("one_in must be at least 1"),
            _ => Ok(()),
        }
    }
}
