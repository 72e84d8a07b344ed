//! Three series for each limit for a tenant.

use std::{collections::HashMap, fmt};

use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{counter::ConstCounter, gauge::ConstGauge},
};
use tidewater_wire::operatorpb::LimitUse;

/// What the text format could take for its own. Everything outside ASCII is escaped too.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'"').add(b'\\');

#[derive(Debug)]
pub(super) struct Limits {
    pub uses: Vec<LimitUse>,
    /// Without names, tenants are numbered from `#1` in the order of their limits, so alerts still fire.
    pub names_tenants: bool,
}

impl Collector for Limits {
    #[rustfmt::skip]
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let gauge = |value| ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
        self.family(&mut encoder, "tidewater_limit_max", "What a tenant may use", |max, _| gauge(max))?;
        self.family(&mut encoder, "tidewater_limit_used", "What a tenant uses", |_, it| gauge(it.used))?;
        self.family(&mut encoder, "tidewater_limit_hits", "Calls that a limit delayed or refused here", |_, it| ConstCounter::new(it.hits))
    }
}

impl Limits {
    fn family<M: EncodeMetric>(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        help: &str,
        metric: impl Fn(u64, &LimitUse) -> M,
    ) -> fmt::Result {
        let kind = metric(0, &LimitUse::default()).metric_type();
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
            metric(limit.max, used).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}
