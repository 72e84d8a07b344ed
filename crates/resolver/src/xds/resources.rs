//! Resource names, and the listener, cluster and assignment that each stands for.

use std::collections::{BTreeMap, HashSet};

use prost::Message;

use super::messages::*;
use crate::{
    list::{Filter, List},
    scope::Kind,
};

const CONNECTION_MANAGER_URL: &str = "type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager";
const ROUTER_URL: &str = "type.googleapis.com/envoy.extensions.filters.http.router.v3.Router";
const DISCOVERY_TYPE_EDS: u32 = 3;
const API_VERSION_V3: u32 = 2;

/// In the order in which responses are sent: a cluster goes before its endpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ResourceType {
    Cluster,
    Assignment,
    Listener,
}

impl ResourceType {
    pub const ALL: [Self; 3] = [Self::Cluster, Self::Assignment, Self::Listener];

    pub fn url(self) -> &'static str {
        match self {
            Self::Cluster => "type.googleapis.com/envoy.config.cluster.v3.Cluster",
            Self::Assignment => {
                "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment"
            }
            Self::Listener => "type.googleapis.com/envoy.config.listener.v3.Listener",
        }
    }
}

/// What a resource's name asks for: `api`, `api/site=east/tag=v2` or `ledger/leader`.
pub struct Target {
    pub kind: Kind,
    pub name: String,
    filter: Filter,
}

impl Target {
    /// An unknown part is refused, since a mistyped filter would send traffic everywhere.
    pub fn parse(resource_name: &str) -> Option<Self> {
        let mut parts = resource_name.split('/');
        let mut target = Self {
            kind: Kind::Service,
            name: parts.next().filter(|name| !name.is_empty())?.into(),
            filter: Filter::default(),
        };
        for part in parts {
            match part.split_once('=') {
                None if part == "leader" => target.kind = Kind::Leader,
                Some(("site", site)) if target.filter.site.is_none() => {
                    target.filter.site = Some(site.into())
                }
                Some(("tag", tag)) => target.filter.tags.push(tag.into()),
                _ => return None,
            }
        }
        // Each instance is checked against each tag, until one is missing.
        target.filter.tags.sort_unstable();
        target.filter.tags.dedup();
        Some(target)
    }

    /// Whether every stream that asks for `resource_name` is sent the same encoding of its list.
    pub fn is_shared(&self, resource_name: &str) -> bool {
        resource_name == self.name
    }
}

/// A listener for gRPC clients, which routes every call to the cluster of the same name.
pub fn listener(name: &str) -> Any {
    let host = VirtualHost {
        name: name.into(),
        domains: vec!["*".into()],
        routes: vec![Route {
            r#match: RouteMatch { prefix: "/".into() },
            route: RouteAction {
                cluster: name.into(),
            },
        }],
    };
    let manager = HttpConnectionManager {
        route_config: RouteConfiguration {
            name: name.into(),
            virtual_hosts: vec![host],
        },
        http_filters: vec![HttpFilter {
            name: "router".into(),
            typed_config: pack(ROUTER_URL, &()),
        }],
    };
    let listener = Listener {
        name: name.into(),
        api_listener: ApiListener {
            api_listener: pack(CONNECTION_MANAGER_URL, &manager),
        },
    };
    pack(ResourceType::Listener.url(), &listener)
}

/// A round-robin cluster whose endpoints come over the same stream.
pub fn cluster(name: &str) -> Any {
    let eds_config = ConfigSource {
        ads: (),
        resource_api_version: API_VERSION_V3,
    };
    let cluster = Cluster {
        name: name.into(),
        discovery_type: DISCOVERY_TYPE_EDS,
        eds_cluster_config: EdsClusterConfig { eds_config },
    };
    pack(ResourceType::Cluster.url(), &cluster)
}

/// The endpoints in `list` that `target` admits.
pub fn assignment(name: &str, target: &Target, list: &List) -> Any {
    let encode = || endpoints(name, target, list).encode_to_vec().into();
    Any {
        type_url: ResourceType::Assignment.url().into(),
        value: match target.is_shared(name) {
            true => list.xds_assignment.get_or_init(encode).clone(),
            false => encode(),
        },
    }
}

/// Clients reject a whole assignment for one host name, missing port or repeated address, so those
/// instances are left out.
///
/// gRPC's round robin weighs localities but not endpoints. Each site therefore has a locality for
/// each weight, which weighs as much as its endpoints together.
fn endpoints(name: &str, target: &Target, list: &List) -> ClusterLoadAssignment {
    let (mut localities, mut seen) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
    for record in list.serving().map(|instance| &instance.record) {
        if let Some((ip, port)) = record.ip().zip(record.port)
            && target.filter.admits(record)
            && seen.insert((ip.to_canonical(), port))
        {
            let socket_address = SocketAddress {
                address: ip.to_canonical().to_string(),
                port_value: port.into(),
            };
            let endpoints = localities.entry((&record.site, record.weight)).or_default();
            endpoints.push(LbEndpoint {
                endpoint: Endpoint {
                    address: Address { socket_address },
                },
                load_balancing_weight: UInt32Value {
                    value: record.weight.into(),
                },
            });
        }
    }
    let endpoints = localities
        .into_iter()
        .map(|((site, weight), lb_endpoints)| {
            let value = u32::from(weight).saturating_mul(lb_endpoints.len() as u32);
            LocalityLbEndpoints {
                locality: Locality {
                    zone: site.clone(),
                    sub_zone: format!("weight-{weight}"),
                },
                lb_endpoints,
                load_balancing_weight: UInt32Value { value },
            }
        });
    ClusterLoadAssignment {
        cluster_name: name.into(),
        endpoints: endpoints.collect(),
    }
}

fn pack(type_url: &str, message: &impl Message) -> Any {
    Any {
        type_url: type_url.into(),
        value: message.encode_to_vec().into(),
    }
}
