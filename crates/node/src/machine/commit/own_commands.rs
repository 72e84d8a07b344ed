//! The commands that a node proposes by itself.

use tidewater_consensus::Role;
use tidewater_state::Op;
use tidewater_storage::StorageError;
use tidewater_wire::pb;

use crate::{
    NodeConfig,
    machine::{
        history::compaction::{Compaction, compaction_due},
        store::Store,
    },
};

#[derive(Default)]
pub(crate) struct OwnCommands {
    /// The node's name, client URLs and peer certificate, the withdrawals that it has inherited, and the leader's compaction.
    pub ops: Vec<Op>,
    /// The compaction that is among `ops`, if any.
    pub compaction: Option<Compaction>,
}

impl OwnCommands {
    /// What to propose now. Whatever does not take effect is due again at the next call.
    pub fn due(store: &Store, config: &NodeConfig, role: Role) -> Result<Self, StorageError> {
        // They are for backups, so that a restore knows which members it leaves behind.
        let peer_urls = store.view.with_membership(|members| {
            let seat = members.incarnations(store.member).next();
            seat.filter(|_| members.format >= 6)
                .map(|(_, seat)| seat.peer_urls.clone())
        });
        let own = pb::Member {
            id: store.member.0,
            name: config.name.clone(),
            peer_ur_ls: peer_urls.unwrap_or_default(),
            client_ur_ls: config.advertise_client_urls.clone(),
            ..pb::Member::default()
        };
        let mut due = Self::default();
        if role != Role::Replica && store.state().member(store.member) != Some(&own) {
            due.ops.push(Op::PublishMember(own));
        }
        if store.view.with_membership(|members| members.format >= 6)
            && let Some(tls) = &config.peer_tls
            && let Some((digest, names_its_host)) = tls.to_record(&config.advertise_peer_urls)
        {
            let members = store.membership().by_member().into_keys().collect();
            let note =
                store
                    .state()
                    .certificates()
                    .due(digest, names_its_host, store.member, &members);
            due.ops.extend(note);
        }
        if store.state().is_read_only() {
            return Ok(due);
        }
        due.ops.extend(store.due_withdrawals());
        if role == Role::Leader {
            due.compaction = compaction_due(store, config.retention)?;
            due.ops.extend(due.compaction.map(|compaction| {
                Op::Compact(pb::CompactionRequest {
                    revision: compaction.revision.0,
                    physical: false,
                })
            }));
        }
        Ok(due)
    }
}
