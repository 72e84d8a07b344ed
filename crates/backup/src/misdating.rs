//! Looks for dates that run backwards, where an archive's dates may come from a single clock.

use anyhow::{Result, bail};
use futures_util::StreamExt;

use crate::{
    Archive, Identities, Segment, archive::FullBackup, messages::format_time,
    timeline::misdated_spans,
};

impl Archive {
    /// Whether an uploader has seen the agreed time run backwards since `oldest` was taken.
    pub(crate) async fn has_reversal_since(&self, oldest: FullBackup) -> Result<bool> {
        let link = self.link(self.last_segment().await?).await?;
        Ok(link.is_none_or(|link| link.reversal >= oldest.segment))
    }

    /// Fails if a wrong clock may have named the second `until`, which was reached from the full
    /// backup `all[chosen]`. It reads the log from the full backup before that one to the second
    /// after it. A clock that is wrong by more than that shows in the full backups' names.
    pub(crate) async fn check_dates(
        &self,
        identities: &Identities,
        all: &[FullBackup],
        chosen: usize,
        until: u64,
    ) -> Result<()> {
        let (earlier, later) = (&all[..chosen], all.get(chosen + 2..).unwrap_or_default());
        let first = earlier.last().unwrap_or(&all[chosen]).segment;
        let last = match later.first() {
            Some(full) => full.segment,
            None => self.last_segment().await?,
        };
        let earlier = earlier.iter().filter(|full| full.segment < first);
        let mut times = Vec::from_iter(earlier.filter_map(|full| full.date()));
        let mut objects = self.download(first..=last);
        while let Some((object, _)) = objects.next().await {
            // The restore did not need a segment that is damaged, or that has another key.
            let segment = object?.and_then(|object| Segment::open(&object, identities).ok());
            times.extend(segment.and_then(|segment| segment.ended_seconds()));
        }
        times.extend(later.iter().filter_map(|full| full.date()));

        let spans = misdated_spans(&times);
        let span_of = |seconds: u64| spans.iter().find(|span| span.contains(&seconds));
        if span_of(until).is_none() {
            return Ok(());
        }
        let (mut before, mut after) = (Some(until), Some(until));
        while let Some(span) = before.and_then(span_of) {
            before = span.start().checked_sub(1);
        }
        while let Some(span) = after.and_then(span_of) {
            after = span.end().checked_add(1);
        }
        let span = before.zip(after).map(|(before, after)| {
            format!(
                " between {} and {}",
                format_time(before),
                format_time(after)
            )
        });
        bail!(
            "that time is in doubt, since the backup's dates run backwards{}. Leave out --at, or restore a full backup as a file",
            span.unwrap_or_default()
        )
    }
}
