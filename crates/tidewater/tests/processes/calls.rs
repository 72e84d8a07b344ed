//! Makes any call, written as JSON, over gRPC or through the gateway, with no retries.

use std::{net::SocketAddr, sync::LazyLock};

use prost_reflect::{DescriptorPool, DynamicMessage, MethodDescriptor, SerializeOptions};
use serde_json::{Value, json};
use tidewater_client::{
    transport::{Connection, Metadata, Options, Receiver},
    wire::{Code, DESCRIPTOR_SET, Method, Status, frame},
};

use crate::{
    support::{TestCluster, soon, unhurried},
    web_client::{base64, next_json, post},
};

static API: LazyLock<DescriptorPool> =
    LazyLock::new(|| DescriptorPool::decode(DESCRIPTOR_SET).unwrap());

/// One connection to one node, and perhaps a token.
#[derive(Clone)]
pub struct Caller {
    pub connection: Connection,
    pub address: SocketAddr,
    pub token: Option<String>,
}

/// The replies to a call, as JSON.
pub struct Replies(Receiver, Method);

impl Caller {
    pub async fn at(cluster: &TestCluster, node: usize) -> Self {
        Self::with_options(cluster, node, &unhurried())
            .await
            .unwrap()
    }

    pub async fn with_options(
        cluster: &TestCluster,
        node: usize,
        options: &Options,
    ) -> std::io::Result<Self> {
        let endpoint = cluster.client_url(node).parse().unwrap();
        Ok(Self {
            connection: Connection::connect(&endpoint, options).await?,
            address: cluster.client_address(node),
            token: None,
        })
    }

    /// The same connection, as another user. Test users' passwords are `<name>'s password`.
    pub async fn log_in(&self, name: &str) -> Self {
        let reply = self
            .ok(
                Method::Authenticate,
                json!({"name": name, "password": password(name)}),
            )
            .await;
        Self {
            token: Some(reply["token"].as_str().unwrap().to_owned()),
            ..self.clone()
        }
    }

    pub fn open(&self, method: Method, request: &Value) -> Result<Replies, Status> {
        let request = DynamicMessage::deserialize(describe(method).input(), request).unwrap();
        let metadata = Metadata {
            token: self.token.as_ref().map(|token| token.parse().unwrap()),
            ..Metadata::default()
        };
        Ok(Replies(
            self.connection
                .request(method, frame::encode(&request), &metadata)?,
            method,
        ))
    }

    /// The first reply.
    pub async fn call(&self, method: Method, request: Value) -> Result<Value, Status> {
        self.open(method, &request)?.next().await
    }

    pub async fn ok(&self, method: Method, request: Value) -> Value {
        self.call(method, request)
            .await
            .unwrap_or_else(|error| panic!("{method:?}: {error}"))
    }

    /// The first reply from the gateway.
    pub async fn post(&self, path: &str, request: &Value) -> Result<Value, Status> {
        let headers = Vec::from_iter(self.token.as_deref().map(|token| ("authorization", token)));
        let mut response = post(self.address, &format!("/v3/{path}"), &headers, request).await;
        let is_unary = !response.headers().contains_key("x-accel-buffering");
        let reply = match is_unary {
            true => serde_json::from_slice(&crate::web_client::body(response).await).unwrap(),
            // A long first message may arrive in pieces; that it began is enough.
            false if path.ends_with("snapshot") => return Ok(Value::Null),
            false => next_json(&mut response).await,
        };
        let error = reply
            .get("error")
            .filter(|error| error.is_object())
            .unwrap_or(&reply);
        match error["code"].as_u64() {
            Some(code) => Err(Status::new(
                Code::from_number(code as usize),
                error["message"].as_str().unwrap().to_owned(),
            )),
            None => Ok(reply.get("result").unwrap_or(&reply).clone()),
        }
    }

    /// Adds a user, and a role of the same name that may read and write under `/<name>/`.
    pub async fn add_user(&self, name: &str) {
        let mut permission = under(name);
        permission["permType"] = "READWRITE".into();
        self.ok(
            Method::UserAdd,
            json!({"name": name, "password": password(name)}),
        )
        .await;
        self.ok(Method::RoleAdd, json!({"name": name})).await;
        self.ok(
            Method::RoleGrantPermission,
            json!({"name": name, "perm": permission}),
        )
        .await;
        self.ok(Method::UserGrantRole, json!({"user": name, "role": name}))
            .await;
    }

    /// Adds root and `users`, and switches authentication on.
    pub async fn secure(&self, users: &[&str]) {
        for name in ["root"].iter().chain(users) {
            self.add_user(name).await;
        }
        self.ok(Method::AuthEnable, json!({})).await;
    }
}

impl Replies {
    pub async fn next(&mut self) -> Result<Value, Status> {
        let bytes = soon(self.0.next_raw()).await?.expect("another reply");
        let reply = DynamicMessage::decode(describe(self.1).output(), bytes).unwrap();
        let options = SerializeOptions::new().use_proto_field_name(true);
        Ok(reply
            .serialize_with_options(serde_json::value::Serializer, &options)
            .unwrap())
    }
}

pub fn password(name: &str) -> String {
    format!("{name}'s password")
}

/// The range of keys under `/<name>/`.
pub fn under(name: &str) -> Value {
    json!({"key": base64(format!("/{name}/")), "range_end": base64(format!("/{name}0"))})
}

pub fn describe(method: Method) -> MethodDescriptor {
    let service = API.get_service_by_name(method.service()).unwrap();
    service
        .methods()
        .find(|described| described.name() == method.name())
        .unwrap()
}
