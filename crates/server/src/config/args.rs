//! The command line of `tidewater serve`.

use clap::{Arg, ArgMatches, Args, Command, FromArgMatches};

use super::flags::{Effect, Flag};

/// The flags given to `tidewater serve`, not yet checked. [`Config::load`](super::Config::load)
/// gives them their meaning.
#[derive(Clone, Debug, Default)]
pub struct ServeArgs {
    pub(super) given: Vec<(Flag, String)>,
}

impl ServeArgs {
    /// Parses flags as they would follow `tidewater serve`.
    pub fn parse<T: Into<std::ffi::OsString> + Clone>(
        flags: impl IntoIterator<Item = T>,
    ) -> Result<Self, clap::Error> {
        let command = Self::augment_args(Command::new("serve").no_binary_name(true));
        Self::from_arg_matches(&command.try_get_matches_from(flags)?)
    }
}

impl Args for ServeArgs {
    fn augment_args(command: Command) -> Command {
        command.args(Flag::all().map(argument)).after_help(
            "Each flag can also be set by a variable: --data-dir is ETCD_DATA_DIR. \
             etcd's other flags are accepted with a notice, or refused if they affect safety.",
        )
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for ServeArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let given = Flag::all()
            .filter_map(|flag| Some((flag, matches.get_one::<String>(flag.name)?.clone())))
            .collect();
        Ok(Self { given })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

fn argument(flag: Flag) -> Arg {
    // As in etcd, the last of a repeated flag wins: wrappers append their overrides.
    let arg = Arg::new(flag.name)
        .long(flag.name)
        .overrides_with(flag.name);
    let arg = match flag.value_name {
        Some(value_name) => arg.value_name(value_name).allow_negative_numbers(true),
        None => arg
            .value_name("BOOL")
            .num_args(0..=1)
            .require_equals(true)
            .default_missing_value("true"),
    };
    match flag.effect {
        Effect::Used { group, help } => arg.help(help).help_heading(format!("{group:?}")),
        _ => arg.hide(true),
    }
}
