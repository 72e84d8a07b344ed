//! Pushes and their changes, as text and JSON.

use std::{fmt, io, time::Duration};

use serde_json::{Value, json};
use similar::TextDiff;
use tidewater_client::wire::operatorpb::{PushChange, PushRecord};

use crate::{
    commands::moment::format_time,
    output::{Format, Printer, escape, with_bytes},
};

/// After this, a value's differences are shown more coarsely.
const DIFF_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Counts {
    added: usize,
    changed: usize,
    deleted: usize,
}

impl Counts {
    pub fn of(changes: &[PushChange]) -> Self {
        let deleted = changes.iter().filter(|it| it.after.is_none()).count();
        let is_added = |it: &&PushChange| it.before.is_none() && it.after.is_some();
        let added = changes.iter().filter(is_added).count();
        Self {
            added,
            changed: changes.len() - added - deleted,
            deleted,
        }
    }

    pub fn add_to(self, mut object: Value) -> Value {
        object["added"] = self.added.into();
        object["changed"] = self.changed.into();
        object["deleted"] = self.deleted.into();
        object
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            added,
            changed,
            deleted,
        } = self;
        write!(f, "{added} added, {changed} changed, {deleted} deleted")
    }
}

pub fn push(printer: &mut Printer, push: &PushRecord) -> io::Result<()> {
    let (time, counts) = (format_time(push.time), Counts::of(&push.changes));
    let user = Some(&push.user).filter(|user| !user.is_empty());
    let text = || {
        let time = time.as_deref().unwrap_or("unknown");
        let user = user.map_or_else(|| "-".into(), |it| escape(it.as_bytes()));
        let message = escape(push.message.as_bytes());
        format!("{}\t{time}\t{user}\t{counts}\t{message}", push.revision)
    };
    let json = || {
        let object = json!({
            "type": "push", "revision": push.revision, "time": time, "user": user, "message": push.message,
        });
        counts.add_to(with_bytes(object, "prefix", &push.prefix))
    };
    printer.record(text, json)
}

pub fn changes(format: Format, changes: &[PushChange]) -> io::Result<()> {
    let mut printer = format.printer();
    for change in changes {
        printer.record(|| unified_diff(change), || change_json(change))?;
    }
    printer.flush()
}

fn change_json(change: &PushChange) -> Value {
    let mut object = with_bytes(json!({ "type": "change" }), "key", &change.key);
    for (name, value) in [("before", &change.before), ("after", &change.after)] {
        if let Some(value) = value {
            object = with_bytes(object, name, value);
        }
    }
    object
}

/// Each line of a value is escaped, so none can pass for another kind of line.
fn unified_diff(change: &PushChange) -> String {
    let [(old_name, old), (new_name, new)] =
        [&change.before, &change.after].map(|value| match value {
            Some(value) => (escape(&change.key), escaped_lines(value)),
            None => ("(none)".into(), String::new()),
        });
    let diff = TextDiff::configure()
        .timeout(DIFF_PATIENCE)
        .diff_lines(&old, &new);
    let ends_plainly = |value: &Option<bytes::Bytes>| value.as_ref().map(|it| it.ends_with(b"\n"));
    let endings = ends_plainly(&change.before).zip(ends_plainly(&change.after));
    let hunks = (diff
        .unified_diff()
        .missing_newline_hint(endings.is_some_and(|(old, new)| old != new)))
    .to_string();
    let text = format!("--- {old_name}\n+++ {new_name}\n{hunks}");
    text.strip_suffix('\n').unwrap_or(&text).into()
}

fn escaped_lines(value: &[u8]) -> String {
    let lines: Vec<_> = value.split(|&byte| byte == b'\n').map(escape).collect();
    lines.join("\n")
}
