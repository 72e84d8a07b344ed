//! Tells a node that has stopped from one that is only busy, without a handshake.
//!
//! A node that has no room puts off handshakes and withholds its greeting, and a frozen node's kernel
//! accepts connections. The two look alike, and a client that dialled another node whenever it had
//! waited briefly would double the handshakes of a burst.
//!
//! So the client *knocks*: it opens a TCP connection and closes its own half, having sent nothing. Any
//! server that is running then closes the other half, which a kernel alone never does.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::attempt;

/// Whether a running process answers at the address. It waits for a frozen one until it is dropped.
pub async fn knock(address: SocketAddr, bind: Option<IpAddr>) -> bool {
    let answer = async {
        let mut stream = attempt(address, bind, Duration::MAX).await?;
        stream.shutdown().await?;
        // Some servers greet without waiting for the client, so a byte is an answer too.
        stream.read(&mut [0]).await
    };
    answer.await.is_ok()
}

#[cfg(test)]
mod tests {
    use tokio::{net::TcpListener, time::timeout};

    use super::*;

    #[tokio::test]
    async fn only_a_running_process_answers_a_knock() {
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut knocking = tokio::spawn(knock(node.local_addr().unwrap(), None));
        let early = timeout(Duration::from_millis(100), &mut knocking).await;
        assert!(early.is_err());
        let (mut stream, _) = node.accept().await.unwrap();
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        drop(stream);
        assert!(knocking.await.unwrap());
    }
}
