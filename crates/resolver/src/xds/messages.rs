//! The fields of Envoy's v3 API that the resolver reads or writes, with their protobuf numbers.
//!
//! The whole API has hundreds of files, and a crate generated from it would lengthen every build.
//! `required` here means only that the resolver always sends the field.

use bytes::Bytes;
use prost::Message;

#[derive(Message)]
pub struct DiscoveryRequest {
    #[prost(string, tag = "1")]
    pub version_info: String,
    #[prost(message, optional, tag = "2")]
    pub node: Option<Node>,
    #[prost(string, repeated, tag = "3")]
    pub resource_names: Vec<String>,
    #[prost(string, tag = "4")]
    pub type_url: String,
    #[prost(string, tag = "5")]
    pub response_nonce: String,
    #[prost(message, optional, tag = "6")]
    pub error_detail: Option<ErrorDetail>,
}

#[derive(Message)]
pub struct Node {
    #[prost(string, tag = "1")]
    pub id: String,
}

#[derive(Message)]
pub struct ErrorDetail {
    #[prost(string, tag = "2")]
    pub message: String,
}

#[derive(Message)]
pub struct DiscoveryResponse {
    #[prost(string, tag = "1")]
    pub version_info: String,
    #[prost(message, repeated, tag = "2")]
    pub resources: Vec<Any>,
    #[prost(string, tag = "4")]
    pub type_url: String,
    #[prost(string, tag = "5")]
    pub nonce: String,
}

#[derive(Message)]
pub struct Any {
    #[prost(string, tag = "1")]
    pub type_url: String,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

#[derive(Message)]
pub struct UInt32Value {
    #[prost(uint32, tag = "1")]
    pub value: u32,
}

#[derive(Message)]
pub struct Listener {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, required, tag = "19")]
    pub api_listener: ApiListener,
}

#[derive(Message)]
pub struct ApiListener {
    #[prost(message, required, tag = "1")]
    pub api_listener: Any,
}

#[derive(Message)]
pub struct HttpConnectionManager {
    #[prost(message, required, tag = "4")]
    pub route_config: RouteConfiguration,
    #[prost(message, repeated, tag = "5")]
    pub http_filters: Vec<HttpFilter>,
}

#[derive(Message)]
pub struct HttpFilter {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, required, tag = "4")]
    pub typed_config: Any,
}

#[derive(Message)]
pub struct RouteConfiguration {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, repeated, tag = "2")]
    pub virtual_hosts: Vec<VirtualHost>,
}

#[derive(Message)]
pub struct VirtualHost {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, repeated, tag = "2")]
    pub domains: Vec<String>,
    #[prost(message, repeated, tag = "3")]
    pub routes: Vec<Route>,
}

#[derive(Message)]
pub struct Route {
    #[prost(message, required, tag = "1")]
    pub r#match: RouteMatch,
    #[prost(message, required, tag = "2")]
    pub route: RouteAction,
}

#[derive(Message)]
pub struct RouteMatch {
    #[prost(string, tag = "1")]
    pub prefix: String,
}

#[derive(Message)]
pub struct RouteAction {
    #[prost(string, tag = "1")]
    pub cluster: String,
}

#[derive(Message)]
pub struct Cluster {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(uint32, tag = "2")]
    pub discovery_type: u32,
    #[prost(message, required, tag = "3")]
    pub eds_cluster_config: EdsClusterConfig,
}

#[derive(Message)]
pub struct EdsClusterConfig {
    #[prost(message, required, tag = "1")]
    pub eds_config: ConfigSource,
}

#[derive(Message)]
pub struct ConfigSource {
    #[prost(message, required, tag = "3")]
    pub ads: (),
    #[prost(uint32, tag = "6")]
    pub resource_api_version: u32,
}

#[derive(Message)]
pub struct ClusterLoadAssignment {
    #[prost(string, tag = "1")]
    pub cluster_name: String,
    #[prost(message, repeated, tag = "2")]
    pub endpoints: Vec<LocalityLbEndpoints>,
}

#[derive(Message)]
pub struct LocalityLbEndpoints {
    #[prost(message, required, tag = "1")]
    pub locality: Locality,
    #[prost(message, repeated, tag = "2")]
    pub lb_endpoints: Vec<LbEndpoint>,
    #[prost(message, required, tag = "3")]
    pub load_balancing_weight: UInt32Value,
}

#[derive(Message)]
pub struct Locality {
    #[prost(string, tag = "2")]
    pub zone: String,
    #[prost(string, tag = "3")]
    pub sub_zone: String,
}

#[derive(Message)]
pub struct LbEndpoint {
    #[prost(message, required, tag = "1")]
    pub endpoint: Endpoint,
    #[prost(message, required, tag = "4")]
    pub load_balancing_weight: UInt32Value,
}

#[derive(Message)]
pub struct Endpoint {
    #[prost(message, required, tag = "1")]
    pub address: Address,
}

#[derive(Message)]
pub struct Address {
    #[prost(message, required, tag = "1")]
    pub socket_address: SocketAddress,
}

#[derive(Message)]
pub struct SocketAddress {
    #[prost(string, tag = "2")]
    pub address: String,
    #[prost(uint32, tag = "3")]
    pub port_value: u32,
}
