//! Random chains of restores, imports and takeovers, each from any file that exists by then.

use std::time::Duration;

use proptest::{prelude::*, sample::Index};
use tidewater_state::{Builder, Op, Record, RevisionClock, State, Unsettled};
use tidewater_wire::{LeaseId, Revision, pb};

use crate::store::{Store, put, reload};

const START: Duration = Duration::from_secs(1_800_000_000);

#[derive(Clone, Debug)]
enum Step {
    Pass(Duration),
    /// A client takes a lease, and renews it for as long as the cluster lives. A lease without a key
    /// stands for a lock that only the lost members knew of.
    Hold {
        ttl: i64,
        has_key: bool,
    },
    BackUp,
    Succeed {
        /// `None` is a takeover. The first file may have no epoch, like a snapshot of etcd.
        file: Option<Index>,
        /// How far ahead of the clock a new `--min-revision` is.
        floor_lead: Option<i64>,
        until_start: Duration,
    },
}

/// A state, and the truth about the holders and the floor that it has been told of.
#[derive(Clone, Default)]
struct File {
    state: State,
    longest_ttl: Duration,
    /// Until when a holder of a cluster that has ended may still be at work.
    held_until: Duration,
    floor: i64,
}

struct Chain {
    now: Duration,
    live: File,
    files: Vec<File>,
    last_token: Revision,
}

impl Chain {
    fn take(&mut self, step: Step) {
        match step {
            Step::Pass(time) => {
                self.now += time;
                self.live.state.advance_clock(time);
            }
            Step::Hold { ttl, has_key } => self.hold(ttl, has_key),
            Step::BackUp => self.files.push(self.live.clone()),
            Step::Succeed {
                file,
                floor_lead,
                until_start,
            } => {
                self.succeed(file, floor_lead);
                self.now += until_start;
                self.live.state.skip_towards(self.now);
                self.hold(5, true);
            }
        }
    }

    fn hold(&mut self, ttl: i64, has_key: bool) {
        let mut store = Store {
            state: self.live.state.clone(),
            ..Store::default()
        };
        let mut lease = 0;
        if let Ok(grant) = store.grant(0, ttl) {
            assert!(
                self.now >= self.live.held_until,
                "a known holder was overlapped"
            );
            self.live.longest_ttl = (self.live.longest_ttl).max(Duration::from_secs(ttl as u64));
            lease = if has_key { grant.id } else { 0 };
        }
        let key = format!("lock/{}", store.state.revision());
        let token = store.apply(Op::Put(put(&key, "", lease))).unwrap().revision;
        assert!(token > self.last_token, "a token fell");
        (self.last_token, self.live.state) = (token, store.state);
    }

    fn succeed(&mut self, file: Option<Index>, floor_lead: Option<i64>) {
        for ended in self.files.iter_mut().chain([&mut self.live]) {
            let ttl = std::mem::take(&mut ended.longest_ttl);
            ended.held_until = ended.held_until.max(self.now + ttl);
        }
        self.now += Duration::from_secs(1);
        let source = file.map_or(&self.live, |it| it.get(&self.files)).clone();
        let clock = RevisionClock::Short.revision_at(self.now).0;
        let inheritance = source.state.inheritance();
        let mut floor = floor_lead
            .map_or(0, |lead| clock + lead)
            .max(self.live.floor);
        // The manual has the operator repeat a floor that the file does not know.
        let given = (floor > source.floor).then_some(Revision(floor));
        let mut settled = inheritance.settle(self.now, given, None);
        if let Err(Unsettled::FloorPassed(advised)) = settled {
            (floor, settled) = (advised.0, inheritance.settle(self.now, Some(advised), None));
        }
        let beginning = settled.unwrap();
        let mut builder = Builder::from(source.state.clone());
        builder.skip_to(beginning.jump);
        builder.date_epoch(self.now);
        builder.hold_grants(beginning.hold);
        builder.end_sessions(&source.state, |id| {
            LeaseId(id.0 ^ self.now.as_micros() as i64)
        });
        self.live = File {
            state: reload(&builder.finish()),
            floor,
            ..source
        };
    }
}

fn steps() -> impl Strategy<Value = Step> {
    let time = || prop_oneof![0..3_000_u64, 0..200_000_u64].prop_map(Duration::from_millis);
    let lead = prop_oneof![
        8 => -10_000_000..20_000_000_i64,
        1 => Just(985_000_000_000_000),
        1 => Just(2_000_000_000_000_000),
    ];
    prop_oneof![
        time().prop_map(Step::Pass),
        (2..600_i64, any::<bool>()).prop_map(|(ttl, has_key)| Step::Hold { ttl, has_key }),
        Just(Step::BackUp),
        (
            any::<Option<Index>>(),
            prop::option::weighted(0.2, lead),
            time()
        )
            .prop_map(|(file, floor_lead, until_start)| Step::Succeed {
                file,
                floor_lead,
                until_start
            }),
    ]
}

proptest! {
    #[test]
    fn tokens_rise_and_no_known_holder_is_overlapped(
        lead in prop::option::of(0..10_000_000_i64),
        steps in prop::collection::vec(steps(), 1..40),
    ) {
        // An earlier release could leave a lead so short that the clock soon passes it.
        let mut builder = Builder::default();
        if let Some(lead) = lead {
            builder.begin_epoch(Revision(RevisionClock::Short.revision_at(START).0 + lead));
            builder.date_epoch(START);
        }
        let first = File { state: builder.finish(), ..File::default() };
        let mut chain = Chain {
            now: START,
            live: first.clone(),
            files: vec![first],
            last_token: Revision(0),
        };
        steps.into_iter().for_each(|step| chain.take(step));
    }
}

#[test]
fn an_imported_lock_counts_towards_later_holds_after_it_is_released() {
    for (key, ttl, expected) in [("job", 300, 300), ("job/2a", 900, 600), ("data", 900, 60)] {
        let (mut builder, lease, at) = (Builder::default(), LeaseId(0x2a), Revision(2));
        builder.replay(Record::new(key.as_bytes(), b"", at, at, 1, lease));
        builder.set_leases([(lease, ttl)]);
        builder.note_possible_locks();
        let mut store = Store {
            state: builder.finish(),
            ..Store::default()
        };
        let revoke = pb::LeaseRevokeRequest { id: lease.0 };
        store.apply(Op::LeaseRevoke(revoke)).unwrap();
        let hold = reload(&store.state).inheritance().default_hold().unwrap();
        assert_eq!(hold, Duration::from_secs(expected), "{key}");
    }
}
