//! A corrupt neighbour, with its own key, sends packets that no honest node would.

use bytes::BytesMut;
use quinn_proto::ConnectionId;
use rustls::Side;
use rustls::quic::{ClientConnection, KeyChange, Keys, ServerConnection, Space, Version};

use super::packets::*;
use super::*;
use crate::Tls;
use crate::quic::unsent::SHORT_PIECES_MAX;

const IMMEDIATE_ACK: u8 = 0x1f;

/// TLS repeats the cookie in its second greeting, which would fill a first packet. QUIC asserts that none has 16 KiB.
#[test]
fn a_long_tls_cookie_ends_the_dial_and_not_the_node() {
    const HELLO_RETRY_REQUEST: [u128; 2] = [0xcf21ad74e59a6111be1d8c021e65b891, 0xc2a211167abb8c5e079e09e2c8a8339c];
    let (mut victim, first) = Victim::dialling();
    let counted = |bytes: Vec<u8>| [(bytes.len() as u16).to_be_bytes().into(), bytes].concat();
    // The version, and the cookie.
    let extensions = [vec![0, 43, 0, 2, 3, 4, 0, 44], counted(counted(vec![0; 17_000]))].concat();
    let random = HELLO_RETRY_REQUEST.map(u128::to_be_bytes).concat();
    let body = [vec![3, 3], random, vec![0, 0x13, 1, 0], counted(extensions)].concat();
    let keys = initial_keys(&first.destination, Side::Server);
    for (number, piece) in (0..).zip([vec![2, 0], counted(body)].concat().chunks(1000)) {
        victim.hear(&initial((&first.source, OWN_ID), &[], number, &crypto(1000 * number, piece), &keys.local));
    }
    assert!(victim.quic.sessions.is_empty());
}

/// The token would all but fill each first packet. An acknowledgement then never fits into one, and stays due for ever.
#[test]
fn a_long_retry_token_does_not_make_a_dialler_send_without_end() {
    let (mut victim, mut first) = Victim::dialling();
    let (ids, keys) = ((&first.source.clone()[..], OWN_ID), initial_keys(OWN_ID, Side::Server));
    let retry = [long_header(0xf0, ids), vec![0; 1100]].concat();
    let tag = victim.quic.handshakes.doorman().crypto.retry_tag(1, &ConnectionId::new(&first.destination), &retry);
    let mut answers = victim.hear(&[&retry[..], &tag].concat());

    // The id of the retry, and packets of 1,200 bytes at most.
    let ([greeting, rest], later_keys) = victim.greet(&mut first, &[(0x10, OWN_ID), (3, &varint(1200)[..])]);
    let greeting = initial(ids, &[], 0, &greeting, &keys.local);
    let pings = (1..=64).flat_map(|number| initial(ids, &[], 2 * number, &[PING], &keys.local)).collect();
    answers.extend(victim.hear(&[greeting, pings, handshake(ids, 0, &rest, &later_keys.local)].concat()));
    assert!(answers.iter().all(|packet| packet[5] == FIRST_ID.len() as u8), "it has followed the retry");
}

/// A dialler keeps the handshake's key until it is told that all is done, and each ping wears it.
#[test]
fn a_handshake_does_not_go_on_for_ever() {
    let (mut victim, mut first) = Victim::dialling();
    let ([greeting, rest], keys) = victim.greet(&mut first, &[]);
    let ids = (&first.source[..], OWN_ID);
    victim.hear(&initial(ids, &[], 0, &greeting, &initial_keys(&first.destination, Side::Server).local));
    victim.hear(&handshake(ids, 0, &rest, &keys.local));
    assert!(victim.is_connected());
    (1..200).for_each(|number| _ = victim.hear(&handshake(ids, number, &[PING], &keys.local)));
    assert!(victim.quic.sessions.is_empty());
}

/// Each is answered with a new id, which waits for room in the window if nothing is ever acknowledged.
#[test]
fn a_caller_that_keeps_retiring_connection_ids_is_cut_off() {
    let mut call = Call::new();
    (1..50).for_each(|id| _ = call.send(&[0x19, id]));
    assert!(!call.victim.is_connected());
}

/// An honest neighbour repeats its one retirement for as long as that seems lost.
#[test]
fn a_caller_that_repeats_one_retirement_is_not_cut_off() {
    let mut call = Call::new();
    (1..50).for_each(|_| _ = call.send(&[0x19, 1]));
    assert!(call.victim.is_connected());
}

/// QUIC would sort and copy hundreds of pieces for every few bytes of these.
#[test]
fn a_packet_of_one_byte_pieces_is_refused_unread() {
    let mut call = Call::new();
    let [even, odd] = [700, 701].map(|start| (start..1400).step_by(2));
    call.send(&even.chain(0..700).chain(odd).flat_map(|offset| stream(offset, &[0])).collect::<Vec<_>>());
    assert!(matches!(call.victim.peers.poll_input(), Some(Input::Disconnected(_))));
}

/// Each packet is as dear as the screen allows, and they come faster than they are read.
#[test]
fn a_backlog_of_dear_packets_neither_stretches_a_turn_nor_grows_without_bound() {
    const PACKETS: u32 = 2000;
    let mut call = Call::new();
    for first in (0..PACKETS).map(|packet| packet * 256) {
        let packet = call.seal(&(first..first + 256).rev().flat_map(|offset| stream(offset, &[0])).collect::<Vec<_>>());
        call.victim.queue(&packet);
    }
    let mut turns = 0;
    while turns == 0 || call.victim.quic.turns.next_at().is_some() {
        call.victim.turn();
        turns += 1;
    }
    let read = call.session().connection.stats().frame_rx.stream / 256;
    assert!(turns > 1 && read < u64::from(PACKETS), "{read} packets in {turns} turns");
}

/// QUIC finds each piece by walking all before it, so one acknowledgement could cost the square of their number.
#[test]
fn unacknowledged_answers_are_kept_in_few_pieces() {
    let mut call = Call::new();
    for _ in 0..20 * SHORT_PIECES_MAX {
        call.answer(10);
        call.victim.turn();
    }
    assert!(call.victim.is_connected());
    assert!(call.session().unsent.unacknowledged.pieces() < 2 * SHORT_PIECES_MAX);
}

/// QUIC remembers each, and forgets none that is followed by a frame.
#[test]
fn unacknowledged_acknowledgements_count_as_held() {
    let mut call = Call::new();
    (0..1000).for_each(|_| _ = call.send(&[IMMEDIATE_ACK]));
    assert!(call.victim.quic.held.values().map(Held::bytes).sum::<usize>() > 200_000);
}

/// Whatever went before the one packet that is acknowledged counts as lost.
#[test]
fn feigned_loss_buys_few_copies() {
    const FRAME_BYTES: usize = 100_000;
    let (mut call, mut start, mut sent_bytes) = (Call::new(), Instant::now(), 0);
    call.answer(FRAME_BYTES);
    for _ in 0..200 {
        std::thread::sleep(Duration::from_millis(2));
        // It may give the connection up. The next call is held to the same bound.
        if call.victim.quic.sessions.is_empty() {
            (call, start, sent_bytes) = (Call::new(), Instant::now(), 0);
            call.answer(FRAME_BYTES);
        }
        let last = call.session().recorder.numbers().sent as u32;
        // A short piece goes last, so that the long one is never acknowledged.
        sent_bytes += call.send(&[&[2][..], &varint(last), &[0, 0, 0]].concat()).concat().len();
        call.answer(10);
        sent_bytes += call.victim.turn().concat().len();
        assert!(sent_bytes < 8 * FRAME_BYTES + 20 * start.elapsed().as_millis() as usize, "{sent_bytes} bytes");
    }
}

/// A copy of a thousand short pieces takes five times as long to send as the packets that ask for it take to read.
#[test]
fn the_time_that_sending_takes_counts_towards_a_sessions_next_turn() {
    let mut call = Call::new();
    call.victim.quic.outlet.datagrams.time_per_send = Duration::from_millis(60);
    assert!(!call.send(&[IMMEDIATE_ACK]).is_empty());
    call.send(&[PING]);
    assert!(call.victim.quic.turns.is_over());
}

/// Each group has only checks, and what they mend is no packet.
#[test]
fn the_time_that_mending_takes_is_bounded_and_counts_towards_a_sessions_next_turn() {
    const GROUPS: usize = 2000;
    let mut call = Call::new();
    let Outlet { datagrams, protector, .. } = &mut call.victim.quic.outlet;
    for _ in 0..GROUPS {
        let group =
            protector.protect(&mut vec![0x55; 8400], Cut { checks: 32, datagram_bytes_max: 273, ..Cut::default() });
        datagrams.incoming.extend(group.datagrams().skip(32).map(<[u8]>::to_vec));
    }
    let mended = call.victim.quic.take_arrivals().len();
    assert!((1..GROUPS / 2).contains(&mended), "{mended} groups were mended");
    // More than any turn has, however long the pause before it.
    *call.victim.quic.mending_times.get_mut(&ADDRESS).unwrap() += Duration::from_millis(60);
    call.send(&[PING]);
    assert!(call.victim.quic.turns.is_over() && call.victim.quic.mending_times.is_empty());
}

/// It turns over twice as fast as the honest link, which has a window under way.
#[test]
fn junk_that_turns_over_faster_than_a_long_link_does_not_have_it_cut_off() {
    let staleness = |is_taken: bool, held_frames: u32| {
        let (mut call, frame) = (Call::new(), [&9996u32.to_le_bytes()[..], &[0; 9996]].concat());
        call.victim.peers.keep(Instant::now(), call.connection);
        for number in (0..20).chain((21..).take(held_frames as usize)) {
            call.send(&stream(10_000 * number, &frame));
        }
        let confirmation = Transmit { taken_bytes: if is_taken { 200_000 } else { 0 }, ..Transmit::default() };
        call.victim.quic.send(&mut call.victim.peers, call.connection, confirmation);
        call.victim.quic.stalest_holder(&call.victim.peers, Way::Receiving).unwrap().0
    };
    assert!(staleness(true, 20) < staleness(false, 10), "the honest link makes way");
}

#[test]
fn what_waits_behind_the_gaps_of_kept_neighbours_is_bounded() {
    let mut call = Call::new();
    call.victim.peers.keep(Instant::now(), call.connection);
    (1..=10).for_each(|number| _ = call.send(&stream(10_000 * number, &[0; 10_000])));
    assert!((90_001..=200_000).contains(&call.victim.quic.held_bytes(&call.victim.peers, Way::Receiving)));
    let (_, (_, id)) = call.victim.quic.stalest_holder(&call.victim.peers, Way::Receiving).unwrap();
    assert!(call.victim.is_connected());
    call.victim.quic.cut_off(&mut call.victim.peers, id);
    assert!(!call.victim.is_connected());
}

/// QUIC keeps a piece that comes early as a slice of its packet, and nobody counts the rest of that buffer.
#[test]
fn an_early_piece_of_a_handshake_does_not_keep_what_came_with_it() {
    let (id, header, mut sealed) = ([7; 20], [INITIAL], crypto(100, &[0]));
    let tag = initial_keys(&id, Side::Client).local.packet.encrypt_in_place(0, &header, &mut sealed).unwrap();
    let mut rest = BytesMut::from(&[&sealed, tag.as_ref(), &[0; 16_000]].concat()[..]);
    let mut payload = rest.split_to(rest.len() - 16_000);
    let keys = Victim::new().quic.handshakes.doorman().crypto.initial_keys(1, &ConnectionId::new(&id)).ok().unwrap();
    keys.packet.remote.decrypt(0, &header, &mut payload).unwrap();
    assert!(rest.freeze().is_unique() && payload == crypto(100, &[0]));
}

/// The far end, with the near one played by the test.
struct Victim {
    quic: Quic<Tray>,
    peers: Peers,
    corrupt: Identity,
}

/// One whose handshake is done.
struct Call {
    victim: Victim,
    connection: scree_mesh::Connection,
    id: Vec<u8>,
    keys: Keys,
    number: u32,
}

impl Victim {
    fn new() -> Victim {
        let Pair { near, far, peers: [_, peers], .. } = Pair::new();
        Victim { quic: far, peers, corrupt: near.handshakes.identity }
    }

    /// With the first packet of its dial.
    fn dialling() -> (Victim, Long) {
        let mut victim = Victim::new();
        victim.quic.dial(&mut victim.peers, Instant::now(), NEAR);
        let first = Long::cut(&mut &victim.turn()[0][..]);
        (victim, first)
    }

    /// The frames of a callee's two packets, and the keys for the second.
    fn greet(&self, first: &mut Long, more_parameters: &[(u8, &[u8])]) -> ([Vec<u8>; 2], Keys) {
        let hello = crypto_data(&first.open(&initial_keys(&first.destination, Side::Server).remote));
        let parameters = parameters(&[&[(0, &first.destination[..]), (0x0f, OWN_ID)], more_parameters].concat());
        let config = Tls::new(&self.corrupt.key).server_config(&self.corrupt.signing_keys(FAR)).unwrap();
        let (mut tls, mut messages) =
            (ServerConnection::new(config.into(), Version::V1, parameters).unwrap(), [vec![], vec![]]);
        tls.read_hs_in_space(&hello, Space::Initial).unwrap();
        let Some(KeyChange::Handshake { keys }) = tls.write_hs(&mut messages[0]) else {
            panic!("a greeting brings keys")
        };
        tls.write_hs(&mut messages[1]);
        (messages.map(|message| crypto(0, &message)), keys)
    }

    fn is_connected(&self) -> bool {
        self.peers.is_connected(NEAR)
    }

    fn hear(&mut self, packet: &[u8]) -> Vec<Vec<u8>> {
        self.queue(packet);
        self.turn()
    }

    fn queue(&mut self, bytes: &[u8]) {
        let Outlet { datagrams, protector, .. } = &mut self.quic.outlet;
        let group = protector.protect(&mut bytes.to_vec(), Cut::default());
        datagrams.incoming.extend(group.datagrams().map(<[u8]>::to_vec));
    }

    /// Returns the packets that it sends.
    fn turn(&mut self) -> Vec<Vec<u8>> {
        self.quic.receive(&mut self.peers, Instant::now());
        self.quic.flush(&mut self.peers);
        let (mut mender, mut arrivals) = (Mender::default(), Vec::new());
        for bytes in self.quic.outlet.datagrams.outgoing.drain(..) {
            mender.take(ADDRESS, Batch { bytes: &bytes, stride: bytes.len() }, Source::Paying, |it| arrivals.push(it));
        }
        arrivals.into_iter().map(|arrival| arrival.packet.into()).collect()
    }
}

impl Call {
    fn new() -> Call {
        let mut victim = Victim::new();
        let config = Tls::new(&victim.corrupt.key).client_config(&victim.corrupt.signing_keys(FAR)).unwrap();
        // Our connection id, how many of the callee's we take, and room for its one stream.
        let (first_id, room) = (first_id(&victim.corrupt, FAR), varint(1 << 29));
        let parameters = parameters(&[(0x0f, OWN_ID), (0x0e, &[8]), (4, &room), (7, &room), (9, &[1])]);
        let mut tls = ClientConnection::new(config.into(), Version::V1, ADDRESS.ip().into(), parameters).unwrap();
        let (mut keys, mut message) = (initial_keys(&first_id, Side::Client), Vec::new());
        tls.write_hs(&mut message);
        let answer = victim.hear(&first_packet(&first_id, crypto(0, &mem::take(&mut message)), &keys.local)).concat();
        let (mut rest, mut id) = (&answer[..], Vec::new());
        for (kind, space) in [(INITIAL, Space::Initial), (HANDSHAKE, Space::Handshake)] {
            let mut packet = Long::cut(&mut rest);
            assert_eq!(packet.kind, kind);
            tls.read_hs_in_space(&crypto_data(&packet.open(&keys.remote)), space).unwrap();
            let (KeyChange::Handshake { keys: next } | KeyChange::OneRtt { keys: next, .. }) =
                tls.write_hs(&mut message).unwrap();
            if kind == HANDSHAKE {
                victim.hear(&handshake((&packet.source, OWN_ID), 0, &crypto(0, &message), &keys.local));
            }
            (id, keys) = (packet.source, next);
        }
        let Some(Input::Connected(connection)) = victim.peers.poll_input() else { panic!("the call is taken") };
        Call { victim, connection, id, keys, number: 0 }
    }

    fn session(&self) -> &Session {
        self.victim.quic.sessions.values().next().unwrap()
    }

    fn send(&mut self, frames: &[u8]) -> Vec<Vec<u8>> {
        let packet = self.seal(frames);
        self.victim.hear(&packet)
    }

    fn seal(&mut self, frames: &[u8]) -> Vec<u8> {
        self.number += 1;
        short(&self.id, self.number, frames, &self.keys.local)
    }

    /// The victim's machine sends a frame.
    fn answer(&mut self, bytes: usize) {
        let transmit = Transmit { body: vec![0; bytes].into(), ..Transmit::default() };
        self.victim.quic.send(&mut self.victim.peers, self.connection, transmit);
    }
}
