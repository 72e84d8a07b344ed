//! Instances as Consul's catalog gives them. Each address is a node, and each instance has one check.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use hyper::StatusCode;
use serde::Serialize;
use tidewater_client::discovery::State;

use super::request::{ServiceForm, Services};
use crate::{
    list::{Instance, List},
    web::Reply,
};

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct HealthEntry<'a> {
    node: Node<'a>,
    service: Service<'a>,
    checks: [Check<'a>; 1],
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Node<'a> {
    #[serde(rename = "ID")]
    id: &'a str,
    node: &'a str,
    address: &'a str,
    datacenter: &'a str,
    meta: Meta<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Service<'a> {
    #[serde(rename = "ID")]
    id: &'a str,
    service: &'a str,
    tags: &'a [String],
    address: &'a str,
    meta: Meta<'a>,
    port: u16,
    weights: Weights,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Check<'a> {
    node: &'a str,
    #[serde(rename = "CheckID")]
    check_id: String,
    name: &'a str,
    status: &'a str,
    notes: &'a str,
    output: &'a str,
    #[serde(rename = "ServiceID")]
    service_id: &'a str,
    service_name: &'a str,
    service_tags: &'a [String],
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CatalogEntry<'a> {
    #[serde(rename = "ID")]
    id: &'a str,
    node: &'a str,
    address: &'a str,
    datacenter: &'a str,
    node_meta: Meta<'a>,
    #[serde(rename = "ServiceID")]
    service_id: &'a str,
    service_name: &'a str,
    service_tags: &'a [String],
    service_address: &'a str,
    service_weights: Weights,
    service_meta: Meta<'a>,
    service_port: u16,
}

#[derive(Default, Serialize)]
struct Meta<'a> {
    #[serde(skip_serializing_if = "str::is_empty")]
    site: &'a str,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Weights {
    passing: u16,
    warning: u16,
}

pub fn body<'a>(
    lists: impl Iterator<Item = (&'a String, &'a Arc<List>)>,
    asked: &Services,
    datacenter: &'a str,
) -> Reply {
    let instances = lists
        .flat_map(|(name, list)| list.instances.iter().map(move |it| (name.as_str(), it)))
        .filter(|(_, instance)| admits(asked, instance));
    match asked.form {
        ServiceForm::Names => {
            let mut tags = BTreeMap::<_, BTreeSet<_>>::new();
            for (name, instance) in instances {
                tags.entry(name).or_default().extend(&instance.record.tags);
            }
            Reply::json(StatusCode::OK, &tags)
        }
        ServiceForm::Catalog => {
            array(instances.map(|(name, it)| {
                CatalogEntry::new(Node::of(it, datacenter), Service::of(name, it))
            }))
        }
        ServiceForm::Health => array(instances.map(|(name, it)| HealthEntry {
            node: Node::of(it, datacenter),
            service: Service::of(name, it),
            checks: [Check::of(name, it)],
        })),
        ServiceForm::Checks => array(instances.map(|(name, it)| Check::of(name, it))),
    }
}

/// Unlike the resolver's own filter, Consul's ignores the case of tags.
fn admits(asked: &Services, instance: &Instance) -> bool {
    let record = &instance.record;
    let has_tag = |tag: &String| record.tags.iter().any(|it| it.eq_ignore_ascii_case(tag));
    asked
        .status
        .is_none_or(|status| status == status_of(instance))
        && asked.site.as_ref().is_none_or(|site| *site == record.site)
        && asked.tags.iter().all(has_tag)
}

fn array(items: impl Iterator<Item = impl Serialize>) -> Reply {
    Reply::json(StatusCode::OK, &items.collect::<Vec<_>>())
}

/// A held instance is up, so it passes: most clients send no traffic to one with a warning.
fn status_of(instance: &Instance) -> &'static str {
    match instance.record.state {
        State::Up => "passing",
        State::Starting | State::Failing | State::Drained => "critical",
    }
}

impl<'a> Node<'a> {
    fn of(Instance { record, .. }: &'a Instance, datacenter: &'a str) -> Self {
        Self {
            id: "",
            node: &record.address,
            address: &record.address,
            datacenter,
            meta: Meta { site: &record.site },
        }
    }
}

impl<'a> Service<'a> {
    fn of(service: &'a str, Instance { id, record, .. }: &'a Instance) -> Self {
        Self {
            id,
            service,
            tags: &record.tags,
            address: &record.address,
            meta: Meta::default(),
            port: record.port.unwrap_or(0),
            weights: Weights {
                passing: record.weight,
                warning: 1,
            },
        }
    }
}

impl<'a> Check<'a> {
    fn of(service: &'a str, instance: &'a Instance) -> Self {
        let Instance { id, record, held } = instance;
        // Clients tell maintenance from failure by the start of the check's id.
        let kind = match record.state {
            State::Drained => "_service_maintenance",
            _ => "service",
        };
        Self {
            node: &record.address,
            check_id: format!("{kind}:{service}/{id}"),
            name: "Tidewater",
            status: status_of(instance),
            notes: if *held { "held" } else { record.state.as_str() },
            output: &record.reason,
            service_id: id,
            service_name: service,
            service_tags: &record.tags,
        }
    }
}

impl<'a> CatalogEntry<'a> {
    fn new(node: Node<'a>, service: Service<'a>) -> Self {
        Self {
            id: node.id,
            node: node.node,
            address: node.address,
            datacenter: node.datacenter,
            node_meta: node.meta,
            service_id: service.id,
            service_name: service.service,
            service_tags: service.tags,
            service_address: service.address,
            service_weights: service.weights,
            service_meta: service.meta,
            service_port: service.port,
        }
    }
}
