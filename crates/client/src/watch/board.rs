//! An instance's views, kept current by a task whether or not anybody reads them.
//!
//! The task applies each event to its own copy, and notes the key. A reader copies the keys that
//! were noted since it last looked, or all of them if it has been away too long. So a slow reader
//! skips to the present, and holds up nobody.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tokio::sync::watch;

use crate::{
    KeyRange, Revision,
    client::calls::Client,
    clock::Moment,
    error::{Error, Result},
    routing::retry::Rejections,
    task::Task,
    watch::{
        mirror::{Entries, Mirror, Update, apply, index},
        saved::{Saved, SavedView},
    },
};

/// A reader that has missed more changes than this, and than an eighth of the keys, copies all.
const LEAST_NOTED_KEYS: usize = 64;

/// Clones share the task, which ends with the last of them and of their readers.
#[derive(Clone)]
pub(crate) struct Board {
    pub ranges: Arc<[KeyRange]>,
    shown: watch::Receiver<Shown>,
    _task: Arc<Task<()>>,
}

struct Shown {
    panels: Vec<Panel>,
    cluster: u64,
    currency: Currency,
    stage: Stage,
    /// Of the latest attempt to follow the views.
    failure: Option<Error>,
}

/// How far the first contact with the cluster has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Starting,
    Listed,
    Watching,
}

#[derive(Default)]
struct Panel {
    entries: Entries,
    revision: Revision,
    /// Counts every change.
    changes: u64,
    /// The keys of the latest ones, newest last.
    noted: VecDeque<Bytes>,
}

/// How old the views are.
#[derive(Clone, Copy)]
pub(crate) struct Currency {
    pub since: Moment,
    /// How old they were then, if they came from a file. It may be from before the machine booted.
    age_in_file: Option<Duration>,
}

/// What a reader's copy shows.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    pub revision: Revision,
    pub currency: Currency,
    changes: u64,
}

pub(crate) struct Reader {
    board: Board,
    place: usize,
    pub mark: Mark,
}

impl Board {
    /// Shows what was `saved` until the ranges have been listed. A file is never resumed from, so
    /// it cannot be spliced onto another history.
    pub fn start(client: &Client, ranges: Arc<[KeyRange]>, saved: Option<&Saved>) -> Self {
        let panel = |range| {
            let view = saved.and_then(|saved| saved.view(range));
            view.map_or_else(Panel::default, |view| Panel {
                entries: index(&view.entries),
                revision: Revision(view.revision),
                ..Panel::default()
            })
        };
        let (show, shown) = watch::channel(Shown {
            panels: ranges.iter().map(panel).collect(),
            cluster: saved.map_or(0, |saved| saved.cluster),
            currency: Currency {
                since: Moment::now(),
                age_in_file: saved.and_then(Saved::age),
            },
            stage: if ranges.is_empty() {
                Stage::Watching
            } else {
                Stage::Starting
            },
            failure: None,
        });
        let (client, followed) = (client.patient(), ranges.clone());
        let task = Task::spawn(async move {
            if !followed.is_empty() {
                match follow(&client, &followed, &show).await {}
            }
        });
        Self {
            ranges,
            shown,
            _task: Arc::new(task),
        }
    }

    pub async fn reached(&self, stage: Stage) -> Result<()> {
        let mut shown = self.shown.clone();
        let _ = shown
            .wait_for(|shown| shown.stage >= stage || shown.failure.is_some())
            .await;
        let shown = shown.borrow();
        let failure = shown.failure.clone().filter(|_| shown.stage < stage);
        failure.map_or(Ok(()), Err)
    }

    /// A copy of one view, and the reader that brings it forward.
    pub fn read(&self, range: &KeyRange) -> Option<(Entries, Reader)> {
        let place = self.ranges.iter().position(|own| own == range)?;
        let mut board = self.clone();
        let shown = board.shown.borrow_and_update();
        let (entries, mark) = (shown.panels[place].entries.clone(), shown.mark(place));
        drop(shown);
        Some((entries, Reader { board, place, mark }))
    }

    /// Rises whenever a key changes.
    pub fn changes(&self) -> u64 {
        self.shown
            .borrow()
            .panels
            .iter()
            .map(|panel| panel.changes)
            .sum()
    }

    /// The views, unless they have yet to be read from the cluster.
    pub fn to_save(&self) -> Option<Saved> {
        let shown = self.shown.borrow();
        let view = |(range, panel): (&KeyRange, &Panel)| {
            SavedView::new(
                range,
                panel.revision,
                panel.entries.values().cloned().collect(),
            )
        };
        (shown.stage == Stage::Watching).then(|| {
            let views = self.ranges.iter().zip(&shown.panels).map(view).collect();
            Saved::new(
                shown.cluster,
                SystemTime::now() - shown.currency.age(),
                views,
            )
        })
    }
}

/// No error ends it. The views turn stale meanwhile.
async fn follow(client: &Client, ranges: &[KeyRange], show: &watch::Sender<Shown>) -> Infallible {
    let mut rejections = Rejections::default();
    let fail = |error| {
        tracing::error!(%error, "cannot follow the views");
        show.send_modify(|shown| shown.failure = Some(error));
    };
    let on_listed = || show.send_modify(|shown| shown.stage = Stage::Listed);
    let (mut mirror, copies) = loop {
        match Mirror::start(client, ranges, on_listed).await {
            Ok(started) => break started,
            Err(error) => fail(error),
        }
        rejections.pause().await;
    };
    let mut step = Ok(Update::Replace(copies));
    loop {
        match step {
            Ok(update) => show.send_modify(|shown| shown.take(update, &mirror)),
            Err(error) => {
                fail(error);
                rejections.pause().await;
            }
        }
        let confirmed = mirror.confirmed();
        step = mirror.step(|| show.borrow().copies()).await;
        if mirror.confirmed() != confirmed {
            rejections = Rejections::default();
        }
    }
}

impl Shown {
    fn take(&mut self, update: Update, mirror: &Mirror) {
        if self.currency.is_from_file()
            && (self.cluster != mirror.cluster() || self.panels[0].revision > mirror.revision(0))
        {
            tracing::warn!("the view file was of another cluster, or of one that has been reset");
        }
        match update {
            Update::Nothing => {}
            Update::Apply(place, events) => {
                let panel = &mut self.panels[place];
                for event in &events {
                    let key = apply(&mut panel.entries, event);
                    key.into_iter().for_each(|key| panel.note(key));
                }
            }
            Update::Replace(copies) => {
                for (panel, entries) in self.panels.iter_mut().zip(copies) {
                    panel.entries = entries;
                    panel.changes += 1;
                    panel.noted.clear();
                }
            }
        }
        for (place, panel) in self.panels.iter_mut().enumerate() {
            panel.revision = mirror.revision(place);
        }
        self.currency = Currency {
            since: mirror.confirmed(),
            age_in_file: None,
        };
        (self.cluster, self.stage) = (mirror.cluster(), Stage::Watching);
        self.failure = None;
    }

    fn copies(&self) -> Vec<Entries> {
        self.panels.iter().map(|it| it.entries.clone()).collect()
    }

    fn mark(&self, place: usize) -> Mark {
        let panel = &self.panels[place];
        Mark {
            revision: panel.revision,
            currency: self.currency,
            changes: panel.changes,
        }
    }
}

impl Panel {
    fn note(&mut self, key: Bytes) {
        self.changes += 1;
        if self.noted.len() >= LEAST_NOTED_KEYS.max(self.entries.len() / 8) {
            self.noted.pop_front();
        }
        self.noted.push_back(key);
    }
}

impl Currency {
    pub fn age(self) -> Duration {
        self.since.elapsed() + self.age_in_file.unwrap_or_default()
    }

    pub fn is_from_file(self) -> bool {
        self.age_in_file.is_some()
    }
}

impl Reader {
    /// Brings `entries` up to the board, and says whether they changed.
    fn catch_up(&mut self, entries: &mut Entries) -> bool {
        let shown = self.board.shown.borrow_and_update();
        let panel = &shown.panels[self.place];
        let last = std::mem::replace(&mut self.mark, shown.mark(self.place));
        let missed = (panel.changes - last.changes) as usize;
        if missed > panel.noted.len() {
            return std::mem::replace(entries, panel.entries.clone()) != *entries;
        }
        for key in panel.noted.iter().rev().take(missed) {
            match panel.entries.get(key) {
                Some(entry) => entries.insert(key.clone(), entry.clone()),
                None => entries.remove(key),
            };
        }
        missed > 0
    }

    /// Waits for the board to move, and catches up.
    pub async fn step(&mut self, entries: &mut Entries) -> Result<bool> {
        let moved = self.board.shown.changed().await;
        moved.map_err(|_| Error::Unavailable(crate::transport::NO_ANSWER))?;
        let has_changed = self.catch_up(entries);
        match &self.board.shown.borrow().failure {
            Some(error) if !has_changed && !error.is_passing() => Err(error.clone()),
            _ => Ok(has_changed),
        }
    }
}
