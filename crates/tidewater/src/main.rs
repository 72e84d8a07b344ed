//! The `tidewater` command: the server, the client commands and the operator's tools.

/// Takes the place of the standard macro in every module. That one panics if nobody reads standard
/// error, and a panic aborts: nothing would be cleaned up, and the exit code would be lost.
macro_rules! eprintln {
    ($($message:tt)*) => {{
        use std::io::Write as _;
        let line = format!($($message)*) + "\n";
        let _ = $crate::output::Stream::Error.write_all(line.as_bytes());
    }};
}

mod allocator_options;
mod commands;
mod connect;
mod exit;
mod freed_memory;
mod health_check;
mod interrupt;
mod job;
mod libc_arenas;
mod output;
mod progress;
mod small_node;
mod static_names;

use std::{env, ffi::OsString, path::Path, process::ExitCode};

use clap::{CommandFactory, Parser};
use commands::{
    Admin, access, assign, backup, cluster, completions, dev, discover, drain, export, fleet,
    found, history, keys, kick, limit, lock, locks, member, moving, profile, push, read_only,
    register, render, resolver, revoke, rotate_secret, status, takeover, top, vouch, watch,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A replicated coordination store that speaks etcd's v3 API.
#[derive(Parser)]
#[command(name = "tidewater", version)]
enum Command {
    /// Run one node
    Serve(tidewater_server::ServeArgs),
    /// Plan a secured cluster: write its certificates and settings
    #[command(subcommand)]
    Cluster(cluster::Cluster),
    /// Let an empty data folder found a new cluster, once
    Init(found::InitArgs),
    /// Rehearse a power blip, or another workload, and check every answer
    Drill(Box<tidewater_drill::DrillArgs>),
    /// Describe the running fleet, without its keys or values, for the drill to play
    Profile(profile::ProfileArgs),
    /// Run a whole cluster on this machine until Ctrl-C
    Dev(dev::DevArgs),
    /// Print a key's value, or the keys under a prefix
    Get(keys::GetArgs),
    /// Set a key
    Put(keys::PutArgs),
    /// Delete a key, or the keys under a prefix
    Del(keys::DelArgs),
    /// Make the keys under a prefix like a folder's files, in one revision
    Apply(push::ApplyArgs),
    /// List the pushes under a prefix, with who made each and why
    Log(push::LogArgs),
    /// Show what a push changed
    Diff(push::DiffArgs),
    /// Undo a push, unless its keys have been edited since
    Revert(push::RevertArgs),
    /// Print every change to a key, or to the keys under a prefix
    Watch(watch::WatchArgs),
    /// Print past changes with their times, and whether keys were deleted, revoked or expired
    History(history::HistoryArgs),
    /// Take a lock or a share of one, and run a command while it is held
    Lock(lock::ShareArgs),
    /// Stand in an election, or observe one
    Elect(lock::ElectArgs),
    /// Divide partitions among workers, and run a command for each of ours
    Assign(assign::AssignArgs),
    /// List an instance of a service while it runs and is healthy
    Register(Box<register::RegisterArgs>),
    /// Print the instances of a service
    Discover(discover::DiscoverArgs),
    /// Take an instance out of service, or put it back
    Drain(drain::DrainArgs),
    /// Answer DNS, HTTP and xDS queries about services and leaders
    Resolver(Box<resolver::ResolverArgs>),
    /// Write files from templates and the store's keys, then check and reload them
    Render(Box<render::RenderArgs>),
    /// Show how many instances are back, which services are empty, and which elections lack a leader
    Fleet(Box<fleet::FleetArgs>),
    /// Show each node's role, lag, sessions, watches and history, or a lock's queue
    Status(status::StatusArgs),
    /// End a session: revoke its lease, which deletes its keys and frees its locks
    Revoke(revoke::RevokeArgs),
    /// Show the busiest clients of the whole cluster, and the space by prefix
    Top(top::TopArgs),
    /// Close a client's connections on every node
    Kick(kick::KickArgs),
    /// List the locks and elections, with who holds each and who waits
    Locks(locks::LocksArgs),
    /// Save a backup, once or continuously, or verify one
    Backup(backup::BackupArgs),
    /// Make a member's data folder from a backup
    Restore(found::RestoreArgs),
    /// Make a member's data folder from an etcd snapshot
    Import(found::ImportArgs),
    /// Follow a running etcd, and take its place without losing a session
    Move(Box<moving::MoveArgs>),
    /// Write a snapshot that etcd can restore
    Export(export::ExportArgs),
    /// Stop or resume writes on the whole cluster, while sessions stay alive
    ReadOnly(Admin<read_only::ReadOnly>),
    /// Add, remove and list members, or move the leadership
    Member(Admin<member::Member>),
    /// Let a node that waits after a reboot go on with a bare majority, on your word for its disk
    Vouch(vouch::VouchArgs),
    /// Found a new cluster from the survivors of one that has lost its majority
    Takeover(Box<takeover::TakeoverArgs>),
    /// Manage users
    User(Admin<access::User>),
    /// Manage roles and their permissions
    Role(Admin<access::Role>),
    /// Apply users and roles from a file, or switch authentication on or off
    Auth(Admin<access::Auth>),
    /// Limit the bytes, writes, leases or watches of a user or a prefix
    Limit(Admin<limit::Limit>),
    /// Replace the secret that signs login tokens, which ends them all
    RotateSecret(rotate_secret::RotateSecretArgs),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    #[command(hide = true)]
    Supervise(job::supervisor::SuperviseArgs),
}

fn main() -> ExitCode {
    libc_arenas::fit_address_space();
    static_names::use_only_built_in_sources();
    tidewater_node::RETURN_FREED_MEMORY.get_or_init(|| freed_memory::return_to_system);
    tidewater_server::RETURN_OLD_MEMORY.get_or_init(|| freed_memory::return_old);
    let code = run(Command::parse_from(arguments())).unwrap_or_else(|error| exit::report(&error));
    output::drain();
    code
}

/// Under the name `etcd` the program is `tidewater serve`, so that etcd's manifests start it.
fn arguments() -> Vec<OsString> {
    let mut arguments = Vec::from_iter(env::args_os());
    let name = arguments.first().and_then(|it| Path::new(it).file_name());
    if name.is_some_and(|name| name == "etcd") {
        arguments.insert(1, "serve".into());
    }
    arguments
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Serve(args) => {
            small_node::restart_with_fewer_arenas();
            tidewater_server::serve(args, &tidewater_edge::Edges).map(|()| ExitCode::SUCCESS)
        }
        Command::Cluster(args) => cluster::run(args),
        Command::Init(args) => found::init(&args),
        Command::Drill(args) => tidewater_drill::run(*args),
        Command::Profile(args) => block_on(profile::run(args)),
        Command::Dev(args) => block_on(dev::run(args)),
        Command::Get(args) => block_on(keys::get(args)),
        Command::Put(args) => block_on(keys::put(args)),
        Command::Del(args) => block_on(keys::del(args)),
        Command::Apply(args) => block_on(push::apply(args)),
        Command::Log(args) => block_on(push::log(args)),
        Command::Diff(args) => block_on(push::diff(args)),
        Command::Revert(args) => block_on(push::revert(args)),
        Command::Watch(args) => block_on(watch::run(args)),
        Command::History(args) => block_on(history::run(args)),
        Command::Lock(args) => block_on(lock::lock(args)),
        Command::Elect(args) => block_on(lock::elect(args)),
        Command::Assign(args) => block_on(assign::run(args)),
        Command::Register(args) => block_on(register::run(*args)),
        Command::Discover(args) => block_on(discover::run(args)),
        Command::Drain(args) => block_on(drain::run(args)),
        Command::Resolver(args) => block_on(resolver::run(*args)),
        Command::Render(args) => block_on(render::run(*args)),
        Command::Fleet(args) => block_on(fleet::run(*args)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Top(args) => block_on(top::run(args)),
        Command::Kick(args) => block_on(kick::run(args)),
        Command::Locks(args) => block_on(locks::run(args)),
        Command::Backup(args) => block_on(backup::run(args)),
        Command::Restore(args) => block_on(found::restore(args)),
        Command::Import(args) => block_on(found::import(args)),
        Command::Move(args) => block_on(moving::run(*args)),
        Command::Export(args) => block_on(export::run(args)),
        Command::ReadOnly(args) => block_on(read_only::run(args)),
        Command::Member(args) => block_on(member::run(args)),
        Command::Vouch(args) => vouch::run(args),
        Command::Takeover(args) => takeover::run(&args),
        Command::User(args) => block_on(access::user(args)),
        Command::Role(args) => block_on(access::role(args)),
        Command::Auth(args) => block_on(access::auth(args)),
        Command::Limit(args) => block_on(limit::run(args)),
        Command::RotateSecret(args) => block_on(rotate_secret::run(args)),
        Command::Completions { shell } => completions::print(shell, &Command::command()),
        Command::Supervise(args) => block_on(job::supervisor::run(args)),
        Command::Revoke(args) => block_on(revoke::run(args)),
    }
}

/// The worker thread keeps renewing sessions while this one is blocked on a slow reader.
fn block_on(command: impl Future<Output = anyhow::Result<ExitCode>>) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(command);
    // A name look-up that hangs must not keep the process alive.
    runtime.shutdown_background();
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_arguments_are_consistent() {
        Command::command().debug_assert();
    }
}
