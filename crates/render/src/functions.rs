//! The functions by which a template reads the store. They block, so templates run on a thread of
//! their own.

use std::{
    borrow::Cow,
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, bail, ensure};
use minijinja::{
    Environment, Error, ErrorKind, Value, context,
    value::{Kwargs, Serde},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tidewater_client::{
    KeyValue,
    discovery::{Record, State},
};
use tidewater_resolver::{Instance, own_leader};
use tokio::runtime::Handle;

use crate::{
    services::Services,
    snapshot::Snapshot,
    undefined::{self, InstanceFields},
};

/// Whoever may register chooses names, ids, sites and tags. These characters are percent-encoded in
/// them, so that such text cannot add a word or a line to a file.
const UNSAFE_IN_FILES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b':')
    .remove(b'=')
    .remove(b'/');

/// What the functions read from.
pub struct Store {
    pub snapshot: Snapshot,
    pub services: Services,
    /// The client's error, if one ended the rendering.
    pub failure: Option<tidewater_client::Error>,
}

#[derive(Clone)]
pub struct SharedStore(Arc<Mutex<Store>>);

impl SharedStore {
    pub fn new(store: Store) -> Self {
        Self(Arc::new(Mutex::new(store)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Store> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn add_functions_to(&self, environment: &mut Environment) {
        let store = self.clone();
        environment.add_function("key", move |name: &str, options: Kwargs| {
            store.call(async |it| it.key(name, options).await)
        });
        let store = self.clone();
        environment.add_function("keys", move |prefix: &str| {
            store.call(async |it| it.keys(prefix).await)
        });
        let store = self.clone();
        environment.add_function("service", move |name: &str, options: Kwargs| {
            store.call(async |it| it.service(name, options).await)
        });
        let store = self.clone();
        environment.add_function("services", move || store.call(Store::service_names));
        let store = self.clone();
        environment.add_function("leader", move |election: &str| {
            store.call(async |it| it.leader(election).await)
        });
        environment.add_filter("fromjson", |text: &str| {
            let parsed =
                serde_json::from_str::<serde_json::Value>(text).context("the text is not JSON");
            parsed
                .map(|json| Value::from(Serde(json)))
                .map_err(template_error)
        });
    }

    fn call(
        &self,
        function: impl AsyncFnOnce(&mut Store) -> anyhow::Result<Value>,
    ) -> Result<Value, Error> {
        let mut store = self.lock();
        let outcome = Handle::current().block_on(function(&mut store));
        outcome
            .inspect_err(|error| store.failure = error.downcast_ref().cloned())
            .map_err(template_error)
    }
}

impl Store {
    async fn key(&mut self, name: &str, options: Kwargs) -> anyhow::Result<Value> {
        undefined::refuse_options(&options)?;
        let default = options
            .has("default")
            .then(|| options.get::<Value>("default"))
            .transpose()?;
        options.assert_all_used()?;
        match (self.snapshot.key(name).await?.values().next(), default) {
            (Some(entry), _) => text_of(entry),
            (None, Some(default)) => Ok(default),
            (None, None) => bail!("there is no key {name:?}; put it, or add default=VALUE"),
        }
    }

    async fn keys(&mut self, prefix: &str) -> anyhow::Result<Value> {
        let mut pairs = Vec::new();
        for entry in self.snapshot.prefix(prefix).await?.values() {
            let rest = str::from_utf8(&entry.key[prefix.len()..])
                .with_context(|| format!("the key {} is not UTF-8", entry.key.escape_ascii()))?;
            pairs.push((Value::from(rest), text_of(entry)?));
        }
        Ok(Value::from_pairs(pairs))
    }

    async fn service(&mut self, name: &str, options: Kwargs) -> anyhow::Result<Value> {
        undefined::refuse_options(&options)?;
        let site = options.get::<Option<&str>>("site")?.map(decode);
        let tag = options.get::<Option<&str>>("tag")?.map(decode);
        let wants_all = options.get::<Option<bool>>("all")?.unwrap_or(false);
        options.assert_all_used()?;
        let name = decode(name);
        ensure!(
            !name.is_empty() && !name.contains('/'),
            "a service's name must not be empty or contain '/'"
        );
        let lists = self.services.lists(&mut self.snapshot, Some(&name)).await?;
        let instances = lists
            .get(&*name)
            .into_iter()
            .flat_map(|list| &list.instances);
        let wanted = instances.filter(|Instance { record, .. }| {
            (wants_all || record.state == State::Up)
                && site.as_ref().is_none_or(|site| *site == record.site)
                && tag
                    .as_ref()
                    .is_none_or(|tag| record.tags.iter().any(|it| it == tag))
        });
        Ok(wanted.map(instance_value).collect())
    }

    async fn service_names(&mut self) -> anyhow::Result<Value> {
        let lists = self.services.lists(&mut self.snapshot, None).await?;
        Ok(lists.keys().map(|name| encode(name)).collect())
    }

    async fn leader(&mut self, election: &str) -> anyhow::Result<Value> {
        let prefix = format!("{}/", election.strip_suffix('/').unwrap_or(election));
        let queue = self.snapshot.prefix(&prefix).await?;
        let Some((_, leader)) = own_leader(prefix.as_bytes(), queue.values()) else {
            return Ok(Value::from(()));
        };
        let record = Record::parse(&leader.value).ok();
        let mut fields = vec![
            ("value", text_of(leader)?),
            ("token", leader.create_revision.into()),
        ];
        fields.extend(record.iter().flat_map(address_fields));
        Ok(Value::from_pairs(fields))
    }
}

fn instance_value(Instance { id, record, held }: &Instance) -> Value {
    Value::from_object(InstanceFields(context! {
        id => encode(id),
        site => encode(&record.site),
        weight => record.weight,
        tags => record.tags.iter().map(|tag| encode(tag)).collect::<Value>(),
        state => record.state.as_str(),
        held => *held,
        ..Value::from_pairs(address_fields(record))
    }))
}

/// A missing port is undefined, so that printing it fails and does not write "None" in a file.
fn address_fields(record: &Record) -> impl Iterator<Item = (&'static str, Value)> + use<> {
    let fields = [
        ("address", record.address.as_str().into()),
        ("endpoint", record.endpoint().into()),
    ];
    fields
        .into_iter()
        .chain(record.port.map(|port| ("port", port.into())))
}

fn text_of(entry: &KeyValue) -> anyhow::Result<Value> {
    let text = str::from_utf8(&entry.value)
        .with_context(|| format!("the value of {} is not UTF-8", entry.key.escape_ascii()))?;
    Ok(text.into())
}

fn encode(text: &str) -> Value {
    utf8_percent_encode(text, UNSAFE_IN_FILES)
        .to_string()
        .into()
}

fn decode(text: &str) -> Cow<'_, str> {
    percent_decode_str(text).decode_utf8_lossy()
}

fn template_error(error: anyhow::Error) -> Error {
    Error::new(ErrorKind::InvalidOperation, format!("{error:#}"))
}
