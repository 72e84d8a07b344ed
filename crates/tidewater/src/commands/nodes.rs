//! Asking every node of the cluster, members and replicas alike.

use futures_util::{StreamExt, stream};
use prost::Message;
use serde_json::json;
use tidewater_client::{
    Client, Error,
    transport::Endpoint,
    wire::{Code, Method, NodeId, pb},
};

use crate::{
    connect::ConnectArgs,
    output::{Format, escape},
};

/// Nodes asked at once.
const AT_ONCE: usize = 256;

pub struct Node {
    /// Its id, if it has no name.
    pub name: String,
    id: NodeId,
    /// A member that has never started has none.
    endpoint: Option<Endpoint>,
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
    let request = pb::NodeListRequest {
        replicas: true,
        ..Default::default()
    };
    let list: pb::MemberListResponse = client.read(Method::MemberList, &request).await?;
    let node = |member: pb::Member| Node {
        id: NodeId(member.id),
        endpoint: (member.client_ur_ls.iter())
            .find_map(|url| url.parse().ok())
            .map(|endpoint| connect.secured(endpoint)),
        name: match member.name.is_empty() {
            true => NodeId(member.id).to_string(),
            false => member.name,
        },
    };
    let mut nodes: Vec<_> = list.members.into_iter().map(node).collect();
    nodes.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(nodes)
}

/// Asks each node once. Fails if the caller was refused and no node answered.
pub async fn ask<'a, Reply: Signed>(
    client: &Client,
    nodes: &'a [Node],
    method: Method,
    request: &impl Message,
) -> Result<Answers<'a, Reply>, Error> {
    let ask_one = async |node: &'a Node| match &node.endpoint {
        Some(endpoint) => (node, Some(client.ask(endpoint, method, request).await)),
        None => (node, None),
    };
    let mut outcomes = stream::iter(nodes).map(ask_one).buffered(AT_ONCE);
    let (mut replies, mut silent, mut refusal) = (Vec::new(), Vec::new(), None);
    while let Some((node, outcome)) = outcomes.next().await {
        let outcome: Option<Result<Reply, Error>> = outcome;
        let reason = match outcome {
            // Nodes behind one proxy all advertise its URL.
            Some(Ok(reply)) if reply.header().unwrap_or_default().member_id != node.id.0 => {
                "another node answers at its URL".into()
            }
            Some(Ok(reply)) => {
                replies.push((node, reply));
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
