//! What asking at a peer URL shows. The command and the founder must judge that alike.

use std::io;

use crate::machine::Description;

/// Why a dial failed that had got through the TLS handshake. A dead or paused node does not get that far.
#[derive(Debug, thiserror::Error)]
#[error(
    "it finished the TLS handshake, but did not answer the greeting in time; its name server may be \
     silent about a name in the caller's certificate"
)]
pub struct Unwelcomed;

pub enum Sighting {
    Answered(Box<Description>),
    /// A TLS handshake failed, or a greeting was refused or [left unanswered](Unwelcomed), for this
    /// reason. So a process runs there.
    Rejected(String),
    Silent,
}

impl From<io::Result<Description>> for Sighting {
    fn from(answer: io::Result<Description>) -> Self {
        use io::ErrorKind::{InvalidData, PermissionDenied};
        match answer {
            Ok(description) => Self::Answered(description.into()),
            Err(error)
                if matches!(error.kind(), InvalidData | PermissionDenied)
                    && error.raw_os_error().is_none() =>
            {
                Self::Rejected(error.to_string())
            }
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Unwelcomed>()) => {
                Self::Rejected(error.to_string())
            }
            Err(_) => Self::Silent,
        }
    }
}

impl Sighting {
    pub(crate) fn answer(self) -> Option<Description> {
        match self {
            Self::Answered(description) => Some(*description),
            _ => None,
        }
    }
}
