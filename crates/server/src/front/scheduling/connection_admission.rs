//! One connection's way to being admitted. [`tidewater_flow::starts`] has the rules.

use std::{
    cell::{Cell, OnceCell},
    net::IpAddr,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_flow::{
    Ticket, Tuning,
    starts::{self, Waiting},
};

use super::{Progress, Scheduling, Stage};
use crate::{counted::Counted, front::connection::Connection};

pub(crate) struct Start {
    scheduling: Rc<Scheduling>,
    progress: Rc<Progress>,
    ticket: OnceCell<Ticket>,
    /// The tasks that wait for admission. The connection is in line while there are any.
    waiters: Cell<usize>,
    has_begun: Cell<bool>,
    /// A client checks health on the connection that it means to use, so a pause after that is no
    /// sign of a start elsewhere.
    has_checked_health: Cell<bool>,
    has_watched_health: Cell<bool>,
    /// When a client that waited for its greeting got it.
    greeted_at: Cell<Option<Instant>>,
}

/// Runs when a wait ends or is cancelled.
struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Start {
    pub fn new(scheduling: Rc<Scheduling>) -> Self {
        Self {
            scheduling,
            progress: Rc::default(),
            ticket: OnceCell::new(),
            waiters: Cell::new(0),
            has_begun: Cell::new(false),
            has_checked_health: Cell::new(false),
            has_watched_health: Cell::new(false),
            greeted_at: Cell::new(None),
        }
    }

    /// Lets the scheduler see how the connection's packets fare.
    pub fn attach(&self, connection: &Rc<Connection>) {
        self.progress.connection.replace(Rc::downgrade(connection));
    }

    pub async fn turn_for_handshake(&self, address: IpAddr) {
        let client = Rc::clone(&self.progress);
        let ticket = (self.scheduling.to_join().handshakes).join(address, client, Instant::now());
        let _leave = OnDrop(|| drop(self.scheduling.flow().handshakes.leave(address, ticket)));
        self.progress.changed.notified().await;
    }

    pub async fn turn_for_greeting(&self) {
        let _place = self.stand_in_line(Waiting::ForGreeting);
        self.progress.changed.notified().await;
        self.greeted_at.set(Some(Instant::now()));
    }

    /// Whether the client waited for its greeting or checked health, before it called.
    pub fn has_tested_node(&self) -> bool {
        self.has_checked_health.get()
            || self.has_watched_health.get()
            || self.greeted_at.get().is_some()
    }

    /// Whether a call that comes now was waiting for the greeting, and so found no other node.
    pub fn has_no_choice(&self) -> bool {
        (self.greeted_at.get()).is_some_and(|at| at.elapsed() <= Tuning::DEFAULT.quiet)
    }

    pub fn has_queued_before(&self, time: Instant) -> bool {
        (self.ticket.get()).is_some_and(|ticket| !ticket.age(time).is_zero())
    }

    /// Takes back the admission of a client that is still starting, and says whether it is. A young
    /// connection counts even if it is quiet, since its client may be waiting for another node.
    pub fn withdraw_if_starting(&self) -> bool {
        let is_young = |ticket: &Ticket| ticket.age(Instant::now()) < Tuning::DEFAULT.longest_start;
        let is_starting =
            self.end() || self.is_in_line() || self.ticket.get().is_some_and(is_young);
        if is_starting && self.is_admitted() {
            self.progress.reach(Stage::Greeted(Instant::now()));
        }
        is_starting
    }

    /// Probes never have, on a node that cannot serve.
    pub fn has_queued(&self) -> bool {
        self.ticket.get().is_some()
    }

    /// Notes a call that needs admission. If it lacks that, it must wait for [`Start::turn_for_call`].
    pub fn admits_call(&self) -> bool {
        self.progress.has_called.set(true);
        self.is_admitted()
    }

    pub fn is_admitted(&self) -> bool {
        self.progress.stage.get() == Stage::Admitted
    }

    /// It takes no place in the window.
    pub fn admit_out_of_turn(&self) {
        self.leave();
        self.progress.reach(Stage::Admitted);
    }

    /// Waits until the connection is admitted, or is told how long to stay away.
    pub async fn turn_for_call(&self, asks_for_lease: bool) -> Result<(), Duration> {
        if let Stage::Greeted(at) = self.progress.stage.get()
            && !self.has_checked_health.get()
            && starts::shows_a_start_elsewhere(&Tuning::DEFAULT, at.elapsed(), asks_for_lease)
        {
            self.has_begun.set(true);
        }
        let mut place = None;
        loop {
            match self.progress.stage.get() {
                Stage::Admitted => return Ok(()),
                Stage::SentAway(wait) => return Err(wait),
                _ => place.get_or_insert_with(|| self.stand_in_line(self.line_for_calls())),
            };
            self.progress.changed.notified().await;
        }
    }

    /// Returns when a call that waits for its turn had better be refused, so that its client tries
    /// another node. One that knows no other comes back to its place.
    pub async fn outwait_patience(&self) {
        loop {
            tokio::time::sleep(Tuning::DEFAULT.patience).await;
            if self.scheduling.flow().starts.is_outdone() {
                return;
            }
        }
    }

    /// A client with a session is not new, whatever its connection is. It resumes its watches and
    /// its renewals together and either may arrive first, so calls that already wait move up too.
    pub fn note_renewal(&self) {
        self.has_begun.set(true);
        if self.is_in_line() {
            self.join(Waiting::Begun);
        }
    }

    /// Whether the connection's session should try another node's line. Ask just after a renewal.
    pub fn should_change_lines(&self) -> bool {
        let ticket = self.ticket.get().filter(|_| self.is_in_line());
        ticket
            .is_some_and(|&it| (self.scheduling.flow().starts).sends_session_on(it, Instant::now()))
    }

    pub fn note_health_check(&self) {
        self.has_checked_health.set(true);
        if !self.is_in_line() || self.has_begun.get() {
            return;
        }
        let retry_after = self.scheduling.flow().retry_after(Instant::now());
        if let Some(wait) = retry_after {
            self.leave();
            self.progress.reach(Stage::SentAway(wait));
        }
    }

    pub fn note_health_watch(&self) {
        self.has_watched_health.set(true);
    }

    pub fn note_heard(&self) {
        self.progress.was_heard.set(true);
    }

    /// Frees the connection's place, and says whether it had one. If a closed connection kept its place
    /// until it counted as quiet, clients that connect for each call would wait behind it.
    pub fn end(&self) -> bool {
        let is_it = |client: &_| Rc::ptr_eq(client, &self.progress);
        let had_place = self.scheduling.flow().starts.end(is_it);
        if had_place {
            self.scheduling.note_room();
        }
        had_place
    }

    /// A client that waits for a reply has not gone quiet.
    pub fn count_unary_call(&self) -> Counted<'_> {
        Counted::among(&self.progress.unary_calls)
    }

    /// For a counted call that is held back for its client's own sake.
    pub fn discount_unary_call(&self) -> impl Drop {
        self.progress.unary_calls.update(|count| count - 1);
        OnDrop(|| self.progress.unary_calls.update(|count| count + 1))
    }

    fn is_in_line(&self) -> bool {
        let stage = self.progress.stage.get();
        self.waiters.get() > 0 && !matches!(stage, Stage::Admitted | Stage::SentAway(_))
    }

    fn line_for_calls(&self) -> Waiting {
        match self.has_begun.get() {
            true => Waiting::Begun,
            false => Waiting::WithCall,
        }
    }

    fn stand_in_line(&self, waiting: Waiting) -> impl Drop {
        self.join(waiting);
        self.waiters.update(|count| count + 1);
        OnDrop(|| {
            self.waiters.update(|count| count - 1);
            if self.waiters.get() == 0 {
                self.leave();
            }
        })
    }

    fn join(&self, waiting: Waiting) {
        let starts = &mut self.scheduling.to_join().starts;
        let ticket = *self.ticket.get_or_init(|| starts.ticket(Instant::now()));
        starts.join(ticket, waiting, Rc::clone(&self.progress));
    }

    fn leave(&self) {
        if let Some(&ticket) = self.ticket.get() {
            self.scheduling.flow().starts.leave(ticket);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_flow::Turn;

    use super::*;

    /// Which of `starts` are admitted, in order.
    fn admitted(starts: &[Start]) -> Vec<usize> {
        let mut turns = Vec::new();
        let (mut flow, now) = (starts[0].scheduling.flow(), Instant::now());
        while flow.pass(now, &mut turns).is_none() {}
        let position = |turn| match turn {
            Turn::Admit(client) => starts.iter().position(|s| Rc::ptr_eq(&s.progress, &client)),
            _ => None,
        };
        turns.into_iter().filter_map(position).collect()
    }

    fn starts<const N: usize>() -> [Start; N] {
        let scheduling = Rc::new(Scheduling::new());
        [(); N].map(|()| Start::new(Rc::clone(&scheduling)))
    }

    fn call(start: &Start) -> impl Future<Output = Result<(), Duration>> + Unpin {
        let mut call = Box::pin(start.turn_for_call(false));
        assert_eq!((&mut call).now_or_never(), None);
        call
    }

    #[test]
    fn a_client_that_renews_goes_first_whichever_of_its_calls_came_first() {
        let starts = starts::<3>();
        starts[2].note_renewal();
        let _calls = starts.each_ref().map(call);
        starts[1].note_renewal();
        assert_eq!(admitted(&starts), [1, 2, 0]);
    }

    #[test]
    fn a_client_is_in_line_until_its_last_call_is_cancelled_and_comes_back_to_its_place() {
        let starts = starts::<4>();
        let [repeated, first_of_two, cancelled, _last] = starts.each_ref().map(call);
        let _second_of_two = call(&starts[1]);
        drop((repeated, first_of_two, cancelled));
        let _repeated = call(&starts[0]);
        assert_eq!(admitted(&starts), [0, 1, 3]);
    }

    #[test]
    fn a_call_long_after_the_greeting_goes_first_unless_its_client_checked_health_here() {
        let starts = starts::<3>();
        let greeted = Stage::Greeted(Instant::now() - 2 * Tuning::DEFAULT.quiet);
        starts[1..]
            .iter()
            .for_each(|one| one.progress.reach(greeted));
        starts[1].note_health_check();
        let _calls = starts.each_ref().map(call);
        assert_eq!(admitted(&starts), [2, 0, 1]);
    }

    #[test]
    fn a_connection_that_closes_gives_its_place_to_the_next_at_once() {
        const WINDOW: usize = Tuning::DEFAULT.usual_window;
        let starts = starts::<{ WINDOW + 2 }>();
        let _calls = starts.each_ref().map(call);
        assert_eq!(admitted(&starts).len(), WINDOW);
        starts[WINDOW + 1].end();
        assert_eq!(admitted(&starts), [0; 0]);
        starts[3].end();
        assert_eq!(admitted(&starts), [WINDOW]);
    }

    #[test]
    fn every_call_of_a_client_that_is_sent_away_gets_the_one_time() {
        let ([start], wait) = (starts(), Duration::from_secs(3));
        let calls = [call(&start), call(&start)];
        start.progress.reach(Stage::SentAway(wait));
        assert_eq!(calls.map(FutureExt::now_or_never), [Some(Err(wait)); 2]);
    }
}
