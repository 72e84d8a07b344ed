//! A call on a front end that has a full node behind it.

use std::ops::Deref;

use tidewater_node::Node;

use super::Call;

pub(crate) struct FullCall<'a> {
    call: &'a Call,
    node: &'a Node,
}

impl<'a> FullCall<'a> {
    pub fn new(call: &'a Call, node: &'a Node) -> Self {
        Self { call, node }
    }

    pub fn node(&self) -> &'a Node {
        self.node
    }
}

impl Deref for FullCall<'_> {
    type Target = Call;

    fn deref(&self) -> &Call {
        self.call
    }
}
