//! An answer to an HTTP request.

use hyper::StatusCode;
use serde::Serialize;
use serde_json::json;

use crate::directory::Freshness;

pub struct Reply {
    pub(crate) status: StatusCode,
    pub(crate) content_type: &'static str,
    pub(crate) body: Vec<u8>,
    pub(crate) freshness: Option<Freshness>,
}

impl Reply {
    pub fn text(content_type: &'static str, body: String) -> Self {
        Self {
            status: StatusCode::OK,
            content_type,
            body: body.into(),
            freshness: None,
        }
    }

    pub fn json(status: StatusCode, body: &impl Serialize) -> Self {
        let body = serde_json::to_string(body).expect("an answer is plain data") + "\n";
        Self {
            status,
            ..Self::text("application/json", body)
        }
    }

    pub fn error(status: StatusCode, message: &str) -> Self {
        Self::json(status, &json!({ "error": message }))
    }

    /// A successful answer whose headers state its age.
    pub(crate) fn dated(body: &impl Serialize, freshness: Freshness) -> Self {
        Self {
            freshness: Some(freshness),
            ..Self::json(StatusCode::OK, body)
        }
    }
}
