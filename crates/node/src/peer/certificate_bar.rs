//! Keeps the certificates of removed members from the cluster's data.

use std::{collections::BTreeMap, sync::Arc};

use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tidewater_consensus::Membership;
use tidewater_state::{Certificates, State};
use tidewater_wire::{NodeId, Url};
use tidewater_x509::Certificate;

use super::Lane;
use crate::PeerTls;

pub(super) const BARRED: &str = "that peer certificate was a removed member's: issue a new one, or add a member at a host that it names";

/// A copy of what the state and consensus know, so that no handshake waits for either.
#[derive(Clone, Default)]
pub struct CertificateBar(Arc<Mutex<(Certificates, PeerUrls)>>);

/// By member.
type PeerUrls = Arc<BTreeMap<NodeId, Vec<String>>>;

impl CertificateBar {
    pub fn follow(&self, state: &State) {
        self.0.lock().0.clone_from(state.certificates());
    }

    pub fn set_members(&self, membership: &Membership) {
        let members = membership.by_member().into_iter();
        self.0.lock().1 = Arc::new(members.map(|(id, it)| (id, it.peer_urls.clone())).collect());
    }

    /// The control lane carries no data, and is how a member that was away learns of its removal.
    /// Calls are judged one by one.
    pub(super) fn check(
        &self,
        chain: &[CertificateDer],
        member: NodeId,
        lane: Lane,
        own: &PeerTls,
    ) -> Result<(), &'static str> {
        match lane {
            Lane::Control | Lane::Calls => Ok(()),
            Lane::Bulk | Lane::Answers | Lane::Edge | Lane::EdgeControl => {
                self.check_for_data(chain, member, own)
            }
        }
    }

    pub(super) fn check_for_data(
        &self,
        chain: &[CertificateDer],
        member: NodeId,
        own: &PeerTls,
    ) -> Result<(), &'static str> {
        let Some(leaf) = chain.first() else {
            return Ok(());
        };
        let (digest, (certificates, members)) = (digest_of(leaf), self.0.lock().clone());
        // A member that has shown no certificate lifts the bar only for itself, and only on those that
        // it could join with.
        let members = (members.iter())
            .filter(|(id, urls)| {
                let could_join =
                    || !certificates.is_tied_to_hosts(&digest) || names_a_host_of(leaf, urls);
                certificates.has_any_of(**id) || (**id == member && could_join())
            })
            .map(|(id, _)| *id)
            .collect();
        // Nodes that have all been given a barred certificate must link up before any can record it.
        match certificates.bars(&digest, &members) && own.own_digest() != Some(digest) {
            true => Err(BARRED),
            false => Ok(()),
        }
    }
}

impl PeerTls {
    /// The certificate with which this node now dials.
    fn own_leaf(&self) -> Option<CertificateDer<'static>> {
        let shown = self.client.client_auth_cert_resolver.resolve(&[], &[])?;
        shown.cert.first().cloned()
    }

    fn own_digest(&self) -> Option<Vec<u8>> {
        self.own_leaf().as_ref().map(digest_of)
    }

    /// Its digest, and whether it names a host of these `urls`.
    pub(crate) fn to_record(&self, urls: &[String]) -> Option<(Vec<u8>, bool)> {
        (self.own_leaf()).map(|leaf| (digest_of(&leaf), names_a_host_of(&leaf, urls)))
    }
}

fn digest_of(certificate: &CertificateDer) -> Vec<u8> {
    digest(&SHA256, certificate).as_ref().to_vec()
}

fn names_a_host_of(certificate: &CertificateDer, urls: &[String]) -> bool {
    let mut urls = urls.iter().filter_map(|url| url.parse::<Url>().ok());
    Certificate::parse(certificate).is_ok_and(|it| urls.any(|url| it.is_valid_for(&url.host)))
}
