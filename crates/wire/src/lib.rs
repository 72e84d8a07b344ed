//! What travels between clients and nodes: etcd's v3 messages, gRPC framing and errors.

pub mod attach;
pub mod claim_keys;
mod clients;
pub mod errors;
pub mod frame;
mod generation;
mod ids;
mod key_range;
pub mod lengthening;
mod method;
pub mod planted;
pub mod pushes;
pub mod sharingpb;
mod status;
mod url;

pub use generated::{
    authpb, etcdserverpb as pb, healthpb, mvccpb, tidewaterpb as operatorpb,
    v3electionpb as electionpb, v3lockpb as lockpb,
};
pub use generation::{Ancestry, Generation};
pub use ids::{ClusterId, LeaseId, LogIndex, NodeId, Revision, Term};
pub use key_range::KeyRange;
pub use method::{Method, MethodKind};
pub use status::{Code, Status};
pub use url::Url;

/// An encoded `FileDescriptorSet` of the whole API, for translating messages to and from JSON.
pub const DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

#[allow(
    clippy::large_enum_variant,
    reason = "the shapes are fixed by the protocol"
)]
mod generated {
    macro_rules! package {
        ($module:ident, $file:literal) => {
            pub mod $module {
                include!(concat!(env!("OUT_DIR"), "/", $file, ".rs"));
            }
        };
    }

    package!(authpb, "authpb");
    package!(etcdserverpb, "etcdserverpb");
    package!(healthpb, "grpc.health.v1");
    package!(mvccpb, "mvccpb");
    package!(tidewaterpb, "tidewaterpb");
    package!(v3electionpb, "v3electionpb");
    package!(v3lockpb, "v3lockpb");
}
