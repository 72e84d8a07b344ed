//! What an instance registers. Random bytes cannot be shortened; real records are much alike.

use bytes::Bytes;

use crate::clock::Moment;
use crate::fleet::{Role, Values};
use crate::keys;

impl Values {
    /// Like every value of the drill, it begins with the time of its write.
    pub fn record(self, written_at: Moment, len: u32, role: &Role) -> Bytes {
        if self == Self::Random {
            return keys::value(written_at, len);
        }
        let &Role {
            id, service, host, ..
        } = role;
        let ([_, a, b, c], port, zone) = (host.to_be_bytes(), 8000 + id % 1000, host % 3);
        let json = format!(
            r#"{{"id":"{id:016x}","address":"10.{a}.{b}.{c}:{port}","zone":"zone-{zone}","service":"service-{service}","version":"2.{}.0","weight":100,"protocol":"grpc","tags":["production","payments"]}}"#,
            service % 20
        );
        let mut value = Vec::from(keys::value(written_at, 8));
        value.extend(json.bytes().cycle().take(len as usize - value.len()));
        value.into()
    }
}
