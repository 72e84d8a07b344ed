//! Founds a successor from the survivors of a cluster that has lost its majority.
//!
//! A [`Coordinator`], which runs in `tidewater takeover`, leads a two-phase commit over the peer port.
//! It stores nothing, so any run can finish what another began.
//!
//! 1. It inspects the survivors and draws up a [`Plan`]. The one with the best log is the *founder*.
//! 2. Each survivor durably *pledges* itself to the plan, and leaves the old cluster. A survivor holds
//!    one pledge, and all coordinators ask in the same order, so concurrent runs agree on one plan.
//! 3. The coordinator commits the plan at the founder, which converts its folders in place and starts
//!    as the successor's only voter.
//! 4. The founder asks the old members once more, and *opens*. Only now is the takeover final.
//! 5. The other survivors see the successor lead, set their old files aside, and join it.
//! 6. The successor serves once each of its majorities is more than half of the survivors.
//!
//! | Module | Job |
//! |---|---|
//! | `record` | The plan, and the file that holds a survivor's part in it |
//! | `coordinator` | The operator's side |
//! | `survivor` | A running node's answers, and a pledged node's steps |
//! | `waiting_copy` | The answers of a member that waits to start on copied folders |
//! | `stranded` | Undoes step 5 for a survivor whose founder has died |
//! | `conversion` | Builds the successor's first checkpoint from the founder's log |
//! | `lending` | Gives the founder a pledged survivor's history |
//! | `folders` | Exchanges the old cluster's files for the successor's |
//! | `sighting` | Tells a lost member from one that runs |
//! | `opening` | Lets the founder serve, or cancels the takeover |
//! | `fencing` | Stops the lost members when they return |

mod conversion;
mod coordinator;
mod fencing;
mod folders;
mod lending;
mod opening;
mod predecessor;
mod record;
mod sighting;
mod stranded;
mod survivor;
mod waiting_copy;

pub use coordinator::{Coordinator, TakeoverOptions, TakeoverProgress, TakeoverRefusal};
pub use fencing::Fence;
pub(crate) use lending::Loan;
pub use record::{Plan, Survivor};
pub(crate) use record::{TakeoverCall, has_record};
pub use sighting::{Sighting, Unwelcomed};
pub use survivor::{Duty, PledgedNode, config_after_takeover};
pub use waiting_copy::WaitingCopy;
