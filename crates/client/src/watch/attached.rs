//! Following ranges over an instance's Attach stream, from node to node.

use std::{future::pending, pin::pin, time::Duration};

use bytes::Bytes;
use tidewater_wire::{
    Code,
    attach::{Follow, Table},
    errors,
};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    KeyRange, KeyValue,
    client::calls::Client,
    clock::Moment,
    routing::{
        attachment::{Following, News, Stop, Stream, Wish},
        retry::Backoff,
    },
};

/// Unless a renewal has confirmed the views by this share of their limit, a request is made for that.
const CONFIRMATION_SHARE: f64 = 0.42;
/// It waits until they would be stale, but at least this long: a node under load holds replies for seconds.
const LEAST_MUTE: Duration = Duration::from_secs(10);

/// Somebody who keeps copies of ranges.
pub(crate) trait Follower {
    /// The views to begin on a new stream.
    fn wish(&mut self) -> Wish;
    /// When they were last confirmed, if that matters.
    fn confirmed(&self) -> Option<Moment>;
}

impl Client {
    /// Keeps the follower's views going, beginning with any that have `begun`. It returns when their
    /// listener stops, or when they must be followed over etcd's API instead.
    /// It says whether that is only because this node lacks the call.
    pub(crate) async fn follow_attached(
        &self,
        follower: &mut impl Follower,
        mut begun: Option<Following>,
    ) -> bool {
        let (Some(attachment), mut backoff) = (&self.attachment, Backoff::default()) else {
            return false;
        };
        loop {
            let stream = match &begun {
                Some(following) => following.stream.clone(),
                None => match self
                    .route_after(&mut backoff)
                    .await
                    .map(|it| attachment.stream(&it))
                {
                    Ok(Some(stream)) => stream,
                    lacking => return lacking.is_ok(),
                },
            };
            let opened = match begun.take() {
                Some(following) => Ok(following),
                None => (stream.open(None, follower.wish()).await).map(|(following, _)| following),
            };
            let stop = match opened {
                Ok(mut following) => {
                    backoff = Backoff::default();
                    tokio::select! {
                        biased;
                        stop = following.stopped() => stop,
                        stop = self.keep_confirming(&stream, || follower.confirmed()) => stop,
                    }
                }
                Err(status) => Stop::Failed(status),
            };
            match stop {
                Stop::ByListener => return false,
                Stop::NotCarried(reason) => {
                    tracing::info!(reason, "the node does not carry a view, so it is watched");
                    return false;
                }
                Stop::Failed(status) => {
                    if backoff
                        .failed(self.caller(), Some(&stream.route), &status)
                        .is_err()
                    {
                        return status.code == Code::Unimplemented;
                    }
                }
            }
        }
    }

    async fn keep_confirming(
        &self,
        stream: &std::sync::Arc<Stream>,
        confirmed: impl Fn() -> Option<Moment>,
    ) -> Stop {
        let period = self.stale_after.mul_f64(CONFIRMATION_SHARE);
        while let Some(last) = confirmed() {
            if last.elapsed() < period {
                last.sleep_for(period).await;
                continue;
            }
            let mut answer = pin!(stream.confirm());
            loop {
                let pieces = stream.pieces();
                match timeout(self.stale_after.max(LEAST_MUTE), &mut answer).await {
                    Ok(Ok(())) => break,
                    Ok(Err(status)) => return Stop::Failed(status),
                    // It stands behind a long update, which a new stream would have to begin again.
                    Err(_) if stream.pieces() != pieces => {}
                    Err(_) => return Stop::Failed(errors::TIMED_OUT),
                }
            }
        }
        pending().await
    }

    /// Waits until a key is absent, or no longer `goes_on`. False if it must be watched instead.
    pub(crate) async fn sees_key_end(
        &self,
        key: &Bytes,
        goes_on: impl Fn(&KeyValue) -> bool + Clone + Send + 'static,
    ) -> bool {
        let mut follower = OfKey {
            key,
            goes_on,
            has_ended: None,
        };
        self.follow_attached(&mut follower, None).await;
        (follower.has_ended).is_some_and(|mut ended| ended.try_recv().is_ok())
    }
}

struct OfKey<'a, F> {
    key: &'a Bytes,
    goes_on: F,
    has_ended: Option<oneshot::Receiver<()>>,
}

impl<F: Fn(&KeyValue) -> bool + Clone + Send + 'static> Follower for OfKey<'_, F> {
    fn wish(&mut self) -> Wish {
        let (goes_on, mut table) = (self.goes_on.clone(), Table::default());
        let (ended, has_ended) = oneshot::channel();
        let mut ended = Some(ended);
        self.has_ended = Some(has_ended);
        let listener = move |news: News<'_>| {
            let Some((_, update)) = news.updates.first() else {
                return true;
            };
            let Ok(edit) = table.apply(update, |_| None) else {
                return false;
            };
            let is_there = edit.put.iter().any(&goes_on);
            if let Some(ended) = ended.take_if(|_| !is_there) {
                let _ = ended.send(());
            }
            is_there
        };
        Wish {
            follows: vec![follow(KeyRange::Key(self.key.clone()))],
            cluster: 0,
            listener: Box::new(listener),
        }
    }

    /// A session's roll call finds what a silent stream keeps from it.
    fn confirmed(&self) -> Option<Moment> {
        None
    }
}

pub(crate) fn follow(range: KeyRange) -> Follow {
    let (key, range_end) = range.into_wire();
    Follow {
        key,
        range_end,
        ..Follow::default()
    }
}
