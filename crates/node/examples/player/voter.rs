//! A voter process: a real [`Node`], and a relay thread for each of the player's connections.

use std::{
    io,
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    process,
    sync::Arc,
    thread,
};

use anyhow::{Context, Result};
use bytes::BytesMut;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_node::{Node, NodeConfig, Priority, Retention, Role};
use tidewater_state::{Op, Proposal, Reply, State};
use tidewater_wire::{KeyRange, Status, errors, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    expiry_watch,
    protocol::{
        Answer, Call, Expiry, Listing, Position, Request, Response, StoredKey, VoterStatus,
        pop_frame, push_frame,
    },
    threads::{POLL, pin_thread, runtime},
    workload::{DATA_PREFIX, KEYS, digest},
};

/// The environment variable that makes this program a voter. It holds a [`VoterConfig`] as JSON.
pub const CONFIG_VARIABLE: &str = "PLAYER_VOTER_CONFIG";
pub const RELAY_THREAD: &str = "player-relay";

#[derive(Serialize, Deserialize)]
pub struct VoterConfig {
    pub number: usize,
    pub peer_urls: Vec<String>,
    pub data_dir: PathBuf,
    pub runtime_dir: PathBuf,
    pub socket: PathBuf,
    pub cores: Vec<usize>,
    pub history_bytes: u64,
}

/// Never returns if the player started this process as a voter.
pub fn serve_if_child() {
    let Ok(config) = std::env::var(CONFIG_VARIABLE) else {
        return;
    };
    // Standard input closes when the player ends, however it ends.
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
    if let Err(error) = serve(&config) {
        eprintln!("voter: {error:#}");
    }
    process::exit(1);
}

fn serve(config: &str) -> Result<()> {
    let config: VoterConfig = serde_json::from_str(config)?;
    pin_thread(&config.cores)?;
    let member = |number: usize| {
        (
            format!("voter{number}"),
            vec![config.peer_urls[number].clone()],
        )
    };
    let (name, urls) = member(config.number);
    let node = Node::start(NodeConfig {
        name,
        data_dir: config.data_dir,
        runtime_dir: config.runtime_dir,
        listen_peer_urls: urls.clone(),
        advertise_peer_urls: urls,
        initial_cluster: (0..config.peer_urls.len()).map(member).collect(),
        cluster_state_new: true,
        retention: Retention {
            disk_bytes: Some(config.history_bytes),
            ..Retention::default()
        },
        ..NodeConfig::default()
    })?;
    let voter = Voter {
        node,
        expiry: Arc::default(),
    };
    let supervised = voter.node.clone();
    thread::spawn(move || runtime().map(|runtime| runtime.block_on(supervise(supervised))));
    for stream in UnixListener::bind(config.socket)?.incoming() {
        let (voter, stream, runtime) = (voter.clone(), stream?, runtime()?);
        thread::Builder::new()
            .name(RELAY_THREAD.into())
            .spawn(move || {
                // A relay stands for the links from replicas, which the consensus thread reads.
                Priority::Commit.apply();
                runtime.block_on(voter.relay(stream))
            })?;
    }
    Ok(())
}

/// Reports clients as a front end does, so that the lease clock waits for this node, and ends the
/// process if the node stops.
async fn supervise(node: Node) {
    let heartbeat = NodeConfig::default().heartbeat;
    loop {
        node.report_front_end(std::time::Duration::ZERO, true);
        if let Ok(fatal) = tokio::time::timeout(heartbeat, node.failed()).await {
            eprintln!("voter: {fatal}");
            process::exit(1);
        }
    }
}

#[derive(Clone)]
struct Voter {
    node: Node,
    expiry: Arc<Mutex<Expiry>>,
}

impl Voter {
    async fn relay(&self, stream: UnixStream) -> Result<()> {
        stream.set_nonblocking(true)?;
        let (mut reader, mut writer) = tokio::net::UnixStream::from_std(stream)?.into_split();
        let (mut input, mut output) = (BytesMut::new(), BytesMut::new());
        let mut writes = FuturesUnordered::new();
        loop {
            input.reserve(64 << 10);
            tokio::select! {
                read = reader.read_buf(&mut input) => if read? == 0 {
                    return Ok(());
                },
                written = writer.write_buf(&mut output), if !output.is_empty() => {
                    written?;
                }
                Some(response) = writes.next() => push_frame(&response, &mut output),
            }
            while let Some(Request { id, call }) = pop_frame(&mut input) {
                let mut response = Response {
                    id,
                    ..Response::default()
                };
                match call.context("a request has no call")? {
                    Call::Write(proposal) => {
                        writes.push(self.write(id, Proposal::decode(proposal)?));
                        continue;
                    }
                    Call::Status(()) => response.status = Some(self.status()),
                    Call::WatchExpiry(dead) => {
                        expiry_watch::spawn(self.node.clone(), dead.leases, self.expiry.clone())?;
                    }
                    Call::List(()) => {
                        while self.node.confirm().await.is_err() || self.node.is_loading() {
                            tokio::time::sleep(POLL).await;
                        }
                        let snapshot = self.node.state().clone();
                        response.listing = Some(list(&snapshot));
                    }
                }
                push_frame(&response, &mut output);
            }
            while let Some(Some(response)) = writes.next().now_or_never() {
                push_frame(&response, &mut output);
            }
        }
    }

    fn write(&self, id: u64, proposal: Proposal) -> impl Future<Output = Response> {
        let ops = proposal.commands.iter().map(|command| &command.op);
        let grants: Vec<bool> = ops.map(Op::is_grant).collect();
        self.node.write(proposal).map(move |outcome| {
            let mut response = Response {
                id,
                rate: self.node.grant().rate,
                ..Response::default()
            };
            match outcome {
                Ok(applied) => {
                    let replies = applied.replies.into_iter().zip(grants);
                    response.answers = replies
                        .map(|(reply, is_grant)| self.answer(reply, is_grant))
                        .collect();
                    response.ttls = applied.ttls;
                }
                Err(status) => response.error = Some(status.to_string()),
            }
            response
        })
    }

    fn answer(&self, reply: Result<Reply, Status>, is_grant: bool) -> Answer {
        let join = reply.as_ref().ok().filter(|it| it.steps().count() == KEYS);
        let mut answer = Answer {
            joined: join.and_then(Reply::granted).map(|it| it.lease),
            existed: reply.as_ref().is_ok_and(|reply| !reply.succeeded()),
            lease_not_found: reply
                .as_ref()
                .is_err_and(|status| status.is(&errors::LEASE_NOT_FOUND)),
            ..Answer::default()
        };
        match reply
            .map_err(Into::into)
            .and_then(|reply| self.number_in(reply, is_grant))
        {
            Ok(number) => answer.number = number,
            Err(error) => answer.error = Some(error.to_string()),
        }
        answer
    }

    fn number_in(&self, reply: Reply, is_grant: bool) -> Result<i64> {
        if !is_grant && reply.succeeded() {
            return Ok(reply.revision.0);
        }
        let body = reply.finish(&**self.node.history())?;
        if is_grant {
            return Ok(body.decode::<pb::LeaseGrantResponse>()?.id);
        }
        let step = body
            .decode::<pb::TxnResponse>()?
            .responses
            .into_iter()
            .next();
        let key = match step.and_then(|step| step.response) {
            Some(pb::response_op::Response::ResponseRange(range)) => range.kvs.into_iter().next(),
            _ => None,
        };
        Ok(key
            .context("a campaign neither put its key nor found it")?
            .create_revision)
    }

    fn status(&self) -> VoterStatus {
        let (status, expiry) = (self.node.status(), *self.expiry.lock());
        let state = self.node.state();
        VoterStatus {
            is_serving: status.health.serving,
            is_leader: status.health.role == Role::Leader,
            term: status.term.0,
            position: Position {
                committed: status.committed.0,
                applied: status.applied.0,
                lease_clock_us: state.lease_clock().as_micros() as u64,
            },
            hash: state.hash(),
            auth_revision: state.auth().revision(),
            expiry,
        }
    }
}

fn list(state: &State) -> Listing {
    let records = state.records_from(0);
    let keys = records.filter(|record| !record.key().starts_with(DATA_PREFIX.as_bytes()));
    Listing {
        data_keys: state.count(&KeyRange::prefix(bytes::Bytes::from(DATA_PREFIX))) as u64,
        keys: keys
            .map(|record| StoredKey {
                digest: digest(record.key(), record.value()),
                lease: record.lease().0,
                create_revision: record.create_revision().0,
                mod_revision: record.mod_revision().0,
            })
            .collect(),
    }
}
