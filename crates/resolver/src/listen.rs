//! Accepting TCP connections, with or without TLS.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::tls::Tls;

/// A listener closes further connections at once. Each takes about 20 KiB.
const MAX_CONNECTIONS: usize = 4096;
/// How long a client may take over a handshake or a request, or leave an answer unread.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Binds a listener on the runtime that the caller has entered.
pub fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    socket2::SockRef::from(&listener).listen(MAX_CONNECTIONS as i32)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Runs `serve` on each connection, in a task of its own.
pub async fn accept<Served: Future<Output: Send> + Send>(
    listener: TcpListener,
    tls: Option<Tls>,
    serve: impl FnOnce(Box<dyn Stream>) -> Served + Clone + Send + 'static,
) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // The usual cause is a lack of descriptors, which lasts until a connection closes.
            sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
            continue;
        };
        let Ok(place) = Arc::clone(&places).try_acquire_owned() else {
            continue;
        };
        let (tls, serve) = (tls.clone(), serve.clone());
        tokio::spawn(async move {
            let _place = place;
            stream.set_nodelay(true)?;
            let socket = socket2::SockRef::from(&stream);
            socket.set_tcp_user_timeout(Some(CLIENT_TIMEOUT))?;
            // A quiet stream from a machine that has lost power would keep its place for good.
            let keepalive = socket2::TcpKeepalive::new().with_time(CLIENT_TIMEOUT);
            socket.set_tcp_keepalive(&keepalive.with_interval(CLIENT_TIMEOUT))?;
            let stream: Box<dyn Stream> = match tls {
                Some(tls) => {
                    Box::new(timeout(CLIENT_TIMEOUT, tls.acceptor().accept(stream)).await??)
                }
                None => Box::new(stream),
            };
            serve(stream).await;
            std::io::Result::Ok(())
        });
    }
}
