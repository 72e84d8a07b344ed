//! An answer to an HTTP request.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use hyper::StatusCode;
use serde::Serialize;
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;

use crate::directory::{Freshness, Unanswerable};

#[derive(Clone)]
pub struct Reply {
    pub(crate) status: StatusCode,
    pub(crate) content_type: &'static str,
    pub(crate) body: Body,
    pub(crate) headers: Vec<(&'static str, String)>,
}

/// Its copies share their bytes, which count once towards the server's limit, until the last is gone.
#[derive(Clone)]
pub(crate) struct Body(Arc<(Vec<u8>, OnceLock<OwnedSemaphorePermit>)>);

impl Body {
    pub fn permit(&self) -> &OnceLock<OwnedSemaphorePermit> {
        &self.0.1
    }
}

impl Deref for Body {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0.0
    }
}

impl AsRef<[u8]> for Body {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Reply {
    pub fn text(content_type: &'static str, body: String) -> Self {
        Self::bytes(content_type, body.into())
    }

    pub(crate) fn bytes(content_type: &'static str, body: Vec<u8>) -> Self {
        Self {
            status: StatusCode::OK,
            content_type,
            body: Body(Arc::new((body, OnceLock::new()))),
            headers: Vec::new(),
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
        Self::json(StatusCode::OK, body).with_age(freshness)
    }

    pub(crate) fn with_age(self, freshness: Freshness) -> Self {
        self.with_header("tidewater-age", freshness.age.as_secs())
            .with_header("tidewater-stale", freshness.is_stale)
    }

    /// The value must not be a client's text.
    pub(crate) fn with_header(mut self, name: &'static str, value: impl ToString) -> Self {
        self.headers.push((name, value.to_string()));
        self
    }
}

impl From<Unanswerable> for Reply {
    fn from(reason: Unanswerable) -> Self {
        let status = match reason.is_refusal() {
            true => StatusCode::FORBIDDEN,
            false => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::error(status, reason.message())
    }
}
