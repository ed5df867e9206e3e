//! A plain TCP flow over one link, to check the network by, or to compete with the stream.

use std::io::{self, ErrorKind, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use scree_base::NodeId;
use serde::{Deserialize, Serialize};

use super::{Network, ip};

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(10);
const READ_WAIT_MAX: Duration = Duration::from_millis(10);

/// The body of `POST /flow`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    from: NodeId,
    to: NodeId,
    seconds: f64,
    /// The kernel's name of a congestion controller, if not `cubic`.
    congestion: Option<String>,
}

#[derive(Serialize)]
pub struct FlowFigures {
    /// One round trip, unless a packet of the handshake was lost.
    connect_ms: f64,
    /// Of payload, as it was read.
    mbit_s: f64,
}

impl Flow {
    /// Sends as much as TCP takes, and returns when the time is over.
    pub fn play(&self, network: &Network) -> Result<FlowFigures> {
        let (&Flow { from, to, .. }, time) = (self, Duration::try_from_secs_f64(self.seconds)?);
        let is_link =
            network.hosts.get(from).and_then(Option::as_ref).is_some_and(|host| host.neighbours.contains(&to));
        ensure!(is_link && !time.is_zero(), "a flow needs a link and some time");
        let [near, far] = [from, to].map(|node| &network.host(node).namespace);
        let listener = far.visit(|| TcpListener::bind((ip(to), 0)))??;
        let writer =
            near.visit(|| net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None));
        let writer = TcpStream::from(writer??);
        sockopt::set_tcp_congestion(&writer, self.congestion.as_deref().unwrap_or("cubic"))?;
        // What is unsent at the end must not stay on the link.
        sockopt::set_socket_linger(&writer, Some(Duration::ZERO))?;
        sockopt::set_socket_timeout(&listener, sockopt::Timeout::Recv, Some(CONNECT_WAIT_MAX))?;
        writer.set_write_timeout(Some(CONNECT_WAIT_MAX))?;

        let began = Instant::now();
        ensure!(net::connect(&writer, &listener.local_addr()?).is_ok(), "{from} cannot reach {to}");
        let (connect_ms, (reader, _)) = (1e3 * began.elapsed().as_secs_f64(), listener.accept()?);
        writer.set_write_timeout(None)?;
        let began = Instant::now();
        let mbit_s = std::thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut io::BufReader::with_capacity(1 << 18, io::repeat(0)), &mut &writer));
            let mbit_s = read_for(reader, began, time);
            writer.shutdown(Shutdown::Both).ok();
            mbit_s
        })?;
        Ok(FlowFigures { connect_ms, mbit_s })
    }
}

/// Returns the rate in Mbit/s. It goes on until something has come, since a machine may have a queue of seconds.
fn read_for(mut reader: TcpStream, began: Instant, time: Duration) -> io::Result<f64> {
    reader.set_read_timeout(Some(READ_WAIT_MAX))?;
    let (mut buffer, mut bytes) = (vec![0; 1 << 18], 0);
    while began.elapsed() < if bytes == 0 { time + CONNECT_WAIT_MAX } else { time } {
        match reader.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => bytes += outcome?,
        }
    }
    Ok(bytes as f64 * 8e-6 / began.elapsed().as_secs_f64())
}
