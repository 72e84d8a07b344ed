//! Runs the blocks of commands in one section of `docs/runbook.md`, as they are written there.

use std::{
    collections::{BTreeMap, VecDeque},
    env,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
};

use crate::support::*;

pub const PAGE: &str = include_str!("../../../../../docs/runbook.md");

/// An operator's shell. The test fails if it leaves a block of the section out.
pub struct Operator {
    blocks: VecDeque<&'static str>,
    block: &'static str,
    variables: BTreeMap<&'static str, String>,
    dir: PathBuf,
}

impl Operator {
    pub fn at(heading: &str, cluster: &TestCluster) -> Self {
        let mut sections = PAGE.split("\n## ");
        let section = sections.find(|it| it.starts_with(heading)).unwrap();
        let blocks = section.split("```sh\n").skip(1);
        let programs = Path::new(BINARY).parent().unwrap().display();
        let path = format!("{programs}:{}", env::var("PATH").unwrap());
        let endpoints = cluster.endpoints().join(",");
        Self {
            blocks: blocks.map(|it| it.split_once("```").unwrap().0).collect(),
            block: "",
            variables: [("PATH", path), ("TIDEWATER_ENDPOINTS", endpoints)].into(),
            dir: cluster.dir().into(),
        }
    }

    pub fn set(&mut self, name: &'static str, value: impl ToString) -> &mut Self {
        self.variables.insert(name, value.to_string());
        self
    }

    /// Moves on to the next block.
    pub fn step(&mut self) -> &mut Self {
        self.block = self.blocks.pop_front().expect("another block");
        self
    }

    /// Any script, with this shell's variables.
    pub fn shell(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-euc", script]).current_dir(&self.dir);
        command.env_clear().envs(&self.variables);
        command.stdin(Stdio::null());
        command
    }

    /// The block must succeed.
    pub fn run(&self) -> String {
        succeed(&mut self.shell(self.block))
    }

    /// For a block of one command that keeps running.
    pub fn start(&self) -> Background {
        Background::start(self.shell(&format!("exec {}", self.block)))
    }

    /// Repeats the block until it ends as `succeeds` says, with output that `shows` something.
    pub async fn run_until(&self, succeeds: bool, shows: impl Fn(&str) -> bool) -> String {
        let mut said = String::new();
        eventually(async || {
            let output = self.shell(self.block).output().unwrap();
            said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            eprintln!("$ {}{said}", self.block);
            output.status.success() == succeeds && shows(&said)
        })
        .await;
        said
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        let left = &self.blocks;
        assert!(left.is_empty() || thread::panicking(), "not run: {left:?}");
    }
}

/// What stands under `heading` in the first row of its table.
pub fn first_under<'a>(heading: &str, text: &'a str) -> Option<&'a str> {
    let mut lines = text.lines();
    let column = lines.find_map(|line| line.find(heading))?;
    lines.next()?.get(column..)?.split_whitespace().next()
}
