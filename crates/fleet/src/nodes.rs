//! Asks every member and replica which sessions it has heard from.
//!
//! Each node has a client that stays connected, since a login costs the node a password hash.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use tidewater_client::{
    Client, Error, Result,
    transport::Endpoint,
    wire::{
        Code, Method, NodeId, Status,
        operatorpb::{SessionsRequest, SessionsResponse},
        pb,
    },
};
use tokio::{task::JoinHandle, time::timeout};

use crate::{liveness::Liveness, report::Unanswered};

const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// A report waits only this long for a node that failed to answer for the one before.
const WAIT_FOR_FAILED_NODE: Duration = Duration::from_millis(200);
const ANOTHER_NODE: Status = Status::constant(Code::Unavailable, "another node answers at its URL");
const TOO_OLD: &str = "its version is too old for this command";

/// Makes a client for these endpoints, with the user's certificates and login.
pub type Connect = Box<dyn Fn(Vec<Endpoint>) -> anyhow::Result<Client>>;

pub struct Nodes {
    connect: Connect,
    /// By id and advertised URLs.
    known: BTreeMap<(u64, Vec<String>), Node>,
}

struct Node {
    id: u64,
    name: String,
    client: Client,
    last_failure: Option<Error>,
    /// A call that an earlier report did not wait for. It shows when the node is back.
    probe: Option<JoinHandle<Result<SessionsResponse>>>,
}

impl Nodes {
    pub fn new(connect: Connect) -> Self {
        let known = BTreeMap::new();
        Self { connect, known }
    }

    /// Fails if no node answers.
    pub async fn ask(&mut self, cluster: &Client) -> anyhow::Result<(Liveness, Vec<Unanswered>)> {
        self.update_list(cluster).await?;
        let failed_before = self.failures();
        let mut replies = join_all(self.known.values_mut().map(Node::ask)).await;
        // The others answered seconds ago, before a node that has just failed had passed on its clients.
        if self.failures() > failed_before && replies.iter().any(Result::is_ok) {
            replies = join_all(self.known.values_mut().map(Node::ask)).await;
        }
        if let Some(Err(error)) = replies.first()
            && replies.iter().all(Result::is_err)
        {
            let context = "no node says which sessions it has heard from";
            // This is no rejection of the user, so a watcher waits for the upgrade.
            anyhow::ensure!(!is_too_old(error), "{context}: {TOO_OLD}");
            return Err(anyhow::Error::from(error.clone()).context(context));
        }
        let (mut liveness, mut unanswered) = (Liveness::default(), Vec::new());
        for (node, reply) in self.known.values().zip(replies) {
            for session in reply.iter().flat_map(|reply| &reply.sessions) {
                liveness.add(session);
            }
            let reason = match reply {
                Ok(reply) if reply.is_partial => "it has more sessions than it can track".into(),
                Ok(_) => continue,
                Err(error) if is_too_old(&error) => TOO_OLD.into(),
                Err(Error::Unavailable(status)) => status.message.into_owned(),
                Err(error) => error.to_string(),
            };
            let node = node.name.clone();
            unanswered.push(Unanswered { node, reason });
        }
        Ok((liveness, unanswered))
    }

    fn failures(&self) -> usize {
        let nodes = self.known.values();
        nodes.filter(|node| node.last_failure.is_some()).count()
    }

    async fn update_list(&mut self, cluster: &Client) -> anyhow::Result<()> {
        let request = pb::NodeListRequest {
            replicas: true,
            ..Default::default()
        };
        let list: pb::MemberListResponse = cluster.read(Method::MemberList, &request).await?;
        let mut former = std::mem::take(&mut self.known);
        for member in list.members {
            let urls = member.client_ur_ls;
            let endpoints: Vec<_> = urls.iter().filter_map(|url| url.parse().ok()).collect();
            let key = (member.id, urls);
            let node = match former.remove(&key) {
                Some(node) => node,
                // A member that has never started has no clients.
                None if endpoints.is_empty() => continue,
                None => Node {
                    id: member.id,
                    name: match member.name.is_empty() {
                        true => NodeId(member.id).to_string(),
                        false => member.name,
                    },
                    client: (self.connect)(endpoints)?.with_timeout(NODE_TIMEOUT),
                    last_failure: None,
                    probe: None,
                },
            };
            self.known.insert(key, node);
        }
        Ok(())
    }
}

impl Node {
    /// The answer is always to a call that was sent after this one began, so it knows every lease
    /// that the node had granted by then.
    async fn ask(&mut self) -> Result<SessionsResponse> {
        if let Some(probe) = self.probe.take_if(|probe| probe.is_finished()) {
            self.last_failure = probe.await.expect("a call does not panic").err();
        }
        let call = sessions_of(self.client.clone(), self.id);
        let outcome = match self.last_failure.clone() {
            None => call.await,
            Some(failure) if self.probe.is_some() => Err(failure),
            Some(failure) => {
                let mut probe = tokio::spawn(call);
                match timeout(WAIT_FOR_FAILED_NODE, &mut probe).await {
                    Ok(outcome) => outcome.expect("a call does not panic"),
                    Err(_) => {
                        self.probe = Some(probe);
                        Err(failure)
                    }
                }
            }
        };
        self.last_failure = outcome.as_ref().err().cloned();
        outcome
    }
}

fn is_too_old(error: &Error) -> bool {
    matches!(error, Error::Rejected(status) if status.code == Code::Unimplemented)
}

async fn sessions_of(client: Client, id: u64) -> Result<SessionsResponse> {
    let reply: SessionsResponse = client.read(Method::Sessions, &SessionsRequest {}).await?;
    if reply.header.unwrap_or_default().member_id != id {
        return Err(Error::Unavailable(ANOTHER_NODE));
    }
    Ok(reply)
}
