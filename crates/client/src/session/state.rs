//! How far a session can be relied on.

/// Whether a session, and so its keys and locks, can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionState {
    /// Renewals are being acknowledged.
    Alive,
    /// They are not. The lease may expire at [`Session::valid_until`](crate::Session::valid_until), so stop acting as a holder.
    /// The session becomes alive again if a renewal gets through.
    InDoubt,
    /// The lease has ended, for good.
    Lost,
}
