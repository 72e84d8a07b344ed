//! The child processes, each on a path of its own to the cluster, and the reading of their output.

use std::{
    env,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex},
    thread,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tidewater_cluster::{Cluster, die_with_parent};

use crate::{
    record::{Belief, Facts, LEADER, Record, Scope, TTL, now},
    relay::Relay,
    subjects::{ELECTION, SERVICE},
    support::tidewater,
};

/// Names a program like `tests/go/cmd/believer`.
pub const SUBJECT: &str = "BELIEFS_SUBJECT";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// [`crate::subjects::service`].
    Library,
    /// The same through `join`: [`crate::subjects::joined_service`].
    Joined,
    /// The same in another language: the program in [`SUBJECT`].
    Foreign,
    /// `tidewater elect` around a shell around [`crate::subjects::job`].
    Elect,
    Register,
    Discover,
    Observe,
}

impl Kind {
    pub fn is_contender(self) -> bool {
        matches!(
            self,
            Self::Library | Self::Joined | Self::Foreign | Self::Elect
        )
    }
}

/// One place in the fleet. A contender is started again when it exits, as a supervisor would.
pub struct Member {
    pub kind: Kind,
    pub name: String,
    pub relay: Relay,
    child: Child,
    record: Arc<Mutex<Record>>,
    /// What a command that shows something has printed so far.
    display: Arc<Mutex<Display>>,
}

#[derive(Default)]
struct Display {
    facts: Facts,
    is_sure: bool,
    is_stale: bool,
}

impl Member {
    pub async fn start(
        kind: Kind,
        name: String,
        cluster: &Cluster,
        record: Arc<Mutex<Record>>,
    ) -> Self {
        let relay = Relay::to(cluster).await;
        let mut member = Self {
            child: spawn(kind, &name, &relay),
            kind,
            name,
            relay,
            record,
            display: Arc::default(),
        };
        member.read_output();
        member
    }

    fn read_output(&mut self) {
        let lines = BufReader::new(self.child.stdout.take().unwrap()).lines();
        let (kind, name) = (self.kind, self.name.clone());
        let (record, display) = (self.record.clone(), self.display.clone());
        thread::spawn(move || {
            for line in lines.map(Result::unwrap) {
                if kind.is_contender() {
                    let belief = serde_json::from_str(&line).unwrap();
                    record.lock().unwrap().beliefs.push((name.clone(), belief));
                } else {
                    display.lock().unwrap().read(&name, &line);
                }
            }
        });
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id().cast_signed()), signal).unwrap();
    }

    pub fn scopes(&self) -> Vec<Scope> {
        let own = Scope::Instance(self.name.clone());
        match self.kind {
            Kind::Library | Kind::Joined | Kind::Foreign => {
                vec![Scope::Leader, Scope::Instances, own]
            }
            Kind::Elect => Vec::new(),
            Kind::Register => vec![own],
            Kind::Discover => vec![Scope::Instances],
            Kind::Observe => vec![Scope::Leader],
        }
    }

    /// Restarts a contender that has exited, and records what any other command now shows.
    pub fn tend(&mut self) {
        let exit = self.child.try_wait().unwrap();
        if self.kind.is_contender() {
            if let Some(exit) = exit {
                // 6 is a lost lock. A signal leaves no code.
                let is_expected = matches!(exit.code(), None | Some(0 | 6));
                assert!(is_expected, "{} ended with {exit}", self.name);
                self.child = spawn(self.kind, &self.name, &self.relay);
                self.read_output();
            }
            return;
        }
        assert_eq!(exit, None, "{} has exited", self.name);
        let (at, display) = (now(), self.display.lock().unwrap());
        let showed = Belief::Showed {
            scope: self.scopes().remove(0),
            at,
            facts: (display.is_sure && !display.is_stale).then(|| display.facts.clone()),
        };
        let beliefs = &mut self.record.lock().unwrap().beliefs;
        beliefs.push((self.name.clone(), showed));
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Display {
    fn read(&mut self, name: &str, line: &str) {
        self.is_sure = true;
        match line.split('\t').collect::<Vec<_>>()[..] {
            ["stale", _age] => self.is_stale = true,
            ["current"] => self.is_stale = false,
            ["up", id, value] => _ = self.facts.insert(id.into(), value.into()),
            ["down", id, _] => _ = self.facts.remove(id),
            ["registered", _] => _ = self.facts.insert(name.into(), name.into()),
            ["in-doubt" | "lost" | "replaced", _] => self.is_sure = false,
            ["no leader"] => self.facts.clear(),
            [token, _value] => _ = self.facts.insert(LEADER.into(), token.into()),
            _ => panic!("{name} printed {line:?}"),
        }
    }
}

fn spawn(kind: Kind, name: &str, relay: &Relay) -> Child {
    let this_program = env::current_exe().unwrap();
    let ttl = format!("--ttl={}", TTL.as_secs());
    let stale_after = format!("--stale-after={}", TTL.as_secs());
    // `timeout` gives the job a process group of its own.
    let script = r#"timeout 1h "$0" --play job; true"#;
    let program = this_program.to_str().unwrap();
    let mut command = match kind {
        Kind::Library | Kind::Joined => {
            let mut command = Command::new(program);
            command.args([
                if kind == Kind::Joined {
                    "--join"
                } else {
                    "--play"
                },
                name,
            ]);
            command
        }
        Kind::Foreign => {
            let mut command = Command::new(env::var_os(SUBJECT).unwrap());
            command.arg(name);
            command
        }
        Kind::Elect => tidewater([
            "elect", ELECTION, name, &ttl, "--", "sh", "-c", script, program,
        ]),
        Kind::Register => tidewater(["register", SERVICE, name, &ttl]),
        Kind::Discover => tidewater(["discover", SERVICE, "--watch", &stale_after]),
        Kind::Observe => tidewater(["elect", ELECTION, "--observe", &stale_after]),
    };
    die_with_parent(&mut command);
    command.env("TIDEWATER_ENDPOINTS", relay.endpoints.join(","));
    command.stdout(Stdio::piped()).spawn().unwrap()
}
