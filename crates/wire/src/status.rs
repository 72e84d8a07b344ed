//! How a gRPC call ends, and its form as HTTP/2 trailers.

use std::{borrow::Cow, num::NonZeroU32, str::FromStr, time::Duration};

use http::{HeaderMap, HeaderName, HeaderValue};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode, utf8_percent_encode};

use crate::Revision;

const STATUS: HeaderName = HeaderName::from_static("grpc-status");
const MESSAGE: HeaderName = HeaderName::from_static("grpc-message");
const RETRY_AFTER: HeaderName = HeaderName::from_static("grpc-retry-pushback-ms");
const OLDEST_REVISION: HeaderName = HeaderName::from_static("tidewater-oldest-revision");
const STALE_MS: HeaderName = HeaderName::from_static("tidewater-stale-ms");
const LIMITED: HeaderName = HeaderName::from_static("tidewater-limited");

/// Escaped in `grpc-message`, along with everything outside ASCII.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

/// A gRPC status code. `code as usize` is its number, and its position in [`Code::ALL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Code {
    Ok,
    Cancelled,
    Unknown,
    InvalidArgument,
    DeadlineExceeded,
    NotFound,
    AlreadyExists,
    PermissionDenied,
    ResourceExhausted,
    FailedPrecondition,
    Aborted,
    OutOfRange,
    Unimplemented,
    Internal,
    Unavailable,
    DataLoss,
    Unauthenticated,
}

impl Code {
    pub const ALL: [Self; 17] = [
        Self::Ok,
        Self::Cancelled,
        Self::Unknown,
        Self::InvalidArgument,
        Self::DeadlineExceeded,
        Self::NotFound,
        Self::AlreadyExists,
        Self::PermissionDenied,
        Self::ResourceExhausted,
        Self::FailedPrecondition,
        Self::Aborted,
        Self::OutOfRange,
        Self::Unimplemented,
        Self::Internal,
        Self::Unavailable,
        Self::DataLoss,
        Self::Unauthenticated,
    ];

    /// Numbers that gRPC does not define are [`Code::Unknown`].
    pub fn from_number(number: usize) -> Self {
        Self::ALL.get(number).copied().unwrap_or(Self::Unknown)
    }
}

/// The outcome of a call. [`crate::errors`] holds the ones that clients recognise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} ({code:?})")]
pub struct Status {
    pub code: Code,
    pub message: Cow<'static, str>,
    /// When a refused request is worth sending again.
    pub retry_after: Option<Duration>,
    /// With a "compacted" error, the oldest revision that can still be read.
    pub oldest_revision: Option<Revision>,
    /// With a reply from a node that is cut off: it may lack the writes of this many milliseconds.
    pub stale_ms: Option<NonZeroU32>,
    /// With `retry_after`: the request met a tenant's rate or read-only mode, and the node is not busy.
    pub is_limited: bool,
}

impl Status {
    pub const OK: Self = Self::constant(Code::Ok, "");

    pub fn new(code: Code, message: impl Into<Cow<'static, str>>) -> Self {
        Self {
            code,
            message: message.into(),
            retry_after: None,
            oldest_revision: None,
            stale_ms: None,
            is_limited: false,
        }
    }

    pub const fn constant(code: Code, message: &'static str) -> Self {
        Self {
            code,
            message: Cow::Borrowed(message),
            retry_after: None,
            oldest_revision: None,
            stale_ms: None,
            is_limited: false,
        }
    }

    /// Success, on a node that is cut off. An age of over 49 days is told as 49 days.
    pub fn stale(age: Duration) -> Self {
        let millis = u32::try_from(age.as_millis() + 1).unwrap_or(u32::MAX);
        Self {
            stale_ms: NonZeroU32::new(millis),
            ..Self::OK
        }
    }

    /// Whether this is the same error as `other`, whatever hints either carries.
    pub fn is(&self, other: &Self) -> bool {
        self.code == other.code && self.message == other.message
    }

    pub fn to_trailers(&self) -> HeaderMap {
        let mut trailers = HeaderMap::with_capacity(2);
        let code = match self.code {
            Code::Ok => HeaderValue::from_static("0"),
            code => HeaderValue::from(code as u16),
        };
        trailers.insert(STATUS, code);
        if !self.message.is_empty() {
            let escaped = utf8_percent_encode(&self.message, ESCAPED).to_string();
            let value =
                HeaderValue::try_from(escaped).expect("escaping leaves only printable ASCII");
            trailers.insert(MESSAGE, value);
        }
        if let Some(delay) = self.retry_after {
            let millis = u64::try_from(delay.as_millis()).unwrap_or(u64::MAX);
            trailers.insert(RETRY_AFTER, millis.into());
        }
        self.add_own_hints(&mut trailers);
        trailers
    }

    /// Adds the hints that have the same form in gRPC's trailers and the gateway's headers.
    pub fn add_own_hints(&self, fields: &mut HeaderMap) {
        if let Some(oldest) = self.oldest_revision {
            fields.insert(OLDEST_REVISION, oldest.0.into());
        }
        if let Some(millis) = self.stale_ms {
            fields.insert(STALE_MS, millis.get().into());
        }
        if self.is_limited {
            fields.insert(LIMITED, HeaderValue::from_static("1"));
        }
    }

    /// Reads trailers, or the headers of a response that has no body. `None` means that they
    /// hold no status; success is `Some` with [`Code::Ok`].
    pub fn from_trailers(trailers: &HeaderMap) -> Option<Self> {
        let code = parse(trailers.get(STATUS)?).map_or(Code::Unknown, Code::from_number);
        let message = trailers.get(MESSAGE).map(|text| {
            percent_decode(text.as_bytes())
                .decode_utf8_lossy()
                .into_owned()
        });
        Some(Self {
            code,
            message: message.unwrap_or_default().into(),
            retry_after: trailers
                .get(RETRY_AFTER)
                .and_then(parse)
                .map(Duration::from_millis),
            oldest_revision: trailers.get(OLDEST_REVISION).and_then(parse).map(Revision),
            stale_ms: trailers.get(STALE_MS).and_then(parse),
            is_limited: trailers.contains_key(LIMITED),
        })
    }
}

impl From<prost::DecodeError> for Status {
    fn from(error: prost::DecodeError) -> Self {
        Self::new(Code::InvalidArgument, error.to_string())
    }
}

fn parse<T: FromStr>(value: &HeaderValue) -> Option<T> {
    value.to_str().ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::errors;

    #[test]
    fn a_status_survives_the_trip_through_trailers() {
        for status in [
            Status::OK,
            errors::compacted(Revision(7)),
            errors::refused(Duration::from_millis(250)),
            Status::new(Code::Internal, "100%41 naïve\r\nx-header: no\x7f"),
        ] {
            assert_eq!(Status::from_trailers(&status.to_trailers()), Some(status));
        }
    }

    #[test]
    fn headers_without_a_status_are_not_success() {
        assert_eq!(Status::from_trailers(&HeaderMap::new()), None);
    }
}
