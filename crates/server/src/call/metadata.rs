//! What a call's headers say about it.

use std::time::Duration;

use http::{HeaderMap, HeaderName};
use tidewater_wire::{Code, Status};

const TIMEOUT: HeaderName = HeaderName::from_static("grpc-timeout");
const PATIENT: HeaderName = HeaderName::from_static("tidewater-patient");
const MAX_TIMEOUT_DIGITS: usize = 8;
const BAD_TIMEOUT: Status = Status::constant(
    Code::InvalidArgument,
    "malformed grpc-timeout: expected up to 8 digits and one of H, M, S, m, u and n",
);

/// The headers that carry a call's metadata, which gRPC and the gateway name differently.
pub(crate) struct MetadataNames {
    pub token: HeaderName,
    pub require_leader: HeaderName,
    pub are_gateways: bool,
}

/// How long the client will wait for the call to end.
pub(super) fn timeout(headers: &HeaderMap) -> Result<Option<Duration>, Status> {
    let timeout = headers.get(TIMEOUT);
    timeout
        .map(|value| parse_timeout(value.as_bytes()).ok_or(BAD_TIMEOUT))
        .transpose()
}

fn parse_timeout(text: &[u8]) -> Option<Duration> {
    let (unit, digits) = text.split_last()?;
    if digits.len() > MAX_TIMEOUT_DIGITS || !digits.iter().all(u8::is_ascii_digit) {
        return None;
    }
    let count = str::from_utf8(digits).ok()?.parse().ok()?;
    match unit {
        b'H' => Some(Duration::from_hours(count)),
        b'M' => Some(Duration::from_mins(count)),
        b'S' => Some(Duration::from_secs(count)),
        b'm' => Some(Duration::from_millis(count)),
        b'u' => Some(Duration::from_micros(count)),
        b'n' => Some(Duration::from_nanos(count)),
        _ => None,
    }
}

pub(super) fn is_patient(headers: &HeaderMap) -> bool {
    headers.get(PATIENT).is_some_and(|value| value == "1")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_up_to_eight_digits_and_a_unit() {
        assert_eq!(parse_timeout(b"2M"), Some(Duration::from_secs(120)));
        assert_eq!(parse_timeout(b"1500m"), Some(Duration::from_millis(1500)));
        assert_eq!(parse_timeout(b"0n"), Some(Duration::ZERO));
        assert!(parse_timeout(b"99999999H").is_some());
        for bad in ["", "S", "1", "1s", "+1S", "-1S", "1.5S", "123456789n"] {
            assert_eq!(parse_timeout(bad.as_bytes()), None, "{bad}");
        }
    }
}
