//! The `tidewater` command: the server, the client commands and the operator's tools.

use std::{io, process::ExitCode};

use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A replicated coordination store that speaks etcd's v3 API.
#[derive(Parser)]
#[command(name = "tidewater", version)]
enum Command {
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Completions { shell } => {
            clap_complete::generate(
                shell,
                &mut Command::command(),
                "tidewater",
                &mut io::stdout(),
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
