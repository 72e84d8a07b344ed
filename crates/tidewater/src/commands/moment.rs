//! A time on the command line, and the revisions that the cluster says it stands for.

use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use tidewater_client::{
    Client, Error, Revision,
    wire::{
        Method,
        operatorpb::{FindTimeRequest, FindTimeResponse},
    },
};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    seconds: u64,
    /// Before now, and not since 1970.
    is_age: bool,
}

/// A [`Moment`] among the revisions.
pub struct Found(FindTimeResponse);

impl FromStr for Moment {
    type Err = &'static str;

    /// A bare number is refused, since it could be a revision, an age or a date.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let moment = |seconds, is_age| Self { seconds, is_age };
        match OffsetDateTime::parse(text, &Rfc3339) {
            Ok(date) => (date.unix_timestamp().try_into().ok()).map(|time| moment(time, false)),
            Err(_) => {
                (tidewater_host::parse_duration(text).ok()).map(|age| moment(age.as_secs(), true))
            }
        }
        .ok_or("expected an age such as 90m, or a time such as 2027-01-07T09:30:00Z")
    }
}

impl Moment {
    pub const NOW: Self = Self {
        seconds: 0,
        is_age: true,
    };

    pub fn seconds_since_1970(self, now_seconds: u64) -> u64 {
        match self.is_age {
            true => now_seconds.saturating_sub(self.seconds),
            false => self.seconds,
        }
    }

    /// Before the changes of its second.
    pub async fn start(self, client: &Client) -> Result<Found, Error> {
        self.find(client, false).await
    }

    /// After the changes of its second.
    pub async fn end(self, client: &Client) -> Result<Found, Error> {
        self.find(client, true).await
    }

    /// The one revision that the store was at. The present needs no change to be dated.
    pub async fn revision(self, client: &Client) -> anyhow::Result<Revision> {
        let found = self.end(client).await?;
        match self {
            Self::NOW => Ok(found.head()),
            _ => found.revision(),
        }
    }

    async fn find(self, client: &Client, at_end: bool) -> Result<Found, Error> {
        let request = FindTimeRequest {
            seconds: self.seconds,
            is_age: self.is_age,
            at_end,
        };
        let found = client.read(Method::FindTime, &request);
        found.await.map(Found)
    }
}

impl Found {
    fn revision(&self) -> anyhow::Result<Revision> {
        self.check_not_future()?;
        let revision = self.last()?;
        if let Some(doubt) = self.doubt() {
            bail!("{doubt}. Pick one with `tidewater history`, and give it as --rev");
        }
        Ok(revision)
    }

    /// From this revision on, no change since the moment is missed.
    pub fn first_change(&self) -> anyhow::Result<Revision> {
        self.check_not_future()?;
        let first = Revision(self.0.earliest).next();
        self.check_retained(first)?;
        self.warn_of_doubt();
        Ok(first)
    }

    /// The same, but if the oldest changes are undated it settles for all that are retained.
    pub fn first_retained_change(&self) -> anyhow::Result<Revision> {
        self.check_not_future()?;
        self.check_retained(Revision(self.0.latest).next())?;
        self.warn_of_doubt();
        Ok(Revision(self.0.earliest).next().max(self.oldest()))
    }

    /// No change up to the moment is later than this.
    pub fn last(&self) -> anyhow::Result<Revision> {
        self.check_retained(Revision(self.0.latest))?;
        Ok(Revision(self.0.latest))
    }

    pub fn oldest(&self) -> Revision {
        Revision(self.0.oldest)
    }

    pub fn head(&self) -> Revision {
        Revision(self.0.header.unwrap_or_default().revision)
    }

    pub fn warn_of_doubt(&self) {
        if let Some(doubt) = self.doubt() {
            eprintln!("note: {doubt}. The changes between them are included");
        }
    }

    fn doubt(&self) -> Option<String> {
        let (earliest, latest) = (self.0.earliest.max(self.0.oldest - 1), self.0.latest);
        (self.0.earliest != latest).then(|| {
            format!(
                "{} may be anywhere from revision {earliest} to {latest}: some changes have no \
                 time, or a leader's clock was wrong",
                self.time()
            )
        })
    }

    fn time(&self) -> String {
        format_time(self.0.time).unwrap_or_else(|| "that time".into())
    }

    fn check_not_future(&self) -> anyhow::Result<()> {
        ensure!(
            self.0.time <= self.0.now || self.0.earliest < self.head().0,
            "{} is in the future: the node's clock says {}",
            self.time(),
            format_time(self.0.now).unwrap_or_default()
        );
        Ok(())
    }

    fn check_retained(&self, revision: Revision) -> anyhow::Result<()> {
        if revision >= self.oldest() {
            return Ok(());
        }
        let verb = if self.doubt().is_some() {
            "may be"
        } else {
            "is"
        };
        let start = format_time(self.0.oldest_time).unwrap_or_else(|| "an unknown time".into());
        let oldest = Some(self.oldest());
        Err(Error::Compacted { oldest }).with_context(|| {
            let time = self.time();
            format!("{time} {verb} before the retained history, which starts at {start}")
        })
    }
}

/// In UTC. `None` for 0, which is no time, and past the year 9999.
pub fn format_time(seconds: u64) -> Option<String> {
    let seconds = seconds.try_into().ok().filter(|seconds| *seconds > 0)?;
    let date = OffsetDateTime::from_unix_timestamp(seconds).ok()?;
    date.format(&Rfc3339).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_an_age_or_a_time_with_its_zone() {
        let parse = |text: &str| text.parse().ok().map(|it: Moment| (it.seconds, it.is_age));
        assert_eq!(parse("1h 30m"), Some((5400, true)));
        assert_eq!(parse("1970-01-01T02:01:00.5+02:00"), Some((60, false)));
        for bad in [
            "",
            "3600",
            "-1h",
            "2027-01-07T09:30:00",
            "1969-01-01T00:00:00Z",
        ] {
            assert_eq!(parse(bad), None, "{bad}");
        }
    }
}
