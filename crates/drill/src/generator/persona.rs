//! What an instance says of itself. A node treats each kind of client differently, so the drill
//! measures the right thing only if it is taken for the client that it plays.

use crate::access::Headers;
use crate::fleet::Start;

const GRPC_GO: (&str, &str) = ("user-agent", "grpc-go/1.83.2");
/// Only etcd's Go client sends this.
const API_VERSION: (&str, &str) = ("client-api-version", "3.7");
const ABILITIES: (&str, &str) = ("tidewater-client", "moves,resumes,ttl");
const PATIENT: (&str, &str) = ("tidewater-patient", "1");

impl Start {
    /// The stock start looks like etcd's Go client, and the others like Tidewater's libraries.
    pub(super) fn headers(self) -> Headers {
        match self {
            Self::Stock => &[GRPC_GO, API_VERSION],
            Self::Quick | Self::Attach => &[ABILITIES],
        }
    }

    /// For a watch stream whose events may wait for the next renewal's answer.
    pub(super) fn patient_headers(self) -> Headers {
        match self {
            Self::Stock => &[GRPC_GO, API_VERSION, PATIENT],
            Self::Quick | Self::Attach => &[ABILITIES, PATIENT],
        }
    }

    /// etcd's Go client does not ask how far a quiet watch has come. A Tidewater node knows it by its
    /// headers, and tells it anyway before history is cut.
    pub(super) fn asks_for_progress(self) -> bool {
        self == Self::Quick
    }
}
