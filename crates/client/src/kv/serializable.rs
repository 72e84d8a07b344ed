//! Choosing the node for a read that needs no majority.
//!
//! The client's own connection goes only to nodes that are current, so such a read makes its own.

use std::{fmt, time::Duration};

use tidewater_wire::{Method, Status, frame, pb};
use tokio::{task::JoinSet, time::timeout};

use crate::{
    client::calls::Client,
    error::{Error, Result},
    transport::{Connection, Metadata, decode},
};

/// With a stale answer in hand, this is how long a silent node is waited for.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Source {
    connection: Connection,
    metadata: Metadata,
    /// When the node was chosen, if it was cut off.
    pub staleness: Option<Duration>,
}

impl Source {
    /// Asks every given endpoint about the first key of `request`.
    pub async fn choose(client: &Client, request: &pb::RangeRequest) -> Result<Self> {
        let mut trials = JoinSet::new();
        for endpoint in client.router.dialler.given() {
            let client = client.clone();
            let trial = pb::RangeRequest {
                limit: 1,
                keys_only: true,
                ..request.clone()
            };
            trials.spawn(async move {
                let visit = async {
                    let (connection, metadata) = client.router.visit(&endpoint).await?;
                    connection.share_generation(client.router.dialler.generation.clone());
                    let mut source = Self {
                        connection,
                        metadata,
                        staleness: None,
                    };
                    source.staleness = source.read(&trial).await?.1;
                    Ok(source)
                };
                client.once(visit).await
            });
        }
        let mut best = Err(client.unavailable());
        loop {
            let next = match &best {
                Ok(Self {
                    staleness: None, ..
                }) => None,
                Ok(_) => timeout(PATIENCE, trials.join_next()).await.unwrap_or(None),
                Err(_) => trials.join_next().await,
            };
            let Some(next) = next else { return best };
            best = match (best, next.expect("a trial does not panic")) {
                (Ok(best), Ok(next)) if next.staleness < best.staleness => Ok(next),
                (Ok(best), _) => Ok(best),
                // A node that said no knows more than one that said nothing.
                (Err(verdict), Err(Error::Unavailable(_)))
                    if !matches!(verdict, Error::Unavailable(_)) =>
                {
                    Err(verdict)
                }
                (Err(_), next) => next,
            };
        }
    }

    pub async fn read(
        &self,
        request: &pb::RangeRequest,
    ) -> std::result::Result<(pb::RangeResponse, Option<Duration>), Status> {
        let mut replies =
            (self.connection).request(Method::Range, frame::encode(request), &self.metadata)?;
        let reply = decode(replies.only().await?)?;
        Ok((reply, replies.staleness()))
    }
}

impl fmt::Debug for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.connection.endpoint().fmt(f)
    }
}
