//! An authoritative DNS server for one domain. It never forwards a query.

mod answer;
mod names;
mod records;
mod serve;
#[cfg(test)]
mod tests;

pub use answer::{Transport, Zone};
pub use names::Domain;
pub use records::EncodedRecords;
pub use serve::{bind, serve_stream, serve_udp};
