//! A node's way of applying entries, against an oracle that takes one command and one lease at a time.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tidewater_state::{
    BatchSizes, Caller, Command, Job, NoWorkers, Op, ParallelWriter, Proposal, Reply, Rules, State,
    Sweep, Workers, has,
};
use tidewater_wire::{
    Revision, Status,
    pb::{self, compare::TargetUnion, request_op::Request},
};

use crate::{
    random_log::{Entry, RandomLog},
    store::{Store, put, reload, txn},
    tenants::grant,
};

const ENTRIES: usize = 60;

type Answer = Result<(Revision, Bytes), Status>;

fn apply_one_by_one(
    store: &mut Store,
    entry: &Entry,
    want_reply: bool,
) -> Vec<Result<Reply, Status>> {
    let (Store { state, history, .. }, terms) = (store, entry.proposal.terms());
    begin(state, entry);
    let commands = entry.proposal.commands.iter().cloned();
    let replies =
        (commands.map(|command| state.apply(command, terms, want_reply, history))).collect();
    while state.expire_next(history) {}
    replies
}

/// Runs the jobs one after another in a random order, or each on a thread of its own.
struct TestWorkers {
    threads: usize,
    random: Option<RefCell<Xoshiro256PlusPlus>>,
    shared_runs: Arc<AtomicUsize>,
}

impl Workers for TestWorkers {
    fn threads(&self) -> usize {
        self.threads
    }

    fn run(&self, mut jobs: Vec<Job<'_>>) {
        self.shared_runs.fetch_add((jobs.len() > 1).into(), Relaxed);
        match &self.random {
            Some(random) => {
                jobs.shuffle(&mut *random.borrow_mut());
                NoWorkers.run(jobs);
            }
            None => thread::scope(|scope| jobs.into_iter().for_each(|job| drop(scope.spawn(job)))),
        }
    }
}

fn random_writer(seed: u64, shared_runs: Arc<AtomicUsize>) -> ParallelWriter {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let sizes = BatchSizes {
        min_keys: 1 << random.random_range(0..5),
        max_keys: 1 << random.random_range(4..12),
        job_keys: 1 << random.random_range(0..4),
    };
    let workers = TestWorkers {
        threads: random.random_range(1..=8),
        random: (!seed.is_multiple_of(50)).then(|| random.into()),
        shared_runs,
    };
    ParallelWriter::new(workers, sizes)
}

fn apply_as_a_node(
    writer: &mut ParallelWriter,
    store: &mut Store,
    entry: &Entry,
    want_reply: bool,
) -> Vec<Result<Reply, Status>> {
    let (Store { state, history, .. }, terms) = (store, entry.proposal.terms());
    begin(state, entry);
    let (commands, mut replies, mut sweep) = (&entry.proposal.commands, Vec::new(), None);
    for (at, command) in commands.iter().enumerate() {
        writer.look_ahead(state, commands[at..].iter());
        replies.push(writer.apply(
            state,
            command.clone(),
            terms,
            want_reply,
            history,
            &mut sweep,
        ));
        history.extend(sweep.take().iter().flat_map(Sweep::changes));
    }
    let mut changes = Vec::new();
    writer.flush(state, &mut changes);
    loop {
        let expired =
            writer.expire_some(state, &mut changes, &mut sweep, |all| history.extend(all));
        history.append(&mut changes);
        history.extend(sweep.take().iter().flat_map(Sweep::changes));
        if expired.leases == 0 {
            return replies;
        }
    }
}

fn begin(state: &mut State, entry: &Entry) {
    // From format 7 on, some entries have grace.
    let has_grace = entry.proposal.rules >= Rules::Format7
        && entry.proposal.slack.as_millis().is_multiple_of(5);
    state.pass_time(entry.advance, 3 * entry.advance * u32::from(has_grace));
    for lease in &entry.proposal.renewals {
        state.renew(*lease, entry.proposal.terms());
    }
}

fn answers(store: &Store, replies: Vec<Result<Reply, Status>>) -> Vec<Answer> {
    let answer = |reply: Reply| Ok((reply.revision, reply.finish(store)?.into_bytes()));
    (replies.into_iter().map(|reply| reply.and_then(answer))).collect()
}

fn compare(seed: u64, mut writer: ParallelWriter) {
    let mut log = RandomLog::new(seed);
    let (mut oracle, mut node) = (Store::default(), Store::default());
    let (mut entry, mut snapshots) = (log.setup(), Vec::new());
    for number in 0..ENTRIES {
        let (place, want_reply) = (format!("seed {seed}, entry {number}"), number % 3 > 0);
        let replies = apply_one_by_one(&mut oracle, &entry, want_reply);
        let expected = answers(&oracle, replies);
        let replies = apply_as_a_node(&mut writer, &mut node, &entry, want_reply);
        let pairs = answers(&node, replies).into_iter().zip(expected);
        for ((answer, expected), command) in pairs.zip(&entry.proposal.commands) {
            assert_eq!(answer, expected, "{place}: {command:?}");
            if let (Op::LeaseGrant(_), Ok((_, body))) = (&command.op, answer) {
                let granted: pb::LeaseGrantResponse = prost::Message::decode(body).unwrap();
                log.note_granted(granted.id);
            }
        }
        let [found, expected] = [&mut node, &mut oracle].map(|Store { state, history, .. }| {
            let effort = state.take_effort();
            let sums = (
                state.hash(),
                state.live_bytes(),
                effort.keys,
                effort.kept_bytes,
            );
            (sums, state.limit_uses(), std::mem::take(history))
        });
        assert!(
            found == expected,
            "{place}: the states or their changes differ"
        );
        // Later entries must copy what a snapshot shares.
        snapshots.extend((number % 10 == 9).then(|| (node.state.clone(), oracle.state.clone())));
        entry = log.next(&oracle.state);
    }
    for (found, expected) in snapshots {
        assert_eq!(
            reload(&found).limit_uses(),
            found.limit_uses(),
            "seed {seed}"
        );
        assert!(
            found.into_chunks().eq(expected.into_chunks()),
            "seed {seed}: checkpoints differ"
        );
    }
}

/// `DIFFERENTIAL_SEEDS=20000` makes a longer search.
#[test]
fn a_node_gives_the_replies_history_and_hashes_of_a_serial_oracle() {
    let seeds = std::env::var("DIFFERENTIAL_SEEDS").map_or(200, |count| count.parse().unwrap());
    let shared_runs = Arc::<AtomicUsize>::default();
    (0..seeds).for_each(|seed| compare(seed, random_writer(seed, shared_runs.clone())));
    assert!(
        shared_runs.load(Relaxed) > seeds as usize * ENTRIES,
        "too little was done in parallel"
    );
}

/// Applies entries of users' commands in both ways. Returns whether the last command was refused.
fn is_last_refused(entries: &[&[(&str, Op)]]) -> bool {
    let entry = |commands: &&[(&str, Op)]| {
        let commands = commands.iter().cloned().map(|(user, op)| Command {
            caller: Caller::Certificate { user: user.into() },
            op,
        });
        let proposal = Proposal {
            commands: commands.collect(),
            rules: Rules::Format4,
            ..Proposal::default()
        };
        Entry {
            advance: Default::default(),
            proposal,
        }
    };
    let workers = TestWorkers {
        threads: 2,
        random: None,
        shared_runs: Arc::default(),
    };
    let mut writer = ParallelWriter::new(
        workers,
        BatchSizes {
            min_keys: 1,
            ..BatchSizes::default()
        },
    );
    let (mut oracle, mut node, mut expected) = (Store::default(), Store::default(), Vec::new());
    let setup = RandomLog::new(0).with_auth().setup();
    for entry in [setup].into_iter().chain(entries.iter().map(entry)) {
        let replies = apply_one_by_one(&mut oracle, &entry, true);
        expected = answers(&oracle, replies);
        let replies = apply_as_a_node(&mut writer, &mut node, &entry, true);
        assert_eq!(answers(&node, replies), expected);
    }
    assert!(node.state.into_chunks().eq(oracle.state.into_chunks()));
    expected.last().unwrap().is_err()
}

#[test]
fn a_lease_that_a_queued_put_empties_is_guarded_by_its_grantee_again() {
    let write = |key, lease| Op::Put(put(key, "", lease));
    let lease = (1 << 60) + 1;
    // Ann has used her lease, which now has only a key that Bob may write.
    let before = [
        ("ann", grant(0, 5)),
        ("ann", write("a", lease)),
        ("all", write("c", lease)),
        ("all", write("a", 0)),
    ];
    let joins = ("bob", write("d", lease));
    assert!(!is_last_refused(&[&before, std::slice::from_ref(&joins)]));
    assert!(is_last_refused(&[
        &before,
        &[("bob", write("c", 0)), joins]
    ]));
}

#[test]
fn a_corrupt_store_queues_no_put() {
    let alarm = Op::Alarm(pb::AlarmRequest {
        action: pb::alarm_request::AlarmAction::Activate.into(),
        member_id: 1,
        alarm: pb::AlarmType::Corrupt.into(),
    });
    assert!(is_last_refused(&[
        &[("root", alarm)],
        &[("all", Op::Put(put("a", "", 0)))]
    ]));
}

/// Checkpoints hold the longest TTL under which a conditional put has created a key.
#[test]
fn a_key_that_a_queued_put_creates_is_not_taken_for_a_new_lock() {
    let overwrite = Op::Txn(pb::TxnRequest {
        compare: vec![has("b".into(), TargetUnion::CreateRevision(0))],
        ..txn([Request::RequestPut(put("a", "", 1))], [])
    });
    let ops = [grant(1, 60), Op::Put(put("a", "", 0)), overwrite];
    assert!(!is_last_refused(&[&ops.map(|op| ("all", op))]));
}
