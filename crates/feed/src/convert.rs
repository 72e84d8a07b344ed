//! Between the link's messages and the types that they stand for.

use std::time::Duration;

use tidewater_state::{
    Caller,
    coverage::{Level, between, bounds},
};
use tidewater_storage::Query;
use tidewater_wire::{Code, KeyRange, Revision, Status};

use crate::proto::{self, answer::Outcome, caller::Kind};

impl From<&KeyRange> for proto::Range {
    fn from(range: &KeyRange) -> Self {
        let (is_key, (start, end)) = match range {
            KeyRange::Key(key) => (true, (key.clone(), None)),
            _ => (false, bounds(range)),
        };
        Self { start, end, is_key }
    }
}

/// A missing range is empty.
pub(crate) fn range_of(range: &Option<proto::Range>) -> KeyRange {
    match range.clone() {
        None => KeyRange::Between(Default::default(), Default::default()),
        Some(range) if range.is_key => KeyRange::Key(range.start),
        Some(range) => between(range.start, range.end),
    }
}

impl From<Level> for proto::Level {
    fn from(level: Level) -> Self {
        match level {
            Level::Nothing => Self::Nothing,
            Level::Changes => Self::Changes,
            Level::Keys => Self::Keys,
        }
    }
}

impl From<proto::Level> for Level {
    fn from(level: proto::Level) -> Self {
        match level {
            proto::Level::Nothing => Self::Nothing,
            proto::Level::Changes => Self::Changes,
            proto::Level::Keys => Self::Keys,
        }
    }
}

impl proto::Cover {
    pub fn new(range: &KeyRange, level: Level) -> Self {
        Self {
            range: Some(range.into()),
            level: proto::Level::from(level).into(),
            records: Default::default(),
        }
    }
}

impl From<&Query> for proto::PageQuery {
    fn from(query: &Query) -> Self {
        Self {
            range: Some((&query.range).into()),
            after: query.after.0,
            through: query.through.0,
            max_bytes: query.max_bytes as u64,
            wants_prev: query.want_prev,
        }
    }
}

impl From<proto::PageQuery> for Query {
    fn from(query: proto::PageQuery) -> Self {
        Self {
            range: range_of(&query.range),
            after: Revision(query.after),
            through: Revision(query.through),
            max_bytes: query.max_bytes as usize,
            want_prev: query.wants_prev,
        }
    }
}

impl From<&Caller> for proto::Caller {
    fn from(caller: &Caller) -> Self {
        let (kind, auth_revision) = match caller {
            Caller::Anonymous => (None, 0),
            Caller::Token {
                user,
                auth_revision,
            } => (Some(Kind::TokenUser(user.to_string())), *auth_revision),
            Caller::Certificate { user } => (Some(Kind::CertificateUser(user.to_string())), 0),
            Caller::Server => (Some(Kind::Server(true)), 0),
        };
        Self {
            kind,
            auth_revision,
        }
    }
}

impl From<proto::Caller> for Caller {
    fn from(caller: proto::Caller) -> Self {
        match caller.kind {
            None | Some(Kind::Server(false)) => Self::Anonymous,
            Some(Kind::TokenUser(user)) => Self::Token {
                user: user.into(),
                auth_revision: caller.auth_revision,
            },
            Some(Kind::CertificateUser(user)) => Self::Certificate { user: user.into() },
            Some(Kind::Server(true)) => Self::Server,
        }
    }
}

impl From<Status> for proto::Failure {
    fn from(status: Status) -> Self {
        Self {
            code: status.code as u32,
            message: status.message.into_owned(),
            retry_after: status.retry_after.map(|it| it.as_micros() as u64),
            oldest_revision: status.oldest_revision.map(|it| it.0),
            is_limited: status.is_limited,
        }
    }
}

impl From<proto::Failure> for Status {
    fn from(failure: proto::Failure) -> Self {
        Self {
            retry_after: failure.retry_after.map(Duration::from_micros),
            oldest_revision: failure.oldest_revision.map(Revision),
            is_limited: failure.is_limited,
            ..Self::new(Code::from_number(failure.code as usize), failure.message)
        }
    }
}

impl proto::Answer {
    pub fn new(id: u64, outcome: Result<Outcome, Status>) -> Self {
        let outcome = Some(outcome.unwrap_or_else(|status| Outcome::Failure(status.into())));
        Self { id, outcome }
    }

    /// An outcome that this version does not know leaves it open what happened.
    pub fn into_result(self) -> Result<Outcome, Status> {
        match self.outcome {
            Some(Outcome::Failure(failure)) => Err(failure.into()),
            Some(outcome) => Ok(outcome),
            None => Err(tidewater_wire::errors::TIMED_OUT),
        }
    }
}
