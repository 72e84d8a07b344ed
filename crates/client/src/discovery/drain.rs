//! Taking an instance out of service, and putting it back.

use crate::{
    KeyRange,
    client::calls::Client,
    discovery::stored::Stored,
    error::{Error, Result},
    registry::{keys::InstanceKeys, record::Record},
    txn::Operation,
};

impl Client {
    /// Stops traffic to an instance until [`Self::undrain`], however often it restarts. The listing
    /// is deleted in the same transaction, so this works even if the instance is hung.
    ///
    /// Returns whether the instance is registered. If it is not, the drain is stored only if
    /// `even_if_absent`. A bare address is refused, since its process would just list it again.
    pub async fn drain(
        &self,
        service: &str,
        id: &str,
        reason: &str,
        even_if_absent: bool,
    ) -> Result<bool> {
        let keys = InstanceKeys::checked(service, id)?;
        if reason.len() > Record::MAX_REASON_BYTES {
            let limit = Record::MAX_REASON_BYTES;
            return Err(Error::Invalid(format!(
                "the reason is longer than {limit} bytes"
            )));
        }
        loop {
            let stored = Stored::read(self, &keys).await?;
            let record_lease = stored.record.as_ref().map(|record| record.lease);
            if stored
                .listing
                .as_ref()
                .is_some_and(|listing| Some(listing.lease) != record_lease)
            {
                return Err(Error::Invalid(format!(
                    "{id:?} is registered as a bare address, which cannot be drained: register it \
                     with a record, as `tidewater register --drainable` does"
                )));
            }
            if record_lease.is_none() && !even_if_absent {
                return Ok(false);
            }
            let txn = stored
                .if_unchanged(&keys)
                .then(Operation::put(&keys.drain, reason))
                .then(Operation::delete(KeyRange::Key(keys.listing.clone())));

            if self.txn(txn).await?.succeeded {
                return Ok(record_lease.is_some());
            }
        }
    }

    /// Ends a drain, and returns whether there was one. A healthy instance then lists itself again.
    pub async fn undrain(&self, service: &str, id: &str) -> Result<bool> {
        let keys = InstanceKeys::checked(service, id)?;
        Ok(self.delete(KeyRange::Key(keys.drain)).await?.deleted > 0)
    }
}
