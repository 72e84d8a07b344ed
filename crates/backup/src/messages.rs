//! Times and errors as the operator reads them.

use std::time::{Duration, UNIX_EPOCH};

/// Formats seconds since 1970 as `--at` takes them.
pub(crate) fn format_time(seconds: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(seconds.min(END_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// An error and its causes, each once. The errors of `object_store` quote their own causes.
pub(crate) fn describe(error: &anyhow::Error) -> String {
    let mut text = error.to_string();
    for cause in error.chain().map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text
}
