//! `limit`: how much one user or one prefix may take.

use std::{collections::BTreeMap, ffi::OsString, process::ExitCode};

use bytesize::ByteSize;
use serde_json::json;
use tidewater_client::wire::{
    Method,
    operatorpb::{self, LimitChangeRequest, LimitListResponse, LimitUse, Resource, limit},
    pb,
};

use super::{Admin, access::Change, bytes, nodes};
use crate::output::{Format, escape, table, with_bytes};

#[derive(clap::Subcommand)]
pub enum Limit {
    /// Set some of a tenant's limits, and leave its others as they are
    Set {
        #[command(flatten)]
        tenant: Tenant,
        #[command(flatten)]
        amounts: Amounts,
    },
    /// Print every limit, and how much of it is in use
    List,
    /// Remove some of a tenant's limits
    Remove {
        #[command(flatten)]
        tenant: Tenant,
        /// Any of bytes, writes, leases and watches [default: all]
        #[arg(value_parser = parse_resource)]
        resources: Vec<Resource>,
    },
}

// `--user` is taken: it says who is calling.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Tenant {
    /// The tenant is this user
    #[arg(long, value_name = "NAME")]
    for_user: Option<String>,
    /// The tenant is whoever uses the keys under this prefix
    #[arg(long)]
    prefix: Option<OsString>,
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Amounts {
    /// Live keys and values in the whole cluster, such as 500MiB
    #[arg(long, value_name = "SIZE")]
    bytes: Option<ByteSize>,
    /// Puts and lease grants a second, on each node
    #[arg(long, value_name = "COUNT")]
    writes: Option<u64>,
    /// Leases in the whole cluster
    #[arg(long, value_name = "COUNT")]
    leases: Option<u64>,
    /// Watches on each node
    #[arg(long, value_name = "COUNT")]
    watches: Option<u64>,
}

impl Tenant {
    fn limits(&self, amounts: impl Iterator<Item = (Resource, u64)>) -> LimitChangeRequest {
        let prefix = self.prefix.as_ref().map(bytes).map(limit::Tenant::Prefix);
        let tenant = self.for_user.clone().map(limit::Tenant::User).or(prefix);
        let limits = amounts.map(|(resource, max)| operatorpb::Limit {
            tenant: tenant.clone(),
            resource: resource.into(),
            max,
        });
        LimitChangeRequest {
            limits: limits.collect(),
        }
    }
}

pub async fn run(args: Admin<Limit>) -> anyhow::Result<ExitCode> {
    let (client, format) = (args.connect.client()?, args.format);
    let change = Change(&client, format);
    match args.action {
        Limit::Set { tenant, amounts } => {
            let given = [
                (Resource::Bytes, amounts.bytes.map(|size| size.as_u64())),
                (Resource::Writes, amounts.writes),
                (Resource::Leases, amounts.leases),
                (Resource::Watches, amounts.watches),
            ];
            let given = (given.into_iter()).filter_map(|(resource, max)| Some((resource, max?)));
            (change.make(Method::LimitSet, &tenant.limits(given), "limits set")).await
        }
        Limit::Remove { tenant, resources } => {
            let is_named = |resource: &_| resources.is_empty() || resources.contains(resource);
            let named = Resource::ALL.into_iter().filter(is_named);
            let request = tenant.limits(named.map(|resource| (resource, 0)));
            (change.make(Method::LimitRemove, &request, "limits removed")).await
        }
        Limit::List => {
            let nodes = nodes::list(&client, &args.connect).await?;
            let answers = nodes::ask(&client, &nodes, Method::LimitList, &()).await?;
            print(
                format,
                &merged(answers.replies.iter().map(|(_, reply)| reply)),
            )?;
            Ok(answers.report_silent(format)?)
        }
    }
}

impl nodes::Signed for LimitListResponse {
    fn header(&self) -> Option<pb::ResponseHeader> {
        self.header
    }
}

/// Each limit with its use on the busiest node, and its hits on all.
fn merged<'a>(replies: impl Iterator<Item = &'a LimitListResponse>) -> Vec<LimitUse> {
    let mut all = BTreeMap::new();
    for reported in replies.flat_map(|reply| &reply.limits) {
        let Some(limit) = &reported.limit else {
            continue;
        };
        all.entry((limit.tenant_name(), limit.resource))
            .and_modify(|known: &mut LimitUse| {
                known.used = known.used.max(reported.used);
                known.hits += reported.hits;
            })
            .or_insert_with(|| reported.clone());
    }
    all.into_values().collect()
}

fn print(format: Format, uses: &[LimitUse]) -> std::io::Result<()> {
    let heading = ["KIND", "TENANT", "RESOURCE", "SCOPE", "USED", "MAX", "HITS"];
    let mut rows = vec![heading.map(String::from).to_vec()];
    for LimitUse { limit, used, hits } in uses {
        let Some(limit) = limit else { continue };
        let ((kind, tenant), resource) = (limit.tenant_name(), limit.resource());
        let scope = match resource {
            Resource::Writes | Resource::Watches => "node",
            _ => "cluster",
        };
        if format.json {
            let row = json!({
                "resource": resource.name(), "scope": scope, "used": used, "max": limit.max, "hits": hits,
            });
            format.print(String::new, || with_bytes(row, kind, tenant))?;
            continue;
        }
        let amount = |amount: u64| match resource {
            Resource::Bytes => crate::progress::size(amount).to_string(),
            Resource::Writes => format!("{amount}/s"),
            _ => amount.to_string(),
        };
        let names = [kind, &escape(tenant), resource.name(), scope].map(String::from);
        rows.push(
            [
                &names[..],
                &[amount(*used), amount(limit.max), hits.to_string()],
            ]
            .concat(),
        );
    }
    if !format.json {
        format.print(|| table(&rows), Default::default)?;
    }
    Ok(())
}

fn parse_resource(text: &str) -> Result<Resource, &'static str> {
    let known = Resource::ALL.into_iter().find(|it| it.name() == text);
    known.ok_or("expected bytes, writes, leases or watches")
}
