//! When the certificates in use run out, for the metrics.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};

use super::identity::OwnCertificate;

/// By the flag that names the file. A scrape reads it again if it has changed, as a handshake would.
static IN_USE: Mutex<BTreeMap<&str, Weak<OwnCertificate>>> = Mutex::new(BTreeMap::new());

pub(super) fn track(flag: &'static str, certificate: Arc<OwnCertificate>) -> Arc<OwnCertificate> {
    IN_USE.lock().insert(flag, Arc::downgrade(&certificate));
    certificate
}

#[derive(Debug)]
pub(crate) struct Expiries;

impl Collector for Expiries {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut family = encoder.encode_descriptor(
            "tidewater_certificate_expiry_timestamp_seconds",
            "When the first certificate of a chain that this node shows expires",
            None,
            MetricType::Gauge,
        )?;
        for (flag, certificate) in IN_USE.lock().iter() {
            if let Some(expiry) = certificate.upgrade().and_then(|own| own.expiry()) {
                ConstGauge::new(expiry).encode(family.encode_family(&[("flag", *flag)])?)?;
            }
        }
        Ok(())
    }
}
