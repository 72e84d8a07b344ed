//! The sockets of the DNS server.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    thread,
    time::Instant,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::timeout,
};

use super::answer::{MAX_QUERY_BYTES, Transport, Zone};
use crate::{
    listen::{self, CLIENT_TIMEOUT, Stream},
    metrics::COUNTERS,
};

const MAX_UDP_THREADS: usize = 4;
/// Room for a burst of a few thousand queries. The system may grant less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// The most that one IPv4 datagram carries. On loopback nothing is fragmented, and no stranger can
/// aim large answers at a victim, so a client there gets as much as it accepts.
const MAX_LOOPBACK_BYTES: u16 = 65_507;
const TRIES_FOR_A_FREE_PORT: usize = 32;

/// Binds one port for both UDP and TCP.
pub fn bind(address: SocketAddr) -> io::Result<(UdpSocket, TcpListener)> {
    let mut tries = 1;
    loop {
        let tcp = listen::bind(address)?;
        match UdpSocket::bind(tcp.local_addr()?) {
            // The system chose a port that is free for TCP only.
            Err(_) if address.port() == 0 && tries < TRIES_FOR_A_FREE_PORT => tries += 1,
            udp => return Ok((udp?, tcp)),
        }
    }
}

/// Starts the threads that answer on `socket`.
pub fn serve_udp(socket: &UdpSocket, zone: &Arc<Zone>, max_remote_bytes: u16) -> io::Result<()> {
    socket2::SockRef::from(socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    for _ in 0..thread::available_parallelism()?.get().min(MAX_UDP_THREADS) {
        let (socket, zone) = (socket.try_clone()?, Arc::clone(zone));
        thread::Builder::new()
            .name("resolver-udp".into())
            .spawn(move || answer_datagrams(&socket, &zone, max_remote_bytes))?;
    }
    Ok(())
}

/// An error concerns one datagram, whose sender will ask again.
fn answer_datagrams(socket: &UdpSocket, zone: &Zone, max_remote_bytes: u16) {
    let (mut query, mut answer) = ([0; MAX_QUERY_BYTES as usize], Vec::new());
    loop {
        let Ok((length, client)) = socket.recv_from(&mut query) else {
            continue;
        };
        let is_local = client.ip().to_canonical().is_loopback();
        let max_bytes = if is_local {
            MAX_LOOPBACK_BYTES
        } else {
            max_remote_bytes
        };
        zone.answer(
            &query[..length],
            Transport::Udp { max_bytes },
            Instant::now(),
            rand::random(),
            &mut answer,
        );
        COUNTERS.count_dns(&answer);
        if !answer.is_empty() {
            let _ = socket.send_to(&answer, client);
        }
    }
}

/// Answers the queries on a TCP or TLS connection, until it is idle or sends something else.
pub async fn serve_stream(mut stream: Box<dyn Stream>, zone: Arc<Zone>) -> io::Result<()> {
    loop {
        timeout(CLIENT_TIMEOUT, answer_one(&mut stream, &zone)).await??;
    }
}

async fn answer_one(stream: &mut Box<dyn Stream>, zone: &Zone) -> io::Result<()> {
    let length = stream.read_u16().await?;
    if length > MAX_QUERY_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (mut query, mut answer) = (vec![0; length.into()], Vec::new());
    stream.read_exact(&mut query).await?;
    zone.answer(
        &query,
        Transport::Tcp,
        Instant::now(),
        rand::random(),
        &mut answer,
    );
    if answer.is_empty() {
        return Err(io::ErrorKind::InvalidData.into());
    }
    COUNTERS.count_dns(&answer);
    answer.splice(..0, (answer.len() as u16).to_be_bytes());
    stream.write_all(&answer).await?;
    stream.flush().await
}
