//! Two sites on one direct link, with calls in place of machines.

use std::time::Duration;

use scree_base::{Authority, NodeId, SecretKey, Topology};
use scree_mesh::{Connection, Machine, MeshEndpoint, Output, Settings, Side};
use scree_stream::MeshCall;

use super::*;

const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

struct Pair {
    endpoints: [MeshEndpoint; 2],
    carriers: [Carrier; 2],
    now: Instant,
}

fn id(number: u8) -> StreamId {
    StreamId([number; 16])
}

fn badge(number: u8) -> Badge {
    Badge { id: id(number), key: StatusKey([number; 32]) }
}

fn endpoint(node: NodeId, seed: u8) -> MeshEndpoint {
    let (root, key) = (SecretKey::from_seed([9; 32]), |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]));
    let topology = Topology { relays: 0, links: vec![ENDS.into()] };
    let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
    let charter = authority.charter(node).verify(&root.public().signing).unwrap();
    MeshEndpoint::new(charter, key(node), Settings::default(), [seed; 32])
}

impl Pair {
    fn new() -> Pair {
        let endpoints = ENDS.map(|node| endpoint(node, node.index() as u8));
        Pair { endpoints, carriers: Default::default(), now: Instant::START }
    }

    /// At both sites.
    fn add(&mut self, number: u8, class: Lane) -> Port {
        self.carriers.each_mut().map(|carrier| carrier.add(badge(number), class).unwrap())[0]
    }

    fn call(&mut self, site: usize, port: Port, call: MeshCall) {
        port.apply(call, &mut self.endpoints[site], self.now);
    }

    fn send(&mut self, port: Port, lane: Lane, text: &'static str) {
        self.call(0, port, MeshCall::Send { lane, item: text.into(), payload_bytes: 0 });
    }

    /// Gives what has reached each site.
    fn run(&mut self, span_ms: u32) -> [Vec<String>; 2] {
        let mut seen = [Vec::new(), Vec::new()];
        for site in (0..span_ms).flat_map(|_| [0, 1]) {
            self.now += Duration::from_micros(500);
            self.turn(site);
            let events = std::iter::from_fn(|| self.endpoints[site].poll_event());
            seen[site].extend(events.filter_map(|event| self.carriers[site].sort(event)).map(describe));
        }
        seen
    }

    fn turn(&mut self, site: usize) {
        let (now, [own, far]) = (self.now, self.endpoints.get_disjoint_mut([site, 1 - site]).unwrap());
        let far_side = |side| {
            let side = if side == Side::Dialled { Side::Accepted(0) } else { Side::Dialled };
            Connection { peer: ENDS[site], side }
        };
        if own.poll_timeout().is_some_and(|deadline| deadline <= now) {
            own.handle_timeout(now);
        }
        while let Some(output) = own.poll_output(now) {
            match output {
                Output::Dial(peer) => {
                    far.handle_input(now, scree_mesh::Input::Connected(far_side(Side::Dialled)));
                    own.handle_input(now, scree_mesh::Input::Connected(Connection::dialled(peer)));
                }
                Output::Send(to, frame) => {
                    let bytes = [frame.head, frame.body].concat().into();
                    far.handle_input(now, scree_mesh::Input::Frame(far_side(to.side), bytes));
                }
                _ => {}
            }
        }
    }
}

fn describe(delivery: Delivery) -> String {
    let text = |bytes: Bytes| String::from_utf8_lossy(&bytes).into_owned();
    match delivery {
        Delivery::Stream(number, Input::Item(item)) => format!("{number} {}", text(item.join())),
        Delivery::Stream(number, Input::Status(status)) => format!("{number} status {}", text(status)),
        Delivery::Note(note) => format!("note {}", text(note.join())),
        Delivery::Convicted(conviction) => panic!("{conviction:?}"),
    }
}

fn sorted(mut seen: Vec<String>) -> Vec<String> {
    seen.sort();
    seen.dedup();
    seen
}

/// A machine on empty disks takes whichever stream it hears of.
#[test]
fn a_frame_reaches_only_the_stream_with_its_id_however_the_sites_number_theirs() {
    let mut pair = Pair::new();
    let ports = [1, 2, 3].map(|number| pair.carriers[0].add(badge(number), Lane::Live).unwrap());
    [3, 1].into_iter().for_each(|number| _ = pair.carriers[1].add(badge(number), Lane::Bulk).unwrap());
    for (port, name) in [Port::MAIN].into_iter().chain(ports).zip(["\0main", "one", "two", "three"]) {
        pair.send(port, Lane::Live, name);
        pair.call(0, port, MeshCall::SetStatus(name.into()));
    }
    send_note(&mut pair.endpoints[0], "cases".into());
    let [_, seen] = pair.run(300);
    let expected = ["0 \0main", "0 status \0main", "1 status three", "1 three", "2 one", "2 status one", "note cases"];
    assert_eq!((sorted(seen), pair.carriers[1].strays()), (expected.map(String::from).into(), 2));
}

#[test]
fn a_streams_clear_spares_the_others_and_the_clear_of_its_backfills_spares_its_messages() {
    let clears = [(MeshCall::Clear, 0), (MeshCall::ClearBulk, 1)];
    for ((clear, lanes_kept), cleared) in clears.into_iter().flat_map(|it| [0, 1, 2].map(|at| (it.clone(), at))) {
        let mut pair = Pair::new();
        let ports = [Port::MAIN, pair.add(1, Lane::Live), pair.add(2, Lane::Bulk)];
        let mut expected = Vec::new();
        for (number, port) in ports.into_iter().enumerate() {
            for (lane, text) in Lane::BOTH.into_iter().zip(["batch", "backfill"]) {
                pair.send(port, lane, text);
                expected.extend((number != cleared || (lane as u8) < lanes_kept).then(|| format!("{number} {text}")));
            }
        }
        pair.call(0, ports[cleared], clear);
        let [_, seen] = pair.run(300);
        assert_eq!(sorted(seen), sorted(expected));
    }
}

#[test]
fn a_live_stream_passes_a_bulk_one_and_a_status_its_own_streams_items() {
    let mut pair = Pair::new();
    let (bulk, live) = (pair.add(1, Lane::Bulk), pair.add(2, Lane::Live));
    pair.send(bulk, Lane::Live, "history");
    pair.send(live, Lane::Live, "command");
    ["the longer", "newest"].into_iter().for_each(|text| pair.call(0, bulk, MeshCall::SetStatus(text.into())));
    let [_, seen] = pair.run(300);
    assert_eq!(seen, ["2 command", "1 status newest", "1 history"]);
}

#[test]
fn a_status_is_repeated_from_either_site_until_its_stream_steps_down() {
    for site in [0, 1] {
        let mut pair = Pair::new();
        let port = pair.add(1, Lane::Bulk);
        pair.call(site, port, MeshCall::SetStatus("ready".into()));
        pair.run(1200);
        assert_eq!(pair.run(2000)[1 - site], ["1 status ready"; 4]);
        pair.call(site, port, MeshCall::Follow);
        assert_eq!(pair.run(2000)[1 - site], [""; 0]);
    }
}

#[test]
fn frames_copy_no_payload() {
    let (payload, mut carrier) = (Bytes::from(vec![7; 1000]), Carrier::default());
    carrier.add(badge(1), Lane::Live).unwrap();
    let framed = frame::wrap(Header::Item(id(1)), &payload.clone().into());
    for item in [payload.clone().into(), framed] {
        let Some(Delivery::Stream(_, Input::Item(item))) = carrier.sort(Event::Item(item)) else { panic!() };
        assert_eq!(item.join().as_ptr_range(), payload.as_ptr_range());
    }
}

#[test]
fn a_status_that_is_cut_short_or_made_of_two_is_a_stray() {
    let mut carrier = Carrier::default();
    [1, 2].into_iter().for_each(|number| _ = carrier.add(badge(number), Lane::Live).unwrap());
    let [own, later, other] =
        [(1, "aa"), (1, "bb"), (2, "aa")].map(|(it, text)| frame::wrap_status(&badge(it), text.into()).join());
    for at in 16..own.len() {
        let spliced = [&later, &other].map(|rest| Bytes::from([&own[..at], &rest[at..]].concat()));
        for item in spliced.into_iter().chain([own.slice(..at)]) {
            assert_eq!(
                carrier.sort(Event::Item(item.clone().into())).is_some(),
                [&own, &later, &other].contains(&&item)
            );
        }
    }
}

/// A producer knows the stream's id from its receipts.
#[test]
fn a_status_that_was_made_without_the_streams_key_is_a_stray() {
    let mut carrier = Carrier::default();
    carrier.add(badge(1), Lane::Live).unwrap();
    let is_taken =
        |key| carrier.sort(Event::Item(frame::wrap_status(&Badge { id: id(1), key }, "aa".into()))).is_some();
    assert_eq!([badge(1).key, StatusKey([0; 32])].map(is_taken), [true, false]);
}

#[test]
fn mains_status_tells_the_far_site_how_many_streams_there_are() {
    let mut carrier = Carrier::default();
    for (count, first) in [(1, 0), (3, 1), (1, 1), (8, 0)] {
        let sent = Bytes::from(vec![first, 7]);
        let delivery = carrier.sort(Event::Status(frame::add_count(count, sent.clone())));
        assert!(matches!(delivery, Some(Delivery::Stream(0, Input::Status(status))) if status == sent));
        assert_eq!(carrier.far_streams(), Some(count));
    }
}

#[test]
fn a_site_has_eight_streams_with_ids_of_their_own() {
    let mut carrier = Carrier::default();
    (1..8).for_each(|number| _ = carrier.add(badge(number), Lane::Bulk).unwrap());
    assert_eq!(carrier.add(badge(7), Lane::Live).unwrap_err(), BadStream::SameId(id(7)));
    assert_eq!(carrier.add(badge(8), Lane::Live).unwrap_err(), BadStream::TooMany);
}
