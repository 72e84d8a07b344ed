//! Keeps the certificates of removed members from the cluster's data.

use std::{collections::BTreeSet, sync::Arc};

use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tidewater_consensus::Membership;
use tidewater_state::{Certificates, State};
use tidewater_wire::NodeId;

use super::Lane;
use crate::PeerTls;

const BARRED: &str =
    "that peer certificate was a removed member's: issue a new one, or add a member that uses it";

/// A copy of what the state and consensus know, so that no handshake waits for either.
#[derive(Clone, Default)]
pub struct CertificateBar(Arc<Mutex<(Certificates, BTreeSet<NodeId>)>>);

impl CertificateBar {
    pub fn follow(&self, state: &State) {
        self.0.lock().0.clone_from(state.certificates());
    }

    pub(super) fn set_members(&self, membership: &Membership) {
        self.0.lock().1 = membership.by_member().into_keys().collect();
    }

    /// The control lane carries no data, and is how a member that was away learns of its removal.
    /// Calls are judged one by one.
    pub(super) fn check(
        &self,
        chain: &[CertificateDer],
        lane: Lane,
        own: &PeerTls,
    ) -> Result<(), &'static str> {
        match lane {
            Lane::Control | Lane::Calls => Ok(()),
            Lane::Bulk | Lane::Answers => self.check_for_data(chain, own),
        }
    }

    pub(super) fn check_for_data(
        &self,
        chain: &[CertificateDer],
        own: &PeerTls,
    ) -> Result<(), &'static str> {
        let Some(digest) = chain.first().map(digest_of) else {
            return Ok(());
        };
        let (certificates, members) = self.0.lock().clone();
        // Nodes that have all been given a barred certificate must link up before any can record it.
        match certificates.bars(&digest, &members) && own.own_digest() != Some(digest) {
            true => Err(BARRED),
            false => Ok(()),
        }
    }
}

impl PeerTls {
    /// The digest of the certificate with which this node now dials.
    pub(crate) fn own_digest(&self) -> Option<Vec<u8>> {
        let shown = self.client.client_auth_cert_resolver.resolve(&[], &[])?;
        shown.cert.first().map(digest_of)
    }
}

fn digest_of(certificate: &CertificateDer) -> Vec<u8> {
    digest(&SHA256, certificate).as_ref().to_vec()
}
