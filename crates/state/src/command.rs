//! What nodes propose and the log carries.
//!
//! A proposal is encoded as protobuf fields, so two encodings side by side are the encoding of
//! both. Unlike protobuf, an unknown field is an error: a node that skipped a command from a
//! newer version would diverge in silence.

use std::{fmt, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use prost::{
    DecodeError, Message, Oneof,
    encoding::{self, DecodeContext, WireType},
};
use tidewater_wire::{LeaseId, frame, operatorpb::ReadOnlySetRequest, pb};

use crate::lease::millis_up;

/// The renewals and commands that one front end sends in one round.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Proposal {
    pub renewals: Vec<LeaseId>,
    /// Added to the TTL of each renewal and grant, to cover the acknowledgement's way back.
    pub slack: Duration,
    /// The proposer is under strain, so each renewal is for a
    /// [longer TTL](tidewater_wire::lengthening). A node of an older format than 7 cannot read it.
    pub lengthens: bool,
    /// The proposing node's limit on live bytes, or 0 for none. It travels in the log so that
    /// nodes with different flags still refuse the same writes.
    pub quota_bytes: u64,
    /// How far sessions may go past the quota.
    pub reserve_bytes: u64,
    pub rules: Rules,
    pub commands: Vec<Command>,
}

/// Which rules decide a proposal's commands. They travel in the log, so that every build decides
/// an entry alike, however long after it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of formats 1 and 2.
    #[default]
    Original,
    /// A node of an older format cannot read a proposal that names them.
    Format3,
    /// Those of format 4, which a node of format 3 cannot read.
    Format4,
    /// Those of format 5: a lease is closed to strangers from its grant on, and waiters claim their keys.
    Format5,
    /// Those of format 6, which a node of format 5 cannot read.
    Format6,
    /// Those of format 7, which a node of format 6 cannot read.
    Format7,
}

impl Rules {
    /// The newest that every node of a cluster in `format` knows.
    pub fn of_format(format: u8) -> Self {
        match format {
            ..=2 => Self::Original,
            3 => Self::Format3,
            4 => Self::Format4,
            5 => Self::Format5,
            6 => Self::Format6,
            7.. => Self::Format7,
        }
    }
}

/// The settings of a [`Proposal`], under which each of its commands is applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub slack: Duration,
    pub lengthens: bool,
    pub quota_bytes: u64,
    pub reserve_bytes: u64,
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Command {
    pub caller: Caller,
    pub op: Op,
}

/// Who is asking. The front end establishes this; the state decides what it permits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Caller {
    #[default]
    Anonymous,
    /// A user whose password was checked at `auth_revision`. A later change of that password, or
    /// deletion of the user, makes the token invalid.
    Token { user: Arc<str>, auth_revision: u64 },
    /// The common name of a verified client certificate.
    Certificate { user: Arc<str> },
    /// The node itself, as in automatic compaction. It may do anything.
    Server,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Op {
    #[prost(message, tag = "1")]
    Put(pb::PutRequest),
    #[prost(message, tag = "2")]
    DeleteRange(pb::DeleteRangeRequest),
    #[prost(message, tag = "3")]
    Txn(pb::TxnRequest),
    #[prost(message, tag = "4")]
    Compact(pb::CompactionRequest),
    /// With id 0 the state picks one that it has never picked before.
    #[prost(message, tag = "5")]
    LeaseGrant(pb::LeaseGrantRequest),
    #[prost(message, tag = "6")]
    LeaseRevoke(pb::LeaseRevokeRequest),
    #[prost(message, tag = "7")]
    Alarm(pb::AlarmRequest),
    /// Build with [`Op::auth`].
    #[prost(message, tag = "8")]
    Auth(AuthChange),
    /// Records a node's name and client URLs. Who is a member is for consensus to say.
    #[prost(message, tag = "9")]
    PublishMember(pb::Member),
    /// Build with [`crate::State::chosen_grant`]. A node of an older format than 3 cannot read it.
    #[prost(message, tag = "19")]
    ChosenGrant(crate::ChosenGrant),
    /// A node of an older format than 4 can read neither this nor the next.
    #[prost(message, tag = "21")]
    Join(Box<crate::Join>),
    /// Build with [`crate::Withdrawal::op`].
    #[prost(message, tag = "22")]
    Withdraw(crate::Withdraw),
    /// Build with [`crate::Place::claim`]. A node of an older format than 5 cannot read it.
    #[prost(message, tag = "30")]
    Claim(crate::KeyClaim),
    /// Build with [`crate::Certificates::due`]. A node of an older format than 6 cannot read it.
    #[prost(message, tag = "40")]
    ShowCertificate(crate::ShownCertificate),
    /// A node of an older format than 7 cannot read it.
    #[prost(message, tag = "41")]
    SwitchReadOnly(ReadOnlySetRequest),
    /// A node of an older format than 7 cannot read it.
    #[prost(message, tag = "50")]
    NoteQuiet(crate::QuietSpanList),
    /// A node of an older format than 7 cannot read it.
    #[prost(message, tag = "60")]
    Push(Box<crate::Push>),
    /// A node of an older format than 7 cannot read it.
    #[prost(message, tag = "70")]
    Move(Box<tidewater_wire::operatorpb::MoveStepRequest>),
    /// A node of an older format than 7 cannot read it.
    #[prost(message, tag = "61")]
    LeasedTxn(Box<crate::LeasedTxn>),
}

impl Op {
    /// Whether it grants a lease, and does nothing else.
    pub fn is_grant(&self) -> bool {
        matches!(self, Self::LeaseGrant(_) | Self::ChosenGrant(_))
    }

    /// The client's transaction, with or without a grant before it.
    pub fn txn(&self) -> Option<&pb::TxnRequest> {
        match self {
            Self::Txn(txn) => Some(txn),
            Self::LeasedTxn(leased) => Some(&leased.txn),
            _ => None,
        }
    }

    /// The TTL in seconds that a grant asks for.
    pub fn asked_ttl(&self) -> Option<i64> {
        match self {
            Self::LeaseGrant(request) => Some(request.ttl),
            Self::ChosenGrant(grant) => Some(grant.request.ttl),
            Self::LeasedTxn(leased) => Some(leased.ttl),
            _ => None,
        }
    }

    pub fn auth(op: AuthOp) -> Self {
        Self::Auth(AuthChange { op: Some(op) })
    }
}

/// The message around an [`AuthOp`].
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct AuthChange {
    #[prost(
        oneof = "AuthOp",
        tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 20, 21"
    )]
    pub op: Option<AuthOp>,
}

/// A change to the access rules. It has no `Debug`, so that no secret can reach a log.
#[derive(Clone, PartialEq, Oneof)]
#[prost(skip_debug)]
pub enum AuthOp {
    /// Carries a fresh random secret for signing tokens. If already enabled, the old one stays.
    #[prost(bytes = "bytes", tag = "1")]
    Enable(Bytes),
    #[prost(message, tag = "2")]
    Disable(()),
    #[prost(message, tag = "3")]
    UserAdd(Credentials),
    #[prost(message, tag = "4")]
    UserDelete(pb::AuthUserDeleteRequest),
    /// `no_password` is ignored: a user made without a password stays without.
    #[prost(message, tag = "5")]
    UserChangePassword(Credentials),
    #[prost(message, tag = "6")]
    UserGrantRole(pb::AuthUserGrantRoleRequest),
    #[prost(message, tag = "7")]
    UserRevokeRole(pb::AuthUserRevokeRoleRequest),
    #[prost(message, tag = "8")]
    RoleAdd(pb::AuthRoleAddRequest),
    #[prost(message, tag = "9")]
    RoleDelete(pb::AuthRoleDeleteRequest),
    #[prost(message, tag = "10")]
    RoleGrantPermission(pb::AuthRoleGrantPermissionRequest),
    #[prost(message, tag = "11")]
    RoleRevokePermission(pb::AuthRoleRevokePermissionRequest),
    /// Carries the next secret, and ends every token.
    #[prost(bytes = "bytes", tag = "12")]
    RotateSecret(Bytes),
    /// Build with [`AuthOp::extend_tokens`]. It changes no rule.
    #[prost(message, tag = "13")]
    ExtendTokens(crate::auth::TokenExtension),
    /// Neither this nor the next changes who may do what.
    #[prost(message, tag = "20")]
    SetLimits(crate::LimitList),
    #[prost(message, tag = "21")]
    RemoveLimits(crate::LimitList),
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct Credentials {
    #[prost(string, tag = "1")]
    pub name: String,
    /// bcrypt's text form.
    #[prost(bytes = "bytes", tag = "2")]
    pub password_hash: Bytes,
    #[prost(bool, tag = "3")]
    pub no_password: bool,
}

impl fmt::Debug for AuthChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("AuthChange").finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedProposal {
    #[error("malformed proposal: {0}")]
    Encoding(#[from] DecodeError),
    #[error("a proposal has unknown field {0}; a newer version may have written it")]
    UnknownField(u32),
}

// The fields of an encoded proposal. Those up to `LAST_OP` are the variants of `Op`, each one a
// command. A caller field applies to the next command only; without one it is anonymous.
const LAST_OP: u32 = 9;
const RENEWALS: u32 = 10;
const SLACK_MS: u32 = 11;
const QUOTA_BYTES: u32 = 12;
const CALLER_AUTH_REVISION: u32 = 13;
const CALLER_TOKEN: u32 = 14;
const CALLER_CERTIFICATE: u32 = 15;
const CALLER_SERVER: u32 = 16;
const RESERVE_BYTES: u32 = 17;
const LENGTHENS: u32 = 26;
/// A variant of `Op` too.
const CHOSEN_GRANT: u32 = 19;
/// These are variants of `Op` too.
const JOIN: u32 = 21;
const WITHDRAW: u32 = 22;
const CLAIM: u32 = 30;
const SHOW_CERTIFICATE: u32 = 40;
const SWITCH_READ_ONLY: u32 = 41;
const NOTE_QUIET: u32 = 50;
const PUSH: u32 = 60;
const MOVE: u32 = 70;
const LEASED_TXN: u32 = 61;
/// Each set of rules has a field of its own, so that a node that lacks them stops.
const RULES: [(u32, Rules); 5] = [
    (18, Rules::Format3),
    (20, Rules::Format4),
    (23, Rules::Format5),
    (24, Rules::Format6),
    (25, Rules::Format7),
];

impl Proposal {
    /// One command of `caller`'s for each of `ops`, and nothing else.
    pub fn of(caller: Caller, ops: impl IntoIterator<Item = Op>) -> Self {
        let command = |op| Command {
            caller: caller.clone(),
            op,
        };
        Self {
            commands: ops.into_iter().map(command).collect(),
            ..Self::default()
        }
    }

    pub fn terms(&self) -> Terms {
        Terms {
            slack: self.slack,
            lengthens: self.lengthens,
            quota_bytes: self.quota_bytes,
            reserve_bytes: self.reserve_bytes,
            rules: self.rules,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.renewals.is_empty() && self.commands.is_empty()
    }

    pub fn encode(&self) -> Bytes {
        /// Enough for the settings, and for most callers.
        const EXTRA_BYTES: usize = 32;
        let sizes = self.commands.iter().map(|command| command.op.encoded_len());
        let commands: usize = sizes.map(|size| size + EXTRA_BYTES).sum();
        let mut out = Vec::with_capacity(EXTRA_BYTES + self.renewals.len() * 8 + commands);
        encoding::uint64::encode(SLACK_MS, &millis_up(self.slack), &mut out);
        encoding::uint64::encode(QUOTA_BYTES, &self.quota_bytes, &mut out);
        if self.reserve_bytes != 0 {
            encoding::uint64::encode(RESERVE_BYTES, &self.reserve_bytes, &mut out);
        }
        if self.lengthens {
            encoding::uint64::encode(LENGTHENS, &1, &mut out);
        }
        if let Some((field, _)) = RULES.iter().find(|(_, rules)| *rules == self.rules) {
            encoding::uint64::encode(*field, &1, &mut out);
        }
        let renewals: Vec<i64> = self.renewals.iter().map(|id| id.0).collect();
        encoding::sfixed64::encode_packed(RENEWALS, &renewals, &mut out);
        for Command { caller, op } in &self.commands {
            caller.encode(&mut out);
            op.encode(&mut out);
        }
        out.into()
    }

    /// Of several encodings side by side, the largest slack, any lengthening, the last quota and the
    /// newest rules hold for all. Given `Bytes`, the commands' keys and values share its buffer.
    pub fn decode(mut encoded: impl Buf) -> Result<Self, MalformedProposal> {
        let input = &mut encoded;
        let mut proposal = Self::default();
        let mut renewals = Vec::new();
        let mut caller = Caller::Anonymous;
        let mut auth_revision = 0;
        while input.has_remaining() {
            let (field, kind) = encoding::decode_key(input)?;
            let context = DecodeContext::default();
            match field {
                1..=LAST_OP
                | CHOSEN_GRANT
                | JOIN
                | WITHDRAW
                | CLAIM
                | SHOW_CERTIFICATE
                | SWITCH_READ_ONLY
                | PUSH
                | MOVE
                | LEASED_TXN
                | NOTE_QUIET => {
                    let mut op = None;
                    Op::merge(&mut op, field, kind, input, context)?;
                    match op {
                        None | Some(Op::Auth(AuthChange { op: None })) => {
                            return Err(MalformedProposal::UnknownField(field));
                        }
                        Some(op) => proposal.commands.push(Command {
                            caller: std::mem::take(&mut caller),
                            op,
                        }),
                    }
                }
                RENEWALS => {
                    encoding::sfixed64::merge_repeated(kind, &mut renewals, input, context)?
                }
                SLACK_MS => {
                    let slack = Duration::from_millis(number(kind, input)?);
                    proposal.slack = proposal.slack.max(slack);
                }
                LENGTHENS => proposal.lengthens |= number(kind, input)? != 0,
                QUOTA_BYTES => proposal.quota_bytes = number(kind, input)?,
                RESERVE_BYTES => proposal.reserve_bytes = number(kind, input)?,
                CALLER_AUTH_REVISION => auth_revision = number(kind, input)?,
                CALLER_TOKEN => {
                    let user = text(kind, input)?;
                    caller = Caller::Token {
                        user,
                        auth_revision,
                    };
                }
                CALLER_CERTIFICATE => {
                    caller = Caller::Certificate {
                        user: text(kind, input)?,
                    }
                }
                CALLER_SERVER => {
                    number(kind, input)?;
                    caller = Caller::Server;
                }
                _ => {
                    let named = RULES.iter().find(|(known, _)| *known == field);
                    let (_, rules) = named.ok_or(MalformedProposal::UnknownField(field))?;
                    number(kind, input)?;
                    proposal.rules = proposal.rules.max(*rules);
                }
            }
        }
        proposal.renewals = renewals.into_iter().map(LeaseId).collect();
        Ok(proposal)
    }
}

impl Caller {
    fn encode(&self, out: &mut Vec<u8>) {
        let (field, user) = match self {
            Self::Anonymous => return,
            Self::Server => return encoding::uint64::encode(CALLER_SERVER, &1, out),
            Self::Token {
                user,
                auth_revision,
            } => {
                encoding::uint64::encode(CALLER_AUTH_REVISION, auth_revision, out);
                (CALLER_TOKEN, user)
            }
            Self::Certificate { user } => (CALLER_CERTIFICATE, user),
        };
        frame::open_field(field, user.len(), out);
        out.extend_from_slice(user.as_bytes());
    }
}

fn number(kind: WireType, input: &mut impl Buf) -> Result<u64, DecodeError> {
    encoding::check_wire_type(WireType::Varint, kind)?;
    encoding::decode_varint(input)
}

fn text(kind: WireType, input: &mut impl Buf) -> Result<Arc<str>, DecodeError> {
    // A name that has a length of one byte and lies in one chunk needs only one allocation.
    if kind == WireType::LengthDelimited
        && let [length @ ..0x80, rest @ ..] = input.chunk()
        && let Some(Ok(text)) = rest.get(..usize::from(*length)).map(str::from_utf8)
    {
        let text = Arc::<str>::from(text);
        input.advance(1 + text.len());
        return Ok(text);
    }
    let mut text = String::new();
    encoding::string::merge(kind, &mut text, input, DecodeContext::default())?;
    Ok(text.into())
}
