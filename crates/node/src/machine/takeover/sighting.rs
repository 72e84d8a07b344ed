//! What asking at a peer URL shows. The command and the founder must judge that alike.

use std::io;

use crate::machine::Description;

pub enum Sighting {
    Answered(Box<Description>),
    /// A TLS handshake failed, or a greeting was refused, for this reason. So a process runs there.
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
