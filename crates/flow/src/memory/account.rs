//! What one thread, and one client on it, has drawn from the [`Budget`].

use std::{
    cell::Cell,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use super::{Budget, PROGRESS_PARTS, USES, Use};

/// A thread tells the node when it is this far out.
const UNSETTLED_BYTES: usize = 64 << 10;

/// One thread's way to the budget.
#[derive(Debug)]
pub struct Purse {
    budget: Arc<Budget>,
    unsettled: [Cell<isize>; USES],
}

impl Purse {
    pub fn new(budget: Arc<Budget>) -> Rc<Self> {
        let unsettled = Default::default();
        Rc::new(Self { budget, unsettled })
    }

    fn add(&self, purpose: Use, bytes: isize) {
        let unsettled = &self.unsettled[purpose as usize];
        unsettled.update(|before| before + bytes);
        if unsettled.get().unsigned_abs() >= UNSETTLED_BYTES || purpose.is_granted_whole() {
            self.budget.add(purpose, unsettled.take());
        }
    }
}

/// What one client holds.
#[derive(Debug)]
pub struct Account {
    purse: Rc<Purse>,
    books: [Book; USES],
}

#[derive(Debug, Default)]
struct Book {
    held: Cell<usize>,
    /// The claims that are kept for it, and their bytes.
    claims: Cell<usize>,
    owed: Cell<usize>,
    /// Since `stalled_at`.
    returned: Cell<usize>,
    stalled_at: Cell<Option<Instant>>,
}

impl Account {
    pub fn new(purse: &Rc<Purse>) -> Rc<Self> {
        Rc::new(Self {
            purse: Rc::clone(purse),
            books: Default::default(),
        })
    }

    pub fn budget(&self) -> &Arc<Budget> {
        &self.purse.budget
    }

    pub fn held(&self, purpose: Use) -> usize {
        self.books[purpose as usize].held.get()
    }

    /// Whether `bytes` in all are within one client's share.
    #[inline]
    pub fn is_within_share(&self, purpose: Use, bytes: usize) -> bool {
        let tuning = self.budget().tuning();
        let least = match purpose {
            Use::Calls => tuning.least_calls * tuning.call_bytes,
            _ => tuning.least_bytes,
        };
        bytes < least || bytes < self.budget().free(purpose) / 2
    }

    /// Whether the client's share has room for `bytes` more. It always has for the first thing.
    #[inline]
    pub fn has_room(&self, purpose: Use, bytes: usize) -> bool {
        match self.held(purpose) {
            0 => true,
            held => self.is_within_share(purpose, held + bytes),
        }
    }

    /// Whether to read more calls from a client with so many bytes `unread`. Equal shares would hold
    /// a busy service to the rate of one of a thousand flooders, however far behind it fell.
    #[inline]
    pub fn has_room_to_read(&self, unread: usize) -> bool {
        let (budget, held) = (self.budget(), self.held(Use::Calls));
        let tuning = budget.tuning();
        held < tuning.least_calls * tuning.call_bytes || {
            let kept_back = tuning.kept_back_bytes() / (1 + unread / tuning.backlog_bytes);
            held < budget.free(Use::Calls).saturating_sub(kept_back) / 2
        }
    }

    /// Whether the node has `bytes` to spare, whoever asks. What could never fit goes alone.
    pub fn node_has_room(&self, purpose: Use, bytes: usize) -> bool {
        let budget = self.budget();
        let is_alone = match purpose.is_granted_whole() {
            true => budget.used(purpose) == 0,
            false => !budget.is_borrowing(purpose),
        };
        bytes < budget.tuning().least_bytes || is_alone || bytes <= budget.free(purpose)
    }

    /// Counts `bytes`, whether or not there is room.
    #[inline]
    pub fn hold(self: &Rc<Self>, purpose: Use, bytes: usize) -> Held {
        let mut held = Held {
            account: Rc::clone(self),
            purpose,
            bytes: 0,
        };
        held.resize(bytes);
        held
    }

    /// Counts `bytes` if both the client's share and the node have room.
    pub fn try_hold(self: &Rc<Self>, purpose: Use, bytes: usize) -> Option<Held> {
        (self.has_room(purpose, bytes) && self.node_has_room(purpose, bytes))
            .then(|| self.hold(purpose, bytes))
    }

    /// Counts bytes that other clients may hold too. Keep them alive for as long as the result.
    pub fn hold_shared(self: &Rc<Self>, purpose: Use, bytes: &[u8]) -> Shared {
        self.hold_shared_at(purpose, (bytes.as_ptr().addr(), bytes.len()))
    }

    /// The same for bytes that are not in one piece, by the first one's address and their length.
    pub fn hold_shared_at(self: &Rc<Self>, purpose: Use, block: (usize, usize)) -> Shared {
        self.budget().share(block, purpose);
        self.book(purpose, 0, block.1);
        Shared {
            account: Rc::clone(self),
            purpose,
            block,
        }
    }

    /// Says that a [`Claim`](super::Claim) of `bytes` stays for as long as this client takes.
    pub fn owe(self: &Rc<Self>, purpose: Use, bytes: usize) -> Owed {
        let book = &self.books[purpose as usize];
        book.claims.update(|claims| claims + 1);
        book.owed.update(|owed| owed + bytes);
        Owed {
            account: Rc::clone(self),
            purpose,
            bytes,
        }
    }

    pub fn owed(&self, purpose: Use) -> usize {
        self.books[purpose as usize].owed.get()
    }

    /// Notes that so many bytes have left for the client.
    #[inline]
    pub fn note_taken(&self, purpose: Use, bytes: usize) {
        let returned = &self.books[purpose as usize].returned;
        returned.update(|sum| sum.saturating_add(bytes));
    }

    /// How long the client may go without getting on. `None` while it holds next to nothing.
    pub fn patience(&self, purpose: Use) -> Option<Duration> {
        let (budget, book) = (self.budget(), &self.books[purpose as usize]);
        if book.claims.get() > 0 && budget.is_awaited(purpose) {
            return Some(budget.tuning().crowded_patience);
        }
        (book.held.get() + book.owed.get() >= budget.tuning().least_bytes)
            .then(|| budget.patience(purpose))
    }

    /// Says that the client waits for a whole grant or a claim, because others have the room.
    pub fn wait(self: &Rc<Self>, purpose: Use) -> Waiting {
        self.budget().waiting[purpose as usize].fetch_add(1, Relaxed);
        Waiting {
            account: Rc::clone(self),
            purpose,
        }
    }

    /// Whether the client has sat on memory for too long, and must be cut off. Ask every second or so.
    /// Taking the least bytes that a client may hold also counts as getting on.
    pub fn has_overstayed(&self, now: Instant) -> bool {
        let least = self.budget().tuning().least_bytes;
        let mut has_overstayed = false;
        for purpose in Use::ALL.into_iter().filter(|it| it.waits_for_client()) {
            let book = &self.books[purpose as usize];
            let enough = least.min((book.held.get() + book.owed.get()) / PROGRESS_PARTS);
            let patience = self.patience(purpose);
            let Some(patience) = patience.filter(|_| book.returned.get() < enough) else {
                book.returned.set(0);
                book.stalled_at.set(None);
                continue;
            };
            let since = book.stalled_at.get().unwrap_or(now);
            book.stalled_at.set(Some(since));
            has_overstayed |= now - since >= patience;
        }
        has_overstayed
    }

    #[inline]
    fn book(&self, purpose: Use, before: usize, after: usize) {
        let book = &self.books[purpose as usize];
        book.held.update(|held| held - before + after);
        self.note_taken(purpose, before.saturating_sub(after));
    }
}

/// Bytes on an account, until it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Held {
    account: Rc<Account>,
    purpose: Use,
    bytes: usize,
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// As [`Account::note_taken`].
    #[inline]
    pub fn note_taken(&self, bytes: usize) {
        self.account.note_taken(self.purpose, bytes);
    }

    #[inline]
    pub fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.account.book(self.purpose, before, bytes);
        let change = bytes.cast_signed() - before.cast_signed();
        self.account.purse.add(self.purpose, change);
    }
}

impl Drop for Held {
    #[inline]
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// See [`Account::hold_shared`].
#[derive(Debug)]
#[must_use]
pub struct Shared {
    account: Rc<Account>,
    purpose: Use,
    block: (usize, usize),
}

impl Shared {
    /// See [`Budget::is_overdrawn_by`].
    pub fn overdraws(&self) -> bool {
        self.account.budget().is_overdrawn_by(self.block)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.account.book(self.purpose, self.block.1, 0);
        self.account.budget().unshare(self.block);
    }
}

/// See [`Account::owe`].
#[derive(Debug)]
#[must_use]
pub struct Owed {
    account: Rc<Account>,
    purpose: Use,
    bytes: usize,
}

impl Drop for Owed {
    fn drop(&mut self) {
        let book = &self.account.books[self.purpose as usize];
        book.claims.update(|claims| claims - 1);
        book.owed.update(|owed| owed - self.bytes);
    }
}

/// See [`Account::wait`].
#[derive(Debug)]
#[must_use]
pub struct Waiting {
    account: Rc<Account>,
    purpose: Use,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.account.budget().waiting[self.purpose as usize].fetch_sub(1, Relaxed);
    }
}
