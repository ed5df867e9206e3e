//! Clients that write their own frames, to make HTTP/2 hold what no call pays for.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use crate::greed::{greet, kernels_view, peak_mib, running_mesh};
use crate::mesh::{Mesh, PATIENCE};

const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

/// In HPACK: `POST`, `https`, and then a path that is kept out of the table, or is put in.
const HEALTH: &[u8] = b"\x83\x87\x04\x1c/grpc.health.v1.Health/Check";
const SUBMIT: &[u8] = b"\x83\x87\x04\x17/scree.v1.Sender/Submit";
const INDEXED_PATH: &[u8] = b"\x83\x87\x44\x02/x";
/// Each sets the table's size, and may be repeated to make headers long.
const KEEP_THE_TABLE: &[u8] = b"\x3f\xe1\x1f";
const EMPTY_THE_TABLE: &[u8] = b"\x20";

/// At the sender, `onlooker` may hold about 45 MiB.
struct Client {
    stream: StreamOwned<ClientConnection, TcpStream>,
    unsent: Vec<u8>,
    calls: u32,
    answers: u32,
    frame_bytes_max: usize,
}

impl Client {
    fn connect(mesh: &Mesh, name: &str) -> io::Result<Client> {
        let (stream, unsent) = (greet(mesh, "sender", name), b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec());
        stream.sock.set_read_timeout(Some(PATIENCE))?;
        stream.sock.set_nodelay(true)?;
        let mut client = Client { stream, unsent, calls: 0, answers: 0, frame_bytes_max: 16 << 10 };
        client.frame(SETTINGS, 0, 0, &[]);
        client.sync().map(|()| client)
    }

    fn frame(&mut self, kind: u8, flags: u8, stream: u32, body: &[u8]) {
        let length = (body.len() as u32).to_be_bytes();
        self.unsent.extend([&length[1..], &[kind, flags], &stream.to_be_bytes(), body].concat());
    }

    fn call(&mut self, headers: &[u8]) -> &mut Client {
        self.frame(HEADERS, END_HEADERS, 2 * self.calls + 1, headers);
        self.calls += 1;
        self
    }

    /// Until then it may use a table of headers.
    fn take_settings(&mut self) {
        self.frame(SETTINGS, ACK, 0, &[]);
    }

    /// Returns once the endpoint has read all, and fails if it has hung up.
    fn sync(&mut self) -> io::Result<()> {
        self.frame(PING, 0, 0, &[0; 8]);
        self.stream.write_all(&std::mem::take(&mut self.unsent))?;
        loop {
            let mut head = [0; 9];
            self.stream.read_exact(&mut head)?;
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.stream.read_exact(&mut body)?;
            match (head[3], head[4]) {
                (PING, ACK) => return Ok(()),
                (HEADERS, _) => self.answers += 1,
                (SETTINGS, 0) => {
                    for setting in body.chunks(6).filter(|setting| setting[1] == 5) {
                        self.frame_bytes_max = u32::from_be_bytes(*setting.last_chunk().unwrap()) as usize;
                    }
                }
                _ => {}
            }
        }
    }
}

/// Those that get through `act`. They stay connected.
fn crowd(mesh: &Mesh, name: &str, count: usize, act: impl Fn(&mut Client) -> io::Result<()>) -> Vec<Client> {
    let join = |_| Client::connect(mesh, name).and_then(|mut client| act(&mut client).map(|()| client)).ok();
    (0..count).filter_map(join).collect()
}

#[test]
fn the_paths_of_open_calls_hold_on_to_little_memory() {
    let (mut mesh, _) = running_mesh();
    let _clients = crowd(&mesh, "rival", 1, |client| {
        let headers = [&KEEP_THE_TABLE.repeat(client.frame_bytes_max / 3 - 20), HEALTH].concat();
        (0..600).try_for_each(|_| client.call(&headers).sync())
    });
    let peak = peak_mib(&mut mesh, "sender");
    assert!(peak < 120, "{peak} MiB");
}

#[test]
fn a_connection_pays_for_the_paths_in_its_table_of_headers() {
    for (table, admitted) in [(KEEP_THE_TABLE, 1..10), (EMPTY_THE_TABLE, 12..13)] {
        let (mesh, _) = running_mesh();
        let headers = [&table.repeat(16_000 / table.len()), INDEXED_PATH].concat();
        let clients = crowd(&mesh, "onlooker", 12, |client| {
            if table == EMPTY_THE_TABLE {
                client.take_settings();
            }
            (0..100).try_for_each(|_| client.call(&headers).sync())
        });
        assert!(admitted.contains(&clients.len()), "{}", clients.len());
    }
}

#[test]
fn calls_that_http2_answers_itself_are_counted() {
    let (mesh, _) = running_mesh();
    let mut client = Client::connect(&mesh, "onlooker").unwrap();
    // A field of 3,967 bytes goes into the table, and each call names it five times, which is too long.
    client.call(&[HEALTH, b"\x40\x01x\x7f\x80\x1e", &[b'x'; 3967]].concat());
    (0..2000).for_each(|_| _ = client.call(&[HEALTH, b"\xbe\xbe\xbe\xbe\xbe"].concat()));
    assert!(client.sync().is_err());
}

#[test]
fn a_connection_pays_for_the_most_calls_that_it_has_had() {
    let (mesh, _) = running_mesh();
    let clients = crowd(&mesh, "onlooker", 80, |client| {
        client.take_settings();
        (0..300).for_each(|_| _ = client.call(&[EMPTY_THE_TABLE, SUBMIT].concat()));
        while client.answers < 300 {
            client.sync()?;
        }
        (0..300).for_each(|call| client.frame(RESET, 0, 2 * call + 1, &[0, 0, 0, 8]));
        client.sync()
    });
    assert!((1..60).contains(&clients.len()), "{}", clients.len());
}

/// As when the deadlines of many calls pass during a pause of the endpoint.
#[test]
fn calls_that_are_cancelled_at_once_do_not_cost_the_connection() {
    let (mesh, _) = running_mesh();
    let mut client = Client::connect(&mesh, "rival").unwrap();
    client.take_settings();
    for call in 0..200 {
        client.call(&[EMPTY_THE_TABLE, HEALTH].concat()).frame(RESET, 0, 2 * call + 1, &[0, 0, 0, 8]);
    }
    client.sync().unwrap();
}

/// A certificate may begin 20,000 calls at once, and as many in each second. A slow machine only makes it take longer.
#[test]
fn a_certificate_cannot_fill_the_thread_with_cancelled_calls_however_often_it_connects() {
    let (mesh, _) = running_mesh();
    let start = Instant::now();
    for _connection in 0..10 {
        let mut client = Client::connect(&mesh, "rival").unwrap();
        client.take_settings();
        for call in 0..10_000 {
            client.call(&[EMPTY_THE_TABLE, HEALTH].concat()).frame(RESET, 0, 2 * call + 1, &[0, 0, 0, 8]);
        }
        client.sync().unwrap();
    }
    assert!(start.elapsed() > Duration::from_millis(3900), "{:?}", start.elapsed());
}

/// HTTP/2 may go through all open calls for each.
#[test]
fn settings_cost_more_beside_many_calls_and_a_heap_of_them_is_refused() {
    let (mesh, _) = running_mesh();
    let mut client = Client::connect(&mesh, "rival").unwrap();
    client.take_settings();
    (0..3000).for_each(|_| _ = client.call(&[EMPTY_THE_TABLE, HEALTH].concat()));
    let mut send = |count| {
        (0..count).for_each(|_| client.frame(SETTINGS, 0, 0, &[]));
        client.sync()
    };
    let start = Instant::now();
    (0..60).try_for_each(|_| send(50)).unwrap();
    assert!(start.elapsed() > Duration::from_millis(1500), "{:?}", start.elapsed());
    assert!(send(1000).is_err());
}

#[test]
fn a_call_may_have_long_headers() {
    let (mesh, _) = running_mesh();
    let mut client = Client::connect(&mesh, "rival").unwrap();
    client.call(&[HEALTH, b"\x00\x01x\x7f\x80\x5e", &[b'x'; 12_159]].concat());
    client.sync().and_then(|()| client.sync()).unwrap();
    assert_eq!(client.answers, 0, "it was answered before its request");
}

#[test]
fn answers_that_are_not_taken_do_not_pile_up_in_the_kernel() {
    let (mesh, _) = running_mesh();
    let mut client = Client::connect(&mesh, "onlooker").unwrap();
    (0..2000).for_each(|_| client.frame(PING, 0, 0, &[0; 8]));
    client.stream.sock.set_write_timeout(Some(Duration::from_secs(2))).unwrap();
    while client.stream.write_all(&client.unsent).is_ok() {}
    // The table is read in parts, and can miss a line while other connections come and go.
    let queues = (0..100).find_map(|_| kernels_view(&client.stream.sock)).unwrap().remove(4);
    let unsent_bytes = usize::from_str_radix(&queues[..8], 16).unwrap();
    assert!(unsent_bytes < 1 << 20, "{unsent_bytes}");
}
