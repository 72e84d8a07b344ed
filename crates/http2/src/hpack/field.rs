//! A header field, parsed once, so that a later reference to it in the table costs only a clone.

use std::rc::Rc;

use http::{HeaderName, HeaderValue, Method, StatusCode};

use super::error::Invalid;

/// What HPACK's table and HTTP/2's limit on headers both add to each field, in bytes.
const FIELD_OVERHEAD: usize = 32;

#[derive(Clone)]
pub(crate) enum Field {
    Authority(Rc<str>),
    Method(Method),
    Path(Rc<str>),
    /// The value of `:scheme` is never needed, only its length in bytes.
    Scheme(usize),
    /// The length of the value of `:protocol`, which is for CONNECT.
    Protocol(usize),
    Status,
    Regular(HeaderName, HeaderValue),
}

pub(super) enum Name {
    Authority,
    Method,
    Path,
    Scheme,
    Protocol,
    Status,
    Regular(HeaderName),
}

impl Name {
    pub fn parse(name: &[u8]) -> Result<Self, Invalid> {
        Ok(match name {
            b":authority" => Self::Authority,
            b":method" => Self::Method,
            b":path" => Self::Path,
            b":scheme" => Self::Scheme,
            b":protocol" => Self::Protocol,
            b":status" => Self::Status,
            _ => Self::Regular(HeaderName::from_lowercase(name).or(Err(Invalid))?),
        })
    }

    pub fn with_value(self, value: &[u8]) -> Result<Field, Invalid> {
        let text = || str::from_utf8(value).or(Err(Invalid));
        Ok(match self {
            Self::Authority => Field::Authority(text()?.into()),
            Self::Method => Field::Method(Method::from_bytes(value).or(Err(Invalid))?),
            Self::Path => Field::Path(text()?.into()),
            Self::Scheme => Field::Scheme(text()?.len()),
            Self::Protocol => Field::Protocol(text()?.len()),
            Self::Status => {
                StatusCode::from_bytes(value).map_or(Err(Invalid), |_| Ok(Field::Status))?
            }
            Self::Regular(name) => {
                Field::Regular(name, HeaderValue::from_bytes(value).or(Err(Invalid))?)
            }
        })
    }
}

impl Field {
    pub(super) fn name(&self) -> Name {
        match self {
            Self::Authority(_) => Name::Authority,
            Self::Method(_) => Name::Method,
            Self::Path(_) => Name::Path,
            Self::Scheme(_) => Name::Scheme,
            Self::Protocol(_) => Name::Protocol,
            Self::Status => Name::Status,
            Self::Regular(name, _) => Name::Regular(name.clone()),
        }
    }

    /// In bytes, as RFC 7541 counts them in section 4.1.
    pub fn size(&self) -> usize {
        let text = match self {
            Self::Authority(authority) => ":authority".len() + authority.len(),
            Self::Method(method) => ":method".len() + method.as_str().len(),
            Self::Path(path) => ":path".len() + path.len(),
            Self::Scheme(len) => ":scheme".len() + len,
            Self::Protocol(len) => ":protocol".len() + len,
            Self::Status => ":status".len() + "200".len(),
            Self::Regular(name, value) => name.as_str().len() + value.len(),
        };
        text + FIELD_OVERHEAD
    }
}
