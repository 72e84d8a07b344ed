//! `member`: the cluster's members and its leader.

use std::process::ExitCode;

use anyhow::{Context, bail};
use serde_json::{Value, json};
use tidewater_client::{
    Client, Error,
    wire::{Method, NodeId, pb},
};

use super::{Admin, nodes};
use crate::{
    connect::ConnectArgs,
    output::{Format, escape},
};

#[derive(clap::Subcommand)]
pub enum Member {
    /// Print each member's id, name, kind, peer URLs and client URLs
    List,
    /// Add a learner, and print the settings to start it with
    Add {
        name: String,
        #[command(flatten)]
        urls: PeerUrls,
        /// Add a voter, which the majority needs before it has started
        #[arg(long)]
        voter: bool,
    },
    /// Give a learner that has caught up a vote
    Promote(Named),
    /// Remove a member for good
    Remove(Named),
    /// Change a member's peer URLs
    Update {
        #[command(flatten)]
        member: Named,
        #[command(flatten)]
        urls: PeerUrls,
    },
    /// Make a member the leader
    Lead(Named),
}

#[derive(clap::Args)]
pub struct PeerUrls {
    /// Where the other members reach it, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_name = "URLS")]
    peer_urls: Vec<String>,
}

#[derive(clap::Args)]
pub struct Named {
    /// Its name or its id
    member: String,
}

impl Named {
    fn among(&self, members: &[pb::Member]) -> anyhow::Result<u64> {
        let wanted = &self.member;
        // One that has never started has no name, and an unset variable must not pick it.
        let mut found = members.iter().filter(|member| {
            u64::from_str_radix(wanted, 16) == Ok(member.id)
                || (!wanted.is_empty() && member.name == *wanted)
        });
        match (found.next(), found.next()) {
            (Some(member), None) => Ok(member.id),
            (Some(_), Some(_)) => bail!("several members are called {wanted:?}: give an id"),
            (None, _) => bail!("no member is called {wanted:?}: see `tidewater member list`"),
        }
    }
}

pub async fn run(args: Admin<Member>) -> anyhow::Result<ExitCode> {
    let (client, format) = (args.connect.client()?, args.format);
    let request = pb::MemberListRequest { linearizable: true };
    let pb::MemberListResponse { members, .. } = client.read(Method::MemberList, &request).await?;
    let (done, id, ()) = match args.action {
        Member::List => {
            for member in &members {
                format.print(|| text(member), || object(member))?;
            }
            return Ok(ExitCode::SUCCESS);
        }
        Member::Add { name, urls, voter } => {
            check_name(&name, &members)?;
            let request = pb::MemberAddRequest {
                peer_ur_ls: urls.peer_urls,
                is_learner: !voter,
            };
            return print_settings(
                format,
                &name,
                client.write(Method::MemberAdd, &request).await?,
            );
        }
        Member::Promote(member) => {
            let id = member.among(&members)?;
            (
                "promoted",
                id,
                client
                    .write(Method::MemberPromote, &pb::MemberPromoteRequest { id })
                    .await?,
            )
        }
        Member::Remove(member) => {
            let id = member.among(&members)?;
            (
                "removed",
                id,
                client
                    .write(Method::MemberRemove, &pb::MemberRemoveRequest { id })
                    .await?,
            )
        }
        Member::Update { member, urls } => {
            let id = member.among(&members)?;
            let request = pb::MemberUpdateRequest {
                id,
                peer_ur_ls: urls.peer_urls,
            };
            (
                "updated",
                id,
                client.write(Method::MemberUpdate, &request).await?,
            )
        }
        Member::Lead(member) => {
            let id = member.among(&members)?;
            (
                "made leader",
                id,
                move_leader(&client, &args.connect, &members, id).await?,
            )
        }
    };
    let id = NodeId(id).to_string();
    format.confirm(
        || format!("member {id} {done}"),
        || json!({ "done": done, "id": id }),
    );
    Ok(ExitCode::SUCCESS)
}

/// The name goes into `--initial-cluster`, and into a file of variables that a shell may read.
fn check_name(name: &str, members: &[pb::Member]) -> anyhow::Result<()> {
    if !is_plain(name) {
        bail!("a member's name is made of letters, digits, '.', '-' and '_'");
    }
    if members.iter().any(|member| member.name == name) {
        bail!("a member is already called {name}");
    }
    Ok(())
}

fn is_plain(name: &str) -> bool {
    !name.is_empty()
        && name
            .chars()
            .all(|letter| letter.is_alphanumeric() || ".-_".contains(letter))
}

/// Only the leader can hand over.
async fn move_leader(
    client: &Client,
    connect: &ConnectArgs,
    members: &[pb::Member],
    target_id: u64,
) -> anyhow::Result<()> {
    let status: pb::StatusResponse = client.read(Method::Status, &()).await?;
    let leader = (members.iter().find(|member| member.id == status.leader))
        .context("no leader is known: see `tidewater status`")?;
    let endpoints = [nodes::endpoints_of(leader, connect), connect.endpoints()].concat();
    // A leader that cannot be reached has certainly not been asked.
    let found = nodes::ask_one(client, NodeId(leader.id), &endpoints, Method::Status, &()).await;
    let (endpoint, status) = found.context("no leader's client URL is known")?;
    let _: pb::StatusResponse = status?;
    let request = pb::MoveLeaderRequest { target_id };
    match client.ask(&endpoint, Method::MoveLeader, &request).await {
        Err(Error::Unavailable(status)) => Err(Error::OutcomeUnknown(status).into()),
        moved => Ok(moved?),
    }
}

fn print_settings(
    format: Format,
    name: &str,
    reply: pb::MemberAddResponse,
) -> anyhow::Result<ExitCode> {
    let added = reply
        .member
        .context("the member was added, but is not listed: see `tidewater member list`")?;
    let entries = reply.members.iter().flat_map(|member| {
        let name = match () {
            () if member.id == added.id => name.to_owned(),
            () if is_plain(&member.name) => member.name.clone(),
            () => NodeId(member.id).to_string(),
        };
        member
            .peer_ur_ls
            .iter()
            .map(move |url| format!("{name}={url}"))
    });
    let settings = [
        ("ETCD_NAME", name.to_owned()),
        (
            "ETCD_INITIAL_CLUSTER",
            entries.collect::<Vec<_>>().join(","),
        ),
        (
            "ETCD_INITIAL_ADVERTISE_PEER_URLS",
            added.peer_ur_ls.join(","),
        ),
        ("ETCD_INITIAL_CLUSTER_STATE", "existing".into()),
    ];
    let id = NodeId(added.id).to_string();
    let lines = settings
        .iter()
        .map(|(name, value)| format!("{name}={}", escape(value.as_bytes())));
    format.confirm(
        || {
            format!(
                "# member {id} added\n{}",
                lines.collect::<Vec<_>>().join("\n")
            )
        },
        || json!({ "done": "added", "id": id, "settings": Value::from_iter(settings.clone()) }),
    );
    Ok(ExitCode::SUCCESS)
}

fn text(member: &pb::Member) -> String {
    let fields = [
        NodeId(member.id).to_string(),
        member.name.clone(),
        if member.is_learner {
            "learner"
        } else {
            "voter"
        }
        .into(),
        member.peer_ur_ls.join(","),
        member.client_ur_ls.join(","),
    ];
    fields.map(|field| escape(field.as_bytes())).join("\t")
}

fn object(member: &pb::Member) -> Value {
    json!({
        "id": NodeId(member.id).to_string(),
        "name": member.name,
        "learner": member.is_learner,
        "peer_urls": member.peer_ur_ls,
        "client_urls": member.client_ur_ls,
    })
}
