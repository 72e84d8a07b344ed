//! One connection's way to being admitted. [`tidewater_flow::starts`] has the rules.

use std::{
    cell::{Cell, OnceCell},
    net::IpAddr,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_flow::{
    Tuning,
    starts::{self, Place, Waiting},
};

use super::{Progress, Scheduling, Stage};
use crate::{counted::Counted, front::connection::Connection, resources::placing::Placing};

pub(crate) struct Start {
    scheduling: Rc<Scheduling>,
    progress: Rc<Progress>,
    host: IpAddr,
    place: OnceCell<Place>,
    /// What its first bytes showed.
    brings: Cell<Waiting>,
    has_queued: Cell<bool>,
    /// The tasks that wait for admission. The connection is in line while there are any.
    waiters: Cell<usize>,
    has_begun: Cell<bool>,
    has_renewed: Cell<bool>,
    /// A client checks health on the connection that it means to use, so a pause after that is no
    /// sign of a start elsewhere.
    has_checked_health: Cell<bool>,
    has_watched_health: Cell<bool>,
    has_polled: Cell<bool>,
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
    pub fn new(scheduling: Rc<Scheduling>, host: IpAddr) -> Self {
        Self {
            scheduling,
            progress: Rc::default(),
            host,
            place: OnceCell::new(),
            brings: Cell::new(Waiting::Unknown),
            has_queued: Cell::new(false),
            waiters: Cell::new(0),
            has_begun: Cell::new(false),
            has_renewed: Cell::new(false),
            has_checked_health: Cell::new(false),
            has_watched_health: Cell::new(false),
            has_polled: Cell::new(false),
            greeted_at: Cell::new(None),
        }
    }

    /// Lets the scheduler see how the connection's packets fare.
    pub fn attach(&self, connection: &Rc<Connection>) {
        self.progress.connection.replace(Rc::downgrade(connection));
    }

    /// Waits until the connection is admitted or has a hearing. Unless it is pressing, it first leaves
    /// its client to other nodes for the deference, which counts as time in line.
    pub async fn turn_for_handshake(&self, brings: Waiting, placing: &Placing) {
        self.brings.set(brings);
        if brings != Waiting::Pressing {
            placing.defer(self.place().age(Instant::now())).await;
        }
        let _place = self.stand_in_line(brings);
        self.progress.changed.notified().await;
    }

    /// The client has finished any handshake, and said which protocol it speaks.
    pub fn note_opened(&self) {
        (self.scheduling.to_join().starts).note_opened(|client| self.is(client));
    }

    /// Returns at once if the handshake has had that turn.
    pub async fn turn_for_greeting(&self, placing: &Placing) {
        self.has_queued.set(true);
        if self.progress.stage.get() == Stage::Accepted {
            self.turn_for_handshake(self.brings.get(), placing).await;
            self.note_opened();
        }
        if !self.is_admitted() {
            self.progress.reach(Stage::Greeted(Instant::now()));
        }
        self.greeted_at.set(Some(Instant::now()));
    }

    /// Takes back the turn that the handshake had, from a client whose greeting must wait for the node.
    pub fn start_over(&self) {
        self.end();
        self.progress.reach(Stage::Accepted);
    }

    /// For a client that is greeted without a turn. Its calls will wait for one.
    pub fn greet_unadmitted(&self) {
        self.end();
        self.place();
        self.progress.reach(Stage::Greeted(Instant::now()));
        self.has_queued.set(true);
        self.greeted_at.set(Some(Instant::now()));
    }

    /// How long ago it first stood in any line.
    pub fn age(&self) -> Option<Duration> {
        self.place.get().map(|place| place.age(Instant::now()))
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
        self.has_queued() && (self.place.get()).is_some_and(|place| !place.age(time).is_zero())
    }

    /// Takes back the admission of a client that is still starting, and says whether it is. A young
    /// connection counts even if it is quiet, since its client may be waiting for another node.
    pub fn withdraw_if_starting(&self) -> bool {
        let is_young = |age| age < Tuning::DEFAULT.longest_start;
        let is_starting = self.end() || self.is_in_line() || self.age().is_some_and(is_young);
        if is_starting && self.is_admitted() {
            self.progress.reach(Stage::Greeted(Instant::now()));
        }
        is_starting
    }

    /// Whether it has waited for its greeting or asked for admission. Probes do neither.
    pub fn has_queued(&self) -> bool {
        self.has_queued.get()
    }

    /// Notes a call that needs admission. If it lacks that, it must wait for [`Start::turn_for_call`].
    pub fn admits_call(&self) -> bool {
        self.progress.has_called.set(true);
        self.has_queued.set(true);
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

    /// Whether a call that comes now is the first here of an instance that another node has been serving.
    pub fn shows_a_start_elsewhere(&self, asks_for_lease: bool) -> bool {
        let Stage::Greeted(at) = self.progress.stage.get() else {
            return false;
        };
        self.greeted_at.get().is_some()
            && !(self.has_begun.get() || self.has_checked_health.get())
            && starts::shows_a_start_elsewhere(&Tuning::DEFAULT, at.elapsed(), asks_for_lease)
    }

    /// Waits until the connection is admitted.
    pub async fn turn_for_call(&self, asks_for_lease: bool) {
        self.has_begun
            .update(|has| has || self.shows_a_start_elsewhere(asks_for_lease));
        let mut place = None;
        while !self.is_admitted() {
            place.get_or_insert_with(|| self.stand_in_line(self.line_for_calls()));
            self.progress.changed.notified().await;
        }
    }

    /// A client with a session is not new, whatever its connection is. It resumes its watches and
    /// its renewals together and either may arrive first, so calls that already wait move up too.
    pub fn note_renewal(&self) {
        self.has_renewed.set(true);
        if self.has_begun.replace(true) {
            return;
        }
        if self.is_in_line() {
            self.join(Waiting::Begun);
        } else if !self.progress.has_called.get() {
            (self.scheduling.flow().starts).note_begun(|client| self.is(client));
        }
    }

    /// One that has renewed here may have lost the node where it began.
    pub fn is_served_elsewhere(&self) -> bool {
        self.has_begun.get() && !self.has_renewed.get()
    }

    pub fn note_health_check(&self) {
        self.has_checked_health.set(true);
        self.has_polled.update(|has| has || self.is_in_line());
    }

    /// Whether a newcomer has checked health while its call stood in line. So does a client that uses one
    /// node at a time, and is ready to leave it.
    pub fn has_polled(&self) -> bool {
        self.has_polled.get() && !self.has_begun.get()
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
        let had_place = self.scheduling.flow().starts.end(|client| self.is(client));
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

    pub fn is_in_line(&self) -> bool {
        self.waiters.get() > 0 && !self.is_admitted()
    }

    fn is(&self, client: &Rc<Progress>) -> bool {
        Rc::ptr_eq(client, &self.progress)
    }

    fn place(&self) -> Place {
        let place = || (self.scheduling.flow().starts).place(self.host, Instant::now());
        *self.place.get_or_init(place)
    }

    fn line_for_calls(&self) -> Waiting {
        match self.has_begun.get() {
            true => Waiting::Begun,
            false => Waiting::New,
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
        let (place, client) = (self.place(), Rc::clone(&self.progress));
        (self.scheduling.to_join().starts).join(place, waiting, client);
    }

    fn leave(&self) {
        if let Some(&place) = self.place.get() {
            self.scheduling.flow().starts.leave(place);
        }
    }
}

impl Drop for Start {
    fn drop(&mut self) {
        self.end();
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
        [(); N].map(|()| Start::new(Rc::clone(&scheduling), [127, 0, 0, 1].into()))
    }

    fn call(start: &Start) -> impl Future<Output = ()> + Unpin {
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
        starts[0].place();
        let greeted = Stage::Greeted(Instant::now() - 2 * Tuning::DEFAULT.quiet);
        starts[1..].iter().for_each(|one| {
            one.greet_unadmitted();
            one.progress.reach(greeted)
        });
        starts[1].note_health_check();
        let _calls = starts.each_ref().map(call);
        assert_eq!(admitted(&starts), [2, 0, 1]);
    }

    #[test]
    fn only_a_newcomer_that_checks_health_while_it_waits_has_polled() {
        let starts = starts::<3>();
        starts[0].note_health_check();
        let _calls = starts.each_ref().map(call);
        starts[1].note_health_check();
        starts[2].note_health_check();
        starts[2].note_renewal();
        assert_eq!(
            starts.each_ref().map(Start::has_polled),
            [false, true, false]
        );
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
}
