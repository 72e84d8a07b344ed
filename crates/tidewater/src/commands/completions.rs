//! `completions`.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use clap::Command;
use clap_complete::Shell;

pub fn print(shell: Shell, command: &Command) -> anyhow::Result<ExitCode> {
    let mut listed = as_listed(command).version(env!("CARGO_PKG_VERSION"));
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut listed, "tidewater", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// Only what `--help` lists. The generator would also offer each etcd flag that is ignored or refused.
fn as_listed(command: &Command) -> Command {
    let flags = command.get_arguments().filter(|flag| !flag.is_hide_set());
    let commands = command.get_subcommands().filter(|one| !one.is_hide_set());
    Command::new(command.get_name().to_owned())
        .about(command.get_about().cloned().unwrap_or_default())
        .args(flags)
        .subcommands(commands.map(as_listed))
}
