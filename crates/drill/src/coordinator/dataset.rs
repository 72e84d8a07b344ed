//! Loads the data that a fleet finds in place, and removes the drill's keys afterwards.

use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_wire::pb::{self, request_op::Request};
use tidewater_wire::{KeyRange, Method};

use super::pool::Pool;
use super::{Run, wait_for};
use crate::evidence::Write;
use crate::fleet::Fleet;
use crate::keys::{self, Topic};
use crate::requests::{self, revision_of};
use crate::scan::Entry;

/// Within etcd's limits of 128 operations and 1.5 MiB.
pub const BATCH_KEYS: usize = 128;
const BATCH_BYTES: usize = 512 << 10;
pub const BATCHES_IN_FLIGHT: usize = 32;
/// Deleting millions of keys in one request would stall a cluster that others are using.
const DELETE_SLICE_KEYS: i64 = 10_000;

/// Marks a prefix as the drill's, and says what data it holds. It sorts after the drill's other
/// keys, so a clean-up that is cut short leaves it in place.
fn label_key(prefix: &str) -> Bytes {
    format!("{prefix}~tidewater-drill").into()
}

async fn label(run: &Run<'_>) -> anyhow::Result<Option<Bytes>> {
    let reply: pb::RangeResponse = run
        .pool
        .call(
            Method::Range,
            &requests::get(KeyRange::Key(label_key(&run.site.prefix))),
        )
        .await?;
    Ok(reply.kvs.into_iter().next().map(|label| label.value))
}

async fn set_label(run: &Run<'_>, label: Bytes) -> anyhow::Result<()> {
    run.pool
        .call_raw(
            Method::Put,
            &requests::put(label_key(&run.site.prefix), label, 0),
        )
        .await?;
    Ok(())
}

/// All that a drill writes under `prefix`, with the label last.
fn own_ranges(prefix: &str) -> impl Iterator<Item = KeyRange> {
    let folders = keys::folders(prefix).map(|folder| KeyRange::prefix(folder.into()));
    folders
        .into_iter()
        .chain([KeyRange::Key(label_key(prefix))])
}

/// The drill overwrites and finally deletes its folders, so the prefix must hold nobody else's keys.
pub async fn claim_prefix(run: &Run<'_>) -> anyhow::Result<()> {
    let prefix = &run.site.prefix;
    let is_labelled = label(run).await?.is_some();
    // In one transaction, since the keys of an earlier fleet may be expiring.
    let ranges = [KeyRange::prefix(prefix.clone().into())].into_iter();
    let ranges = ranges.chain(own_ranges(prefix).filter(|_| is_labelled));
    let census = requests::batch(ranges.map(|range| Request::RequestRange(requests::count(range))));
    let reply: pb::TxnResponse = run.pool.call(Method::Txn, &census).await?;
    let counts = requests::reads_of(reply).map(|read| read.count);
    let keys = counts.reduce(|all, own| all - own).unwrap_or(0);
    ensure!(
        keys == 0,
        "there are already {keys} keys under {prefix:?}, and they are not the drill's"
    );
    if !is_labelled {
        set_label(run, Bytes::new()).await?;
    }
    run.site.claimed.set(true);
    Ok(())
}

/// Makes the next [`load`] start afresh.
pub async fn disown(run: &Run<'_>) -> anyhow::Result<()> {
    set_label(run, Bytes::new()).await
}

/// Loads the data keys, unless an earlier run left the same ones.
pub async fn load(run: &Run<'_>) -> anyhow::Result<()> {
    let shape = &run.fleet.shape;
    let wanted = Bytes::from(format!(
        "{:?}",
        (
            shape.data_keys,
            shape.data_bytes,
            shape.key_style,
            shape.key_padding
        )
    ));
    if label(run).await?.as_ref() == Some(&wanted) {
        return Ok(());
    }
    run.status.announce(format!(
        "loading {} keys of {} bytes",
        shape.data_keys, shape.data_bytes
    ));
    disown(run).await?;
    delete(&run.pool, run.fleet.keys.range(Topic::Data)).await?;
    put_all(run, shape.data_keys, shape.data_bytes, |fleet, number| {
        fleet.keys.data(number)
    })
    .await
    .context("cannot load the data")?;
    set_label(run, wanted).await
}

/// Writes every config key afresh, so that the auditor's record holds all that the fleet lists.
pub async fn write_config(run: &Run<'_>) -> anyhow::Result<Vec<Write>> {
    let key = |fleet: &Fleet, number: u32| {
        fleet
            .keys
            .start_of(number.checked_sub(1).map_or(Topic::Global, Topic::Config))
    };
    put_all(
        run,
        run.fleet.shape.config_keys + 1,
        run.fleet.shape.config_bytes,
        key,
    )
    .await
    .context("cannot write the config keys")
}

async fn put_all(
    run: &Run<'_>,
    keys: u32,
    value_bytes: u32,
    key: fn(&Fleet, u32) -> Bytes,
) -> anyhow::Result<Vec<Write>> {
    let per_batch = (BATCH_BYTES / (value_bytes as usize + key(&run.fleet, keys - 1).len()))
        .clamp(1, BATCH_KEYS);
    let batches = stream::iter((0..keys).step_by(per_batch)).map(|first| {
        run.status.show(format!("{first} of {keys} keys"));
        let (pool, fleet, now) = (
            Arc::clone(&run.pool),
            Arc::clone(&run.fleet),
            run.clock.now(),
        );
        let batch = tokio::spawn(async move {
            let puts: Vec<_> = (first..keys)
                .take(per_batch)
                .map(|number| requests::put(key(&fleet, number), keys::value(now, value_bytes), 0))
                .collect();
            let reply: pb::TxnResponse = pool
                .call(
                    Method::Txn,
                    &requests::batch(puts.iter().cloned().map(Request::RequestPut)),
                )
                .await?;
            let revision = revision_of(reply.header);
            anyhow::Ok(
                puts.iter()
                    .map(|put| Entry::put(&put.key, &put.value, 0, revision).into())
                    .collect::<Vec<Write>>(),
            )
        });
        async { batch.await? }
    });
    batches
        .buffer_unordered(BATCHES_IN_FLIGHT)
        .try_concat()
        .await
}

/// Waits for the sessions of an earlier run to expire, and returns a revision without them.
pub async fn wait_for_empty_fleet(run: &Run<'_>) -> anyhow::Result<i64> {
    let sections = ["services", "hosts", "status", "election"]
        .map(|name| Request::RequestRange(requests::count(run.fleet.keys.section(name))));
    let (census, mut revision) = (requests::batch(sections), 0);
    let empty = wait_for(run.fleet.shape.ttl + run.args.timing.give_up, async || {
        let reply: pb::TxnResponse = run.pool.call(Method::Txn, &census).await?;
        revision = revision_of(reply.header);
        let keys: i64 = requests::reads_of(reply).map(|read| read.count).sum();
        run.status.show(format!(
            "waiting for {keys} keys of an earlier fleet to expire"
        ));
        Ok(keys == 0)
    });
    ensure!(empty.await?, "the keys of an earlier fleet did not expire");
    Ok(revision)
}

pub async fn delete_own(pool: &Pool, prefix: &str) -> anyhow::Result<()> {
    for range in own_ranges(prefix) {
        delete(pool, range).await?;
    }
    Ok(())
}

async fn delete(pool: &Pool, range: KeyRange) -> anyhow::Result<()> {
    let (mut start, end) = range.into_wire();
    loop {
        let rest = KeyRange::new(start.clone(), end.clone());
        let slice = pb::RangeRequest {
            keys_only: true,
            limit: DELETE_SLICE_KEYS,
            ..requests::get(rest.clone())
        };
        let mut reply: pb::RangeResponse = pool.call(Method::Range, &slice).await?;
        let Some(last) = reply
            .kvs
            .pop()
            .filter(|last| reply.more && rest.contains(&last.key))
        else {
            pool.call_raw(Method::DeleteRange, &requests::delete(rest))
                .await?;
            return Ok(());
        };
        pool.call_raw(
            Method::DeleteRange,
            &requests::delete(KeyRange::Between(start, last.key.clone())),
        )
        .await?;
        start = last.key;
    }
}
