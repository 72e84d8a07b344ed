//! `status`: every node at a glance, or the queue of one lock.

mod sites;

use std::{collections::HashSet, process::ExitCode, time::Duration};

use futures_util::future::join_all;
use serde::Serialize;
use serde_json::json;
use tidewater_client::{
    Client, Error, KeyValue, LeaseId,
    transport::Endpoint,
    wire::{
        ClusterId, Code, Method, NodeId, Status,
        claim_keys::{count_other_holders, partition_owner},
        errors::{self, LOST_MAJORITY_CURE},
        pb,
    },
};

use self::sites::Sites;
use super::nodes;
use crate::{
    connect::ConnectArgs,
    output::{Format, entry_json, escape, table},
};

/// One dead node should not keep the operator waiting for the whole `--timeout`.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// With less room than the largest request takes by default, some writes are refused.
const LARGEST_WRITE_BYTES: i64 = 3 << 19;

/// Where the table has each node's site, if any names one: after its name.
const SITE_COLUMN: usize = 2;

const ANOTHER_CLUSTER: Status = Status::constant(
    Code::Unavailable,
    "a node of another cluster answers at its URL",
);
const WOULD_FOUND_AGAIN: &str = "would found a second cluster if it lost its data: restart it \
    without --initial-cluster-state new, or let its --found-before pass";
const REFUSES_LOGINS: &str =
    "is up, but logs nobody in: it has no majority, is catching up, or is overloaded";
const NOBODY_LOGS_IN: &str = "a login with a password takes a majority, so the members cannot be \
    listed. Give them all with --endpoints to see which are up, and start the others. Each says at \
    /readyz, without a login, what it waits for. If a majority is lost for good";

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Show who holds and who waits for this lock or election instead
    #[arg(long, value_name = "NAME")]
    lock: Option<String>,
    /// Ask only the given endpoints, not the other nodes that they list
    #[arg(long, conflicts_with = "lock")]
    only_endpoints: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

type Answer = (Endpoint, Result<pb::StatusResponse, Error>);

struct Survey {
    answers: Vec<Answer>,
    /// For each answer, the node that should have given it, if that is known.
    whose: Vec<Option<pb::Member>>,
    /// With the replicas and edges.
    members: Vec<pb::Member>,
    /// Why some could not be asked.
    gaps: Vec<String>,
}

/// One node's row. etcd does not report the optional figures.
#[derive(Serialize)]
struct Node {
    endpoint: String,
    name: Option<String>,
    id: String,
    version: Option<String>,
    format: Option<u32>,
    role: &'static str,
    /// The node that feeds a replica or an edge.
    source: Option<String>,
    term: u64,
    revision: i64,
    /// Log entries behind the node that has applied the most.
    lag: u64,
    sessions: Option<u64>,
    connections: Option<u64>,
    watches: Option<u64>,
    lagging_watches: Option<u64>,
    keys: Option<u64>,
    oldest_revision: Option<i64>,
    history_seconds: Option<u64>,
    grants_held_seconds: Option<u64>,
    read_only: bool,
    /// The cluster that this node's was restored from.
    predecessor: Option<String>,
    problems: Vec<String>,
}

pub async fn run(args: StatusArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    if let Some(name) = &args.lock {
        return show_queue(&client, name, args.format).await;
    }
    let client = client.with_timeout(args.connect.timeout().min(NODE_TIMEOUT));
    let Survey {
        answers,
        whose,
        members,
        mut gaps,
    } = ask_all(&client, &args).await;
    let seated: Vec<_> = (members.iter().filter(|node| !is_replica(node)).cloned()).collect();
    gaps.extend(lost_majority(&answers, &seated));
    let mut outcomes = answers.iter().map(|(_, outcome)| outcome);
    if outcomes.clone().all(Result::is_err)
        && outcomes.any(|outcome| outcome.as_ref().is_err_and(refuses_logins))
    {
        gaps.push(format!("{NOBODY_LOGS_IN}, {LOST_MAJORITY_CURE}"));
    }
    let statuses = answers
        .iter()
        .filter_map(|(_, status)| status.as_ref().ok());
    let voters = seated.iter().filter(|member| !member.is_learner);
    let sites = Sites::new(statuses.clone(), &Vec::from_iter(voters.map(|it| it.id)));
    for warning in gaps.iter().chain(&sites.warnings) {
        eprintln!("warning: {warning}");
    }
    let furthest = statuses.map(|status| status.raft_applied_index).max();

    let mut rows = vec![Node::HEADINGS.map(String::from).to_vec()];
    let mut site_cells = vec!["SITE".to_owned()];
    let mut printer = args.format.printer();
    let mut healthy = gaps.is_empty();
    for ((endpoint, answer), member) in answers.into_iter().zip(whose) {
        let id = (answer.as_ref().ok().map(id_of)).or(member.as_ref().map(|it| it.id));
        let (site_name, site) = id.and_then(|id| sites.of(id)).unzip();
        site_cells.push(site_name.map_or("-".into(), |name| escape(name.as_bytes())));
        let mut object = match answer {
            Ok(status) => {
                let node = Node::new(&endpoint, status, furthest.unwrap_or_default());
                healthy &= node.problems.is_empty();
                rows.push(node.cells());
                json!(node)
            }
            Err(error) => {
                healthy = false;
                let cause = match error {
                    error if refuses_logins(&error) => REFUSES_LOGINS.into(),
                    Error::Unavailable(status) => format!("unreachable: {}", status.message),
                    error => error.to_string(),
                };
                let member = member.as_ref();
                let (name, id) = member
                    .map(|member| (&member.name, NodeId(member.id).to_string()))
                    .unzip();
                let kind = member.map_or("member", kind_of);
                let remark = id
                    .as_ref()
                    .map_or(cause.clone(), |id| format!("{kind} {id}: {cause}"));
                let name_cell = name.map_or("-".into(), |name| escape(name.as_bytes()));
                rows.push(vec![
                    endpoint.to_string(),
                    name_cell,
                    escape(remark.as_bytes()),
                ]);
                json!({ "endpoint": endpoint.to_string(), "name": name, "id": id, "problems": [cause] })
            }
        };
        if args.format.json {
            object["site"] = json!(site_name);
            object["site_lag"] = json!(site.and_then(|it| it.lag));
            object["site_loss_stops_cluster"] = json!(site.and_then(|it| it.loss_stops_cluster));
            printer.record(String::new, || object)?;
        }
    }
    if !args.format.json {
        let mut below = String::new();
        if !sites.is_empty() {
            (rows.iter_mut().zip(site_cells)).for_each(|(row, cell)| row.insert(SITE_COLUMN, cell));
            below = format!("\n\n{}", sites.table());
        }
        printer.record(|| table(&rows) + &below, Default::default)?;
    }
    printer.flush()?;
    Ok(if healthy {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// The given endpoints, then each member and replica that none of them turned out to be.
async fn ask_all(client: &Client, args: &StatusArgs) -> Survey {
    let ask = async |endpoint: Endpoint| {
        let status = client
            .ask(&endpoint, Method::Status, &pb::StatusRequest {})
            .await;
        (endpoint, status)
    };
    let given = args.connect.endpoints();
    let mut answers: Vec<Answer> = join_all(given.iter().cloned().map(ask)).await;
    let reachable = answers
        .iter()
        .filter_map(|(endpoint, status)| Some((endpoint, status.as_ref().ok()?)));
    let mut seen: HashSet<_> = reachable.clone().map(|(_, status)| id_of(status)).collect();
    let best_informed =
        reachable.max_by_key(|(_, status)| (status.leader != 0, status.raft_applied_index));
    let cluster = best_informed.map_or(0, |(_, status)| cluster_of(status));
    let Some((source, status)) = best_informed.filter(|_| !args.only_endpoints) else {
        reject_strangers(&mut answers, cluster);
        return Survey {
            whose: vec![None; answers.len()],
            answers,
            members: Vec::new(),
            gaps: Vec::new(),
        };
    };
    let mut gaps = Vec::new();
    let request = pb::NodeListRequest {
        replicas: true,
        ..Default::default()
    };
    let list = match &status.node {
        Some(node) if !node.members.is_empty() => Ok(node.members.clone()),
        _ => (client.ask(source, Method::MemberList, &request).await)
            .map(|list: pb::MemberListResponse| list.members),
    };
    let members = list.unwrap_or_else(|error| {
        gaps.push(format!("cannot list the other members: {error}"));
        Vec::new()
    });
    let endpoints_of = |member| nodes::endpoints_of(member, &args.connect);
    let sole_owner = |(endpoint, _): &Answer| {
        let mut owners = members
            .iter()
            .filter(|member| endpoints_of(member).contains(endpoint));
        owners.next().filter(|_| owners.next().is_none())
    };
    let mut whose: Vec<_> = answers.iter().map(sole_owner).collect();
    let failed = answers
        .iter()
        .zip(&whose)
        .filter(|((_, status), _)| status.is_err());
    seen.extend(failed.filter_map(|(_, member)| Some((*member)?.id)));

    let mut others: Vec<_> = members
        .iter()
        .filter(|member| !seen.contains(&member.id))
        .collect();
    others.sort_by_key(|member| (is_replica(member), &member.client_ur_ls));
    let ask_member = async |member| {
        let (endpoints, pb::Member { id, .. }) = (endpoints_of(member), member);
        nodes::ask_one(client, NodeId(*id), &endpoints, Method::Status, &()).await
    };
    let found: Vec<Option<Answer>> = join_all(others.iter().copied().map(ask_member)).await;
    for (member, answer) in others.into_iter().zip(found) {
        match answer {
            Some(answer) => answers.push(answer),
            None => {
                gaps.push(format!("member {} has not started", NodeId(member.id)));
                continue;
            }
        }
        whose.push(Some(member));
    }
    reject_strangers(&mut answers, cluster);
    Survey {
        whose: whose.into_iter().map(Option::<&_>::cloned).collect(),
        answers,
        members,
        gaps,
    }
}

/// Clusters that were founded from the same flags have the same member ids.
fn reject_strangers(answers: &mut [Answer], cluster: u64) {
    for (_, answer) in answers {
        if (answer.as_ref()).is_ok_and(|it| it.leader != 0 && cluster_of(it) != cluster) {
            *answer = Err(Error::Unavailable(ANOTHER_CLUSTER));
        }
    }
}

impl nodes::Signed for pb::StatusResponse {
    fn header(&self) -> Option<pb::ResponseHeader> {
        self.header
    }
}

/// A node gives its status in any state, so what it refuses is the login that comes first.
fn refuses_logins(error: &Error) -> bool {
    matches!(error, Error::Unavailable(status)
        if status.retry_after.is_some() || status.is(&errors::NO_LEADER))
}

fn cluster_of(status: &pb::StatusResponse) -> u64 {
    status.header.unwrap_or_default().cluster_id
}

fn is_replica(node: &pb::Member) -> bool {
    node.peer_ur_ls.is_empty()
}

fn kind_of(node: &pb::Member) -> &'static str {
    match is_replica(node) {
        true if node.is_edge => "edge",
        true => "replica",
        false => "member",
    }
}

fn id_of(status: &pb::StatusResponse) -> u64 {
    status.header.unwrap_or_default().member_id
}

/// Says why there is no leader, if too few voters answer with data to elect one.
fn lost_majority(answers: &[Answer], members: &[pb::Member]) -> Option<String> {
    let statuses = answers.iter().flat_map(|(_, status)| status);
    if members.is_empty() || statuses.clone().any(|status| status.leader != 0) {
        return None;
    }
    let voters = members.iter().filter(|member| !member.is_learner);
    let all = voters.clone().count();
    let (empty, sound): (Vec<_>, Vec<_>) = voters
        .filter_map(|voter| statuses.clone().find(|status| id_of(status) == voter.id))
        .partition(|status| status.raft_term == 0 && status.raft_index == 0);
    let (empty, sound, majority) = (empty.len(), sound.len(), all / 2 + 1);
    let cause = if all - empty < majority {
        format!(
            "{empty} of {all} voters have empty disks, so waiting will not help. Mount them. If they are lost"
        )
    } else if sound < majority {
        format!(
            "{sound} of {all} voters answer with their data, and a leader takes {majority}. One \
             that runs without answering says in its log whether disks are lost. Start the others. If they are lost for good"
        )
    } else {
        return None;
    };
    Some(format!("{cause}, {LOST_MAJORITY_CURE}"))
}

impl Node {
    const HEADINGS: [&str; 13] = [
        "ENDPOINT",
        "NAME",
        "ROLE",
        "TERM",
        "REVISION",
        "LAG",
        "KEYS",
        "SESSIONS",
        "CLIENTS",
        "WATCHES",
        "HISTORY FROM",
        "VERSION",
        "",
    ];

    fn new(endpoint: &Endpoint, status: pb::StatusResponse, furthest_applied: u64) -> Self {
        let header = status.header.unwrap_or_default();
        let extra = status.node.as_ref();
        let mut problems = status.errors;
        if status.leader == 0 && problems.is_empty() {
            problems.push("no leader".into());
        }
        let (used, quota) = (status.db_size, status.db_size_quota);
        // An edge lets go of keys when it is full, and has no leases.
        let is_edge = extra.is_some_and(|node| node.is_edge);
        if !is_edge && quota > 0 && quota - used < LARGEST_WRITE_BYTES.min(quota / 10) {
            problems.push(format!("the quota is full ({used} of {quota} bytes): delete keys, or raise --quota-backend-bytes"));
        }
        if extra.is_some_and(|node| node.would_found_again) {
            problems.push(WOULD_FOUND_AGAIN.into());
        }
        let build = extra.filter(|node| node.format > 0);
        Self {
            version: build.map(|node| node.version.clone()),
            format: build.map(|node| node.format),
            endpoint: endpoint.to_string(),
            name: extra.map(|node| node.name.clone()),
            id: NodeId(header.member_id).to_string(),
            role: match () {
                () if is_edge => "edge",
                () if extra.is_some_and(|node| node.is_replica) => "replica",
                () if status.is_learner => "learner",
                () if status.leader == header.member_id => "leader",
                () => "follower",
            },
            source: (extra.map(|node| node.source.clone())).filter(|name| !name.is_empty()),
            term: status.raft_term,
            revision: header.revision,
            lag: furthest_applied - status.raft_applied_index,
            sessions: extra.filter(|_| !is_edge).map(|node| node.leases),
            connections: extra.map(|node| node.connections),
            watches: extra.map(|node| node.watches),
            lagging_watches: extra.map(|node| node.lagging_watches),
            keys: extra.map(|node| node.keys),
            oldest_revision: extra.map(|node| node.oldest_revision.max(1)),
            history_seconds: extra
                .map(|node| node.oldest_revision_age_seconds.unsigned_abs())
                .filter(|&seconds| seconds > 0),
            grants_held_seconds: extra.map(|node| node.grants_held_seconds),
            read_only: extra.is_some_and(|node| node.read_only),
            predecessor: (extra.filter(|node| node.predecessor != 0))
                .map(|node| ClusterId(node.predecessor).to_string()),
            problems,
        }
    }

    fn cells(&self) -> Vec<String> {
        fn cell(figure: Option<impl ToString>) -> String {
            figure.map_or("-".into(), |figure| figure.to_string())
        }
        let mut watches = cell(self.watches);
        if let Some(lagging @ 1..) = self.lagging_watches {
            watches += &format!(" ({lagging} behind)");
        }
        let mut history = cell(self.oldest_revision);
        if let Some(seconds) = self.history_seconds {
            let age = humantime::format_duration(Duration::from_secs(seconds));
            history += &format!(" ({age} ago)");
        }
        let mut remarks = self.problems.clone();
        if self.read_only {
            remarks.push("read-only: refuses writes, and ends no lease".into());
        }
        if let Some(seconds @ 1..) = self.grants_held_seconds {
            remarks.push(format!(
                "restored: grants no lease or lock for {seconds} s more"
            ));
        }
        vec![
            self.endpoint.clone(),
            escape(self.name.as_ref().unwrap_or(&self.id).as_bytes()),
            match &self.source {
                Some(source) => format!("{} of {}", self.role, escape(source.as_bytes())),
                None => self.role.into(),
            },
            self.term.to_string(),
            self.revision.to_string(),
            self.lag.to_string(),
            cell(self.keys),
            cell(self.sessions),
            cell(self.connections),
            watches,
            history,
            cell(
                self.version
                    .as_ref()
                    .zip(self.format)
                    .map(|(version, format)| {
                        format!("{} (format {format})", escape(version.as_bytes()))
                    }),
            ),
            escape(remarks.join("; ").as_bytes()),
        ]
    }
}

async fn show_queue(client: &Client, name: &str, format: Format) -> anyhow::Result<ExitCode> {
    let (mut contenders, mut name) = (client.contenders(name).await?, name);
    // A name may end with a slash, but more likely it was copied from one of the lock's keys.
    if let Some(bare) = name.strip_suffix('/').filter(|_| contenders.is_empty()) {
        (contenders, name) = (client.contenders(bare).await?, bare);
    }
    let (partitions, contenders): (Vec<_>, Vec<_>) = contenders
        .into_iter()
        .partition(|it| partition_owner(&it.key[name.len() + 1..]).is_some());
    let mut rows = vec![
        ["STATE", "TOKEN", "LEASE", "KEY", "VALUE"]
            .map(String::from)
            .to_vec(),
    ];
    let holder = tidewater_client::leader_among(&contenders);
    let others = holder.map_or(0, |_| {
        count_other_holders(contenders.iter().map(|it| &it.key[name.len() + 1..]))
    });
    let waiting = holder.iter().len() + others..contenders.len();
    rows.extend(
        contenders
            .iter()
            .chain(&partitions)
            .enumerate()
            .map(|(place, entry)| {
                let state = match entry.lease {
                    0 => "blocks",
                    _ if waiting.contains(&place) => "waits",
                    _ => "holds",
                };
                vec![
                    state.into(),
                    entry.create_revision.to_string(),
                    LeaseId(entry.lease).to_string(),
                    escape(&entry.key),
                    escape(&entry.value),
                ]
            }),
    );
    format.print(
        || {
            if contenders.is_empty() && partitions.is_empty() {
                "nobody holds it".into()
            } else {
                table(&rows)
            }
        },
        || {
            let list = |entries: &[KeyValue]| Vec::from_iter(entries.iter().map(entry_json));
            let waiters = list(&contenders[waiting.clone()]);
            let mut object = json!({ "holder": holder.map(entry_json), "waiters": waiters });
            if others > 0 {
                object["other_holders"] = list(&contenders[1..=others]).into();
            }
            if !partitions.is_empty() {
                object["partitions"] = list(&partitions).into();
            }
            object
        },
    )?;
    Ok(ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_voters_are_told_from_absent_ones() {
        let members = [1, 2, 3].map(|id| pb::Member {
            id,
            ..Default::default()
        });
        let diagnose = |terms: &[u64]| {
            let answer = |(member_id, &raft_term)| {
                let header = Some(pb::ResponseHeader {
                    member_id,
                    ..Default::default()
                });
                let status = pb::StatusResponse {
                    header,
                    raft_term,
                    ..Default::default()
                };
                ("node:2379".parse().unwrap(), Ok(status))
            };
            let answers: Vec<Answer> = (1..).zip(terms).map(answer).collect();
            lost_majority(&answers, &members)
        };
        assert_eq!(diagnose(&[7, 7, 0]), None);
        assert!(
            diagnose(&[7, 0])
                .unwrap()
                .starts_with("1 of 3 voters answer")
        );
        assert!(
            diagnose(&[7, 0, 0])
                .unwrap()
                .starts_with("2 of 3 voters have empty disks")
        );
    }
}
