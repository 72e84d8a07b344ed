//! A fuzz target for each decoder that Tidewater has of its own.
//!
//! A target takes any bytes and must not panic, hang or exhaust memory. Where it can, it also
//! checks that what it accepted is sound: that a damaged file never yields different data, or
//! that a state survives whatever a proposal does to it.
//!
//! Two drivers share the targets. `tests/mutations.rs` damages the samples from a fixed seed, as
//! part of `cargo test`. `guided/run` uses libFuzzer, and builds with storage's checksums off so
//! that it reaches the parsers behind them.

mod attach;
mod backup_segment;
mod certificate;
mod files;
mod http2;
mod network;
mod resolver;
mod sharing;
mod state;
mod text;

/// One decoder.
pub struct Target {
    pub name: &'static str,
    /// Valid inputs to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was accepted.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: &[Target] = &[
    state::RECORD,
    state::PROPOSAL,
    state::CHUNKS,
    sharing::CLAIMS,
    attach::UPDATE,
    attach::VIEWS,
    certificate::CERTIFICATE,
    http2::HTTP2,
    network::GRPC_FRAMES,
    network::GRPC_TRAILERS,
    network::PEER_FRAME,
    network::CONSENSUS_MESSAGE,
    network::CONSENSUS_RECORDS,
    files::LOG_SEGMENT,
    files::CHECKPOINT,
    files::HISTORY_SEGMENT,
    files::HISTORY_TRANSFER,
    files::BACKUP,
    backup_segment::BACKUP_SEGMENT,
    files::ETCD_SNAPSHOT,
    resolver::CONSUL_REQUEST,
    resolver::DNS_QUERY,
    resolver::REQUEST,
    resolver::STATE_FILE,
    resolver::XDS_REQUEST,
    text::GATEWAY_JSON,
    text::TOKEN,
    text::CONFIG_FILE,
    text::URL,
    text::GENERATION,
    text::INSTANCE_RECORD,
];
