//! Who is on one connection, and what they have done on it. Plain counters, on the shard's thread.

use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    rc::Rc,
};

use tidewater_state::Caller;
use tidewater_wire::{LeaseId, operatorpb::Traffic};

use super::{client_identity::Client, lease_holders::LeaseHolders};

/// A proxy's connection may carry any number of users. Later ones are not listed.
const MAX_USERS: usize = 16;

pub(crate) struct Usage {
    pub client: Rc<Client>,
    traffic: RefCell<Traffic>,
    leases: Rc<LeaseHolders>,
}

impl Usage {
    pub fn new(mut address: SocketAddr, leases: &Rc<LeaseHolders>) -> Self {
        address.set_ip(address.ip().to_canonical());
        Self {
            client: Rc::new(Client {
                address,
                users: RefCell::default(),
                is_connected: Cell::new(true),
                was_moved: Cell::new(false),
                uses_gateway: Cell::new(false),
            }),
            traffic: RefCell::default(),
            leases: Rc::clone(leases),
        }
    }

    #[inline]
    pub fn count(&self, add: impl FnOnce(&mut Traffic)) {
        add(&mut self.traffic.borrow_mut());
    }

    pub fn traffic(&self) -> Traffic {
        *self.traffic.borrow()
    }

    pub fn note_caller(&self, caller: &Caller) {
        let (Caller::Token { user, .. } | Caller::Certificate { user }) = caller else {
            return;
        };
        let mut users = self.client.users.borrow_mut();
        if !users.contains(user) && users.len() < MAX_USERS {
            let mut all = [&users[..], std::slice::from_ref(user)].concat();
            all.sort();
            *users = all.into();
        }
    }

    /// The client has been granted `lease`, or has renewed it, and was told `ttl`.
    pub fn note_lease(&self, lease: LeaseId, ttl: i64) {
        self.leases.note(lease, ttl, &self.client);
    }
}
