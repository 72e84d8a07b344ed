//! What the coordinator and a generator say to each other.
//!
//! A generator takes its workload and endpoints from its own command line. From the coordinator it
//! learns only the seed, the key prefix, the time, and when each phase begins:
//!
//! ```text
//! generator                       coordinator
//!   Hello ──────────────────────►
//!         ◄────────────────────── Welcome, or Refused
//!   AskTime ◄───────────────────► Time               (several times)
//!         ◄────────────────────── Start              the first fleet
//!   Progress ... ───────────────►
//!         ◄────────────────────── Measure            the blip, if there is one
//!         ◄────────────────────── Settle             writes have stopped
//!   Evidence ───────────────────►
//! ```

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::args::Part;
use crate::clock::Moment;
use crate::evidence::Evidence;
use crate::fleet::Shape;
use crate::keys::Topic;

/// A generator keeps the quickest exchange, since its clock is off by at most half of that.
pub const TIME_EXCHANGES: usize = 16;
/// Evidence takes under a kilobyte for each instance, and a process holds at most some 100,000.
const MAX_MESSAGE_BYTES: u32 = 256 << 20;

#[derive(Serialize, Deserialize)]
pub enum Remark {
    Hello { part: Part, shape: Shape },
    AskTime,
    Progress([Progress; 2]),
    Evidence(Box<Evidence>),
}

#[derive(Serialize, Deserialize)]
pub enum Cue {
    Welcome {
        seed: u64,
        prefix: String,
    },
    Refused(String),
    Time(Moment),
    Start(Moment),
    Measure(Moment),
    /// The last revision of each topic, which every live watch must reach.
    Settle(Vec<(Topic, i64)>),
}

/// Counts for one generation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub ready: u32,
    pub leaders: u32,
    pub sessions_lost: u32,
}

pub async fn send(
    peer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> anyhow::Result<()> {
    let mut framed = postcard::to_extend(message, vec![0; 4])?;
    let len = u32::try_from(framed.len() - 4)?;
    framed[..4].copy_from_slice(&len.to_be_bytes());
    Ok(peer.write_all(&framed).await?)
}

pub async fn receive<T: DeserializeOwned>(
    peer: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<T> {
    let len = peer.read_u32().await.context("the connection ended")?;
    ensure!(len <= MAX_MESSAGE_BYTES, "the other side is not a drill");
    let mut message = Vec::new();
    peer.take(len.into()).read_to_end(&mut message).await?;
    postcard::from_bytes(&message).context("the other side is not the same version of the drill")
}
