//! Three series for each limit for a tenant.

use std::{collections::HashMap, fmt};

use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
};
use tidewater_wire::operatorpb::{Limit, LimitUse, Resource};

use crate::{server::Server, summary::Summary};

/// What the text format could take for its own. Everything outside ASCII is escaped too.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'"').add(b'\\');

#[derive(Debug)]
pub(super) struct Limits {
    uses: Vec<LimitUse>,
    /// An edge cannot count bytes or leases.
    has_whole_store: bool,
    /// Without names, tenants are numbered from `#1` in the order of their limits, so alerts still fire.
    names_tenants: bool,
}

impl Collector for Limits {
    #[rustfmt::skip]
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let gauge = |value| ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
        self.family(&mut encoder, "tidewater_limit_max", "What a tenant may use", MetricType::Gauge, |limit, _| Some(gauge(limit.max)))?;
        self.family(&mut encoder, "tidewater_limit_used", "What a tenant uses", MetricType::Gauge, |limit, it| self.counts(limit).then(|| gauge(it.used)))?;
        self.family(&mut encoder, "tidewater_limit_hits", "Calls that a limit delayed or refused here", MetricType::Counter, |_, it| Some(ConstCounter::new(it.hits)))
    }
}

impl Limits {
    pub fn of(server: &Server, summary: &Summary, names_tenants: bool) -> Self {
        let (backend, has_whole_store) = (&*server.backend, server.backend.full_node().is_some());
        let unused = |limit: &Limit| LimitUse {
            limit: Some(limit.clone()),
            ..LimitUse::default()
        };
        let uses = match has_whole_store {
            true => summary.limits.clone(),
            false => backend.auth().limits().all().iter().map(unused).collect(),
        };
        Self {
            uses: server.tenants.complete(backend, uses),
            has_whole_store,
            names_tenants,
        }
    }

    fn counts(&self, limit: &Limit) -> bool {
        self.has_whole_store || matches!(limit.resource(), Resource::Writes | Resource::Watches)
    }

    fn family<M: EncodeMetric>(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        help: &str,
        kind: MetricType,
        metric: impl Fn(&Limit, &LimitUse) -> Option<M>,
    ) -> fmt::Result {
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        let mut numbers = HashMap::new();
        for (limit, used) in (self.uses.iter()).filter_map(|it| Some((it.limit.as_ref()?, it))) {
            let (kind, tenant) = limit.tenant_name();
            let tenant = if self.names_tenants {
                percent_encode(tenant, ESCAPED).to_string()
            } else {
                let next = numbers.len() + 1;
                format!("#{}", numbers.entry((kind, tenant)).or_insert(next))
            };
            let labels = [
                ("kind", kind),
                ("tenant", &tenant),
                ("resource", limit.resource().name()),
            ];
            if let Some(metric) = metric(limit, used) {
                metric.encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
