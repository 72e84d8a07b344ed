//! What a client can do, which decides how a node may treat it.
//!
//! Tidewater's libraries say so in the header `tidewater-client`, as words between commas. Unknown
//! words are ignored. Stock libraries say nothing, and only the name of their gRPC library tells them
//! apart. Every guess about them is in [`Library::profile`].

use http::{HeaderMap, HeaderName, header::USER_AGENT};
use tidewater_watch::Resumption;

const ABILITIES: HeaderName = HeaderName::from_static("tidewater-client");
/// Only etcd's own Go client says which version of the API it speaks, and a proxy passes that on.
const API_VERSION: HeaderName = HeaderName::from_static("client-api-version");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClientProfile {
    /// It takes a refused call or an ended stream to another node by itself. Other clients report an
    /// error to their program, so their calls are left to run. Declared as `moves`.
    pub moves: bool,
    /// That is its own word, and no guess.
    pub has_declared: bool,
    /// Libraries read the same watch replies in ways that no one reply can satisfy. `resumes` declares
    /// [`Resumption::Unprompted`].
    pub resumption: Resumption,
    /// It connects to every node that it knows, and gives them its calls in turn.
    pub rotates: bool,
    /// It logs in before it opens a stream with a token, and so has just been served by some node.
    pub logs_in_for_streams: bool,
    /// It repeats a streamed read only if the stream is reset as refused.
    pub needs_refused_stream: bool,
}

#[derive(Clone, Copy)]
enum Library {
    Go,
    Java,
    Cpp,
    OtherGrpc,
    /// Tidewater's Rust client of 0.5.0 has no user agent.
    Unnamed,
    /// A proxy has put its own name in place of the library's.
    BehindProxy,
}

impl ClientProfile {
    /// Whatever comes through the JSON gateway.
    pub const WEB: Self = Library::OtherGrpc.profile(false);

    /// From the headers of a gRPC call.
    pub fn of(headers: &HeaderMap) -> Self {
        let guessed = Library::of(headers).profile(headers.contains_key(API_VERSION));
        if !headers.contains_key(ABILITIES) {
            return guessed;
        }
        let declares = |ability: &[u8]| {
            let lists = headers.get_all(ABILITIES).into_iter();
            (lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b',')))
                .any(|word| word.trim_ascii() == ability)
        };
        // The dial options declare on behalf of etcd's client, which keeps its other habits.
        Self {
            moves: declares(b"moves"),
            has_declared: true,
            resumption: match declares(b"resumes") {
                true => Resumption::Unprompted,
                false => guessed.resumption,
            },
            ..guessed
        }
    }
}

impl Library {
    fn of(headers: &HeaderMap) -> Self {
        let Some(agent) = headers.get(USER_AGENT) else {
            return Self::Unnamed;
        };
        let names = |name| agent.to_str().is_ok_and(|agent| agent.contains(name));
        if names("grpc-c++/") {
            Self::Cpp
        } else if names("grpc-go/") {
            Self::Go
        } else if names("grpc-java") {
            Self::Java
        } else if names("grpc") || names("tonic") {
            Self::OtherGrpc
        } else {
            Self::BehindProxy
        }
    }

    /// The journal's `watch-positions.md` has the evidence for the second column.
    const fn profile(self, is_etcds_go: bool) -> ClientProfile {
        let (moves, resumption) = match self {
            Self::Go => (true, Resumption::Exposed),
            Self::Java => (false, Resumption::Exposed),
            Self::Cpp => (false, Resumption::Never),
            Self::OtherGrpc => (false, Resumption::Unknown),
            Self::Unnamed => (true, Resumption::Unknown),
            Self::BehindProxy => (false, Resumption::Hidden),
        };
        ClientProfile {
            moves,
            has_declared: false,
            resumption,
            rotates: is_etcds_go,
            logs_in_for_streams: is_etcds_go,
            needs_refused_stream: is_etcds_go,
        }
    }
}

#[cfg(test)]
mod tests {
    use http::HeaderValue;

    use super::*;

    fn profile(fields: &[(&'static str, &'static [u8])]) -> (bool, Resumption, bool) {
        let field = |&(name, value)| {
            let value = HeaderValue::from_bytes(value).unwrap();
            (HeaderName::from_static(name), value)
        };
        let it = ClientProfile::of(&fields.iter().map(field).collect());
        (it.moves, it.resumption, it.logs_in_for_streams)
    }

    #[test]
    fn stock_clients_and_released_ones_are_known_by_their_libraries() {
        assert_eq!(profile(&[]), (true, Resumption::Unknown, false));
        for (agent, moves, resumption) in [
            ("grpc-go/1.83.2", true, Resumption::Exposed),
            ("grpc-java-netty/1.76.0", false, Resumption::Exposed),
            ("grpc-c++/1.51.1 grpc-c/29.0.0", false, Resumption::Never),
            ("grpc-python/1.86 grpc-c/56.0", false, Resumption::Unknown),
            ("tonic/0.14", false, Resumption::Unknown),
            ("Go-http-client/2.0", false, Resumption::Hidden),
        ] {
            let found = profile(&[("user-agent", agent.as_bytes())]);
            assert_eq!(found, (moves, resumption, false), "{agent}");
        }
    }

    #[test]
    fn what_is_declared_replaces_the_guess() {
        let declared = |list| {
            profile(&[
                ("user-agent", b"grpc-go/1.83.2"),
                ("client-api-version", b"3.7"),
                ("tidewater-client", list),
            ])
        };
        assert_eq!(declared(b""), (false, Resumption::Exposed, true));
        assert_eq!(declared(b"moves,ttl"), (true, Resumption::Exposed, true));
        let odd = b"\xff,, removes ,\tresumes ";
        assert_eq!(declared(odd), (false, Resumption::Unprompted, true));
        let two = profile(&[
            ("user-agent", b"nginx"),
            ("tidewater-client", b"resumes"),
            ("tidewater-client", b"moves"),
        ]);
        assert_eq!(two, (true, Resumption::Unprompted, false));
    }
}
