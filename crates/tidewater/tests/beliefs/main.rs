//! Drives the client library and the commands, as real processes, through kills, pauses, cuts, an
//! outage and a restore, and checks what each holder and view believed against the truth.
//!
//! It has no test harness, because it also plays its own children. `BELIEFS_ROUNDS=20` repeats the
//! faults. With `BELIEFS_SUBJECT` set, they strike that program instead.

mod fleet;
mod record;
#[path = "../processes/library/relay.rs"]
mod relay;
#[allow(dead_code)]
#[path = "../processes/shortcuts.rs"]
mod shortcuts;
mod subjects;
#[allow(dead_code)]
#[path = "../processes/support.rs"]
mod support;

use std::{
    env,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::sys::signal::Signal;
use tidewater_client::{Client, KeyRange, Operation, Txn, wire::pb::response_op::Response};
use tokio::{runtime::Runtime, time::sleep};

use crate::{
    fleet::{Kind, Member, SUBJECT},
    record::{Belief, Facts, LEADER, Record, TTL, Time, Truth, now},
    subjects::{ELECTION, SERVICE, STEP},
    support::{PATIENCE, TestCluster},
};

const NAME: &str = "beliefs";
/// Long enough for a view that says nothing to be caught.
const FAULT_LASTS: Duration = Duration::from_millis(4500);

fn main() {
    let args: Vec<_> = env::args().skip(1).collect();
    let args: Vec<_> = args.iter().map(String::as_str).collect();
    let mut filters = args.iter().filter(|arg| !arg.starts_with('-')).peekable();
    let is_skipping = args.contains(&"--skip");
    match args[..] {
        ["--play", "job"] => Runtime::new().unwrap().block_on(subjects::job()),
        ["--play", name] => Runtime::new().unwrap().block_on(subjects::service(name)),
        ["--join", name] => Runtime::new()
            .unwrap()
            .block_on(subjects::joined_service(name)),
        _ if args.contains(&"--list") => println!("{NAME}: test"),
        _ if filters.peek().is_none() || filters.any(|f| NAME.contains(f)) != is_skipping => {
            let victims: &[Kind] = match env::var_os(SUBJECT) {
                Some(_) => &[Kind::Foreign],
                None => &[Kind::Library, Kind::Elect, Kind::Joined],
            };
            // Each trial needs one core.
            for victims in victims.chunks(thread::available_parallelism().unwrap().get()) {
                thread::scope(|scope| {
                    for &victim in victims {
                        scope.spawn(move || Runtime::new().unwrap().block_on(run(victim)));
                    }
                });
            }
        }
        _ => {}
    }
}

/// Every fault strikes while a contender of the kind `victim` leads.
async fn run(victim: Kind) {
    let rounds = env::var("BELIEFS_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let mut trial = Trial::start(victim).await;
    for _ in 0..rounds {
        let holder = trial.settle("the start").await;
        let backup = trial.cluster.dir().join("backup");
        let backup = backup.to_str().unwrap();
        trial.cluster.run(&["backup", backup, "--overwrite"]);

        trial.members[holder].signal(Signal::SIGKILL);
        trial.await_successor().await;
        let holder = trial.settle("a killed holder").await;

        trial.pause(holder).await;
        let holder = trial.settle("a paused holder").await;

        trial.cut_off(holder).await;
        trial.settle("a cut").await;

        trial.cluster.pause(0).unwrap();
        trial.pass(TTL).await;
        trial.cluster.kill_together(&[0, 1, 2]).unwrap();
        trial.pass(FAULT_LASTS).await;
        trial.cluster.start_all().await;
        let holder = trial.settle("a paused node and an outage").await;

        if matches!(victim, Kind::Joined | Kind::Foreign) {
            trial.compact_behind(holder).await;
            trial.settle("a compaction").await;
        }

        trial.restore(backup).await;
        trial.settle("a restore").await;
    }
    trial.members.clear();
    let summary = trial.record.lock().unwrap().check();
    println!("{NAME}, {victim:?}: ok: {summary}");
}

struct Trial {
    victim: Kind,
    members: Vec<Member>,
    cluster: TestCluster,
    record: Arc<Mutex<Record>>,
}

impl Trial {
    async fn start(victim: Kind) -> Self {
        let cluster = TestCluster::start(3).await;
        let record = Arc::<Mutex<Record>>::default();
        tokio::spawn(read_the_truth(cluster.client(), record.clone()));
        let contenders = [victim, Kind::Library, Kind::Elect];
        let others = [Kind::Register, Kind::Discover, Kind::Observe];
        let mut members = Vec::new();
        for (index, kind) in contenders.into_iter().chain(others).enumerate() {
            let name = format!("{kind:?}-{index}");
            members.push(Member::start(kind, name, &cluster, record.clone()).await);
        }
        Self {
            victim,
            members,
            cluster,
            record,
        }
    }

    async fn until<T>(&mut self, what: &str, done: impl Fn(&Self, &Record) -> Option<T>) -> T {
        let began = now();
        loop {
            self.members.iter_mut().for_each(Member::tend);
            {
                let record = self.record.lock().unwrap();
                if let Some(outcome) = done(self, &record) {
                    return outcome;
                }
                if now() > began + PATIENCE {
                    let latest = &record.beliefs[record.beliefs.len().saturating_sub(20)..];
                    let truth = record.truths.last();
                    panic!("{:?}: waited for {what}: {truth:?} {latest:?}", self.victim);
                }
            }
            sleep(STEP).await;
        }
    }

    async fn pass(&mut self, time: Duration) {
        let end = now() + time;
        self.until("time", |_, _| (now() > end).then_some(())).await;
    }

    /// Waits until a victim leads and writes, and every view is right again. Returns that leader.
    async fn settle(&mut self, after: &str) -> usize {
        loop {
            let since = now();
            let calm = |trial: &Self, record: &Record| trial.calm_holder(record, since);
            let holder = self.until(&format!("calm after {after}"), calm).await;
            if self.members[holder].kind == self.victim {
                return holder;
            }
            // As in a deploy.
            self.members[holder].signal(Signal::SIGTERM);
            self.await_successor().await;
        }
    }

    fn calm_holder(&self, record: &Record, since: Time) -> Option<usize> {
        let truth = &record.truths.last().filter(|t| t.sent > since)?.facts;
        let latest = || record.beliefs.iter().rev();
        for member in &self.members {
            for wanted in member.scopes() {
                let shown = latest().find_map(|(who, belief)| match belief {
                    Belief::Showed { scope, at, facts }
                        if (who, scope) == (&member.name, &wanted) =>
                    {
                        Some(facts.as_ref().filter(|_| *at > since))
                    }
                    _ => None,
                });
                (*shown?? == wanted.select(truth)).then_some(())?;
            }
        }
        let leader: i64 = truth.get(LEADER)?.parse().unwrap();
        let (holder, _) = latest().find(|(_, belief)| {
            matches!(*belief, Belief::Wrote { token, sent, revision: Some(_) }
                if token == leader && sent > since)
        })?;
        self.members
            .iter()
            .position(|member| member.name == *holder)
    }

    async fn await_successor(&mut self) {
        let newest = |record: &Record| {
            let tokens = record
                .beliefs
                .iter()
                .filter_map(|(_, belief)| match belief {
                    Belief::Acted { token, .. } => Some(*token),
                    _ => None,
                });
            tokens.max()
        };
        let former = newest(&self.record.lock().unwrap());
        self.until("a successor", |_, record| {
            (newest(record) > former).then_some(())
        })
        .await;
    }

    /// A paused command gets no excuse: its job's supervisor still runs.
    async fn pause(&mut self, holder: usize) {
        self.members[holder].signal(Signal::SIGSTOP);
        self.await_successor().await;
        if self.victim != Kind::Elect {
            let name = self.members[holder].name.clone();
            self.record.lock().unwrap().resumed.push((name, now()));
        }
        self.members[holder].signal(Signal::SIGCONT);
    }

    /// Cuts off the holder and every command that shows something, and changes what they show.
    async fn cut_off(&mut self, holder: usize) {
        for (index, member) in self.members.iter().enumerate() {
            if index == holder || !member.kind.is_contender() {
                member.relay.cut();
            }
        }
        let key = format!("/services/{SERVICE}/newcomer");
        let client = self.cluster.client();
        client.put(key, format!("{:?}", now())).await.unwrap();
        let changed = now();
        self.await_successor().await;
        self.pass((changed + FAULT_LASTS).saturating_sub(now()))
            .await;
        self.members.iter().for_each(|member| member.relay.heal());
    }

    /// Breaks the holder's connection, and compacts away a change before it can resume.
    async fn compact_behind(&mut self, holder: usize) {
        self.members[holder].relay.cut();
        self.cluster.kill_together(&[0, 1, 2]).unwrap();
        self.cluster.start_all().await;
        let (client, key) = (self.cluster.client(), format!("/services/{SERVICE}/missed"));
        client.put(key, format!("{:?}", now())).await.unwrap();
        shortcuts::compact(&client, client.put("later", "").await.unwrap()).await;
        self.members[holder].relay.heal();
    }

    async fn restore(&mut self, backup: &str) {
        self.cluster.kill_together(&[0, 1, 2]).unwrap();
        for node in self.cluster.nodes() {
            self.cluster.wipe(node).unwrap();
        }
        let epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        let epoch = format!("--epoch={}", epoch.as_secs());
        let hold = format!("--hold-grants={}", TTL.as_secs());
        shortcuts::found(&self.cluster, &["restore", backup, &epoch, &hold]);
        self.cluster.start_all().await;
    }
}

async fn read_the_truth(client: Client, record: Arc<Mutex<Record>>) {
    let (client, root) = (client.with_timeout(TTL), format!("/services/{SERVICE}/"));
    let under = |prefix: String| Operation::get(KeyRange::prefix(prefix.into()));
    let read = Txn::new()
        .then(under(format!("{ELECTION}/")))
        .then(under(root.clone()));
    loop {
        sleep(STEP).await;
        let sent = now();
        let Ok(reply) = client.txn(read.clone()).await else {
            continue;
        };
        let mut ranges = reply.responses.into_iter().map(|op| match op.response {
            Some(Response::ResponseRange(range)) => range.kvs.into_iter(),
            other => panic!("{other:?}"),
        });
        let leader = ranges.next().unwrap().map(|kv| kv.create_revision).min();
        let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
        let instances = ranges.next().unwrap();
        let mut facts: Facts = instances
            .map(|kv| (text(&kv.key[root.len()..]), text(&kv.value)))
            .collect();
        facts.extend(leader.map(|token| (LEADER.into(), token.to_string())));
        record.lock().unwrap().truths.push(Truth {
            sent,
            answered: now(),
            facts,
        });
    }
}
