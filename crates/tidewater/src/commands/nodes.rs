//! Asking every node of the cluster, members and replicas alike.

use futures_util::{StreamExt, stream};
use prost::Message;
use serde_json::json;
use tidewater_client::{
    Client, Error,
    transport::Endpoint,
    wire::{Code, Method, NodeId, Status, pb},
};

use crate::{
    connect::ConnectArgs,
    output::{Format, escape},
};

/// Nodes asked at once.
const AT_ONCE: usize = 256;

const ANOTHER_NODE: Status = Status::constant(Code::Unavailable, "another node answers at its URL");

pub struct Node {
    /// Its id, if it has no name.
    pub name: String,
    id: NodeId,
    /// A member that has never started has none.
    endpoints: Vec<Endpoint>,
    /// A replica that has lately gone silent. It may have stopped, or be paused or cut off.
    has_vanished: bool,
}

pub struct Answers<'a, Reply> {
    pub replies: Vec<(&'a Node, Reply)>,
    /// Each with the reason.
    pub silent: Vec<(&'a Node, String)>,
}

/// A reply that says which node gave it.
pub trait Signed: Message + Default {
    fn header(&self) -> Option<pb::ResponseHeader>;
}

pub async fn list(client: &Client, connect: &ConnectArgs) -> Result<Vec<Node>, Error> {
    let list = async |vanished| {
        let request = pb::NodeListRequest {
            replicas: true,
            vanished,
            ..Default::default()
        };
        let reply = client.read::<pb::MemberListResponse>(Method::MemberList, &request);
        reply.await.map(|list| list.members)
    };
    let (up, all) = tokio::try_join!(list(false), list(true))?;
    let node = |member: pb::Member| Node {
        id: NodeId(member.id),
        has_vanished: up.iter().all(|listed| listed.id != member.id),
        endpoints: endpoints_of(&member, connect),
        name: match member.name.is_empty() {
            true => NodeId(member.id).to_string(),
            false => member.name,
        },
    };
    let mut nodes: Vec<_> = all.into_iter().map(node).collect();
    nodes.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(nodes)
}

pub fn endpoints_of(member: &pb::Member, connect: &ConnectArgs) -> Vec<Endpoint> {
    let urls = member.client_ur_ls.iter();
    let endpoints = urls.filter_map(|url| url.parse().ok());
    endpoints
        .map(|endpoint| connect.secured(endpoint))
        .collect()
}

/// Tries `endpoints` until node `id` itself answers: several nodes may advertise one proxy's URL, or
/// a loopback address. `None` if there are none.
pub async fn ask_one<Reply: Signed>(
    client: &Client,
    id: NodeId,
    endpoints: &[Endpoint],
    method: Method,
    request: &impl Message,
) -> Option<(Endpoint, Result<Reply, Error>)> {
    let mut failure = (endpoints.first()?, Error::Unavailable(ANOTHER_NODE));
    for endpoint in endpoints {
        match client.ask::<Reply>(endpoint, method, request).await {
            Ok(reply) if reply.header().unwrap_or_default().member_id == id.0 => {
                return Some((endpoint.clone(), Ok(reply)));
            }
            Ok(_) => {}
            Err(error) => failure = (endpoint, error),
        }
    }
    Some((failure.0.clone(), Err(failure.1)))
}

/// Asks each node once. Fails if the caller was refused and no node answered.
pub async fn ask<'a, Reply: Signed>(
    client: &Client,
    nodes: &'a [Node],
    method: Method,
    request: &impl Message,
) -> Result<Answers<'a, Reply>, Error> {
    let ask_one = async |node: &'a Node| {
        let answer = ask_one(client, node.id, &node.endpoints, method, request).await;
        (node, answer.map(|(_, outcome)| outcome))
    };
    let mut outcomes = stream::iter(nodes).map(ask_one).buffered(AT_ONCE);
    let (mut replies, mut silent, mut refusal) = (Vec::new(), Vec::new(), None);
    while let Some((node, outcome)) = outcomes.next().await {
        let outcome: Option<Result<Reply, Error>> = outcome;
        let reason = match outcome {
            Some(Ok(reply)) => {
                replies.push((node, reply));
                continue;
            }
            Some(Err(Error::Unavailable(why))) if node.has_vanished && has_stopped(&why) => {
                continue;
            }
            Some(Err(Error::Unavailable(status))) => status.message.into_owned(),
            Some(Err(Error::Rejected(status))) if status.code == Code::Unimplemented => {
                "its version is too old for this command".into()
            }
            Some(Err(error)) => refusal.insert(error).to_string(),
            None => "it has not started".into(),
        };
        silent.push((node, reason));
    }
    match refusal.filter(|_| replies.is_empty()) {
        Some(error) => Err(error),
        None => Ok(Answers { replies, silent }),
    }
}

/// Whether a node's port is closed or has passed to another, so that it can have no clients.
fn has_stopped(why: &Status) -> bool {
    let refused = std::io::Error::from_raw_os_error(nix::libc::ECONNREFUSED);
    why.is(&ANOTHER_NODE) || why.message.contains(&refused.to_string())
}

impl<Reply> Answers<'_, Reply> {
    /// Names the nodes that did not answer, and returns the command's exit code.
    pub fn report_silent(&self, format: Format) -> std::io::Result<std::process::ExitCode> {
        for (node, reason) in &self.silent {
            let warning = format!("{} did not answer: {reason}", node.name);
            eprintln!("warning: {}", escape(warning.as_bytes()));
            if format.json {
                let object = json!({ "type": "unanswered", "node": node.name, "reason": reason });
                format.print(String::new, || object)?;
            }
        }
        Ok(u8::from(!self.silent.is_empty()).into())
    }
}
