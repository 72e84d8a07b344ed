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
use tidewater_wire::attach::{BadUpdate, Edit, Follow, Table};
use tokio::sync::{oneshot, watch};

use crate::{
    KeyRange, Revision,
    client::calls::Client,
    clock::Moment,
    error::{Error, Result},
    routing::{
        attachment::{Following, News, Wish},
        retry::Rejections,
    },
    task::Task,
    watch::{
        attached::{self, Follower},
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

/// Writes to the board what an Attach stream brings.
pub(crate) struct Scribe {
    ranges: Arc<[KeyRange]>,
    is_patient: bool,
    show: watch::Sender<Shown>,
    hand_over: Option<oneshot::Sender<Following>>,
}

struct Shown {
    panels: Vec<Panel>,
    cluster: u64,
    currency: Currency,
    stage: Stage,
    /// Of the latest attempt to follow the views.
    failure: Option<Error>,
    /// Rises whenever the views are begun anew. A stream that has been given up may still be speaking.
    turn: u64,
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
    ///
    /// It does nothing until the scribe has been dropped, so that a join can bring the views.
    pub fn start(
        client: &Client,
        ranges: Arc<[KeyRange]>,
        saved: Option<&Saved>,
    ) -> (Self, Scribe) {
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
            turn: 0,
        });
        let (hand_over, begun) = oneshot::channel();
        let mut scribe = Scribe {
            ranges: ranges.clone(),
            is_patient: client.has_patient_watches,
            show,
            hand_over: None,
        };
        let first = Scribe {
            ranges: ranges.clone(),
            show: scribe.show.clone(),
            hand_over: Some(hand_over),
            ..scribe
        };
        let client = client.patient();
        let task = Task::spawn(async move {
            if scribe.ranges.is_empty() {
                return;
            }
            let mut begun = begun.await.ok();
            loop {
                let is_lacking = client.follow_attached(&mut scribe, begun.take()).await;
                next_turn(&scribe.show);
                let upgraded = async {
                    client.attachment.as_ref()?.has_returned().await;
                    Some(())
                };
                tokio::select! {
                    never = follow(&client, &scribe.ranges, &scribe.show) => match never {},
                    Some(()) = upgraded, if is_lacking => {}
                }
            }
        });
        let board = Self {
            ranges,
            shown,
            _task: Arc::new(task),
        };
        (board, first)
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
    let on_listed = || show.send_modify(|shown| shown.stage = shown.stage.max(Stage::Listed));
    let (mut mirror, copies) = loop {
        let earlier = match &*show.borrow() {
            shown if shown.stage == Stage::Watching => (shown.cluster, shown.copies()),
            _ => Default::default(),
        };
        match Mirror::start_from(client, ranges, earlier, on_listed).await {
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

fn next_turn(show: &watch::Sender<Shown>) -> u64 {
    show.send_if_modified(|shown| {
        shown.turn += 1;
        false
    });
    show.borrow().turn
}

impl Scribe {
    /// Gives the board the views that began with [`Follower::wish`].
    pub fn hand_over(self, following: Following) {
        drop(self.hand_over.map(|board| board.send(following)));
    }
}

impl Follower for Scribe {
    fn wish(&mut self) -> Wish {
        let turn = next_turn(&self.show);
        let (shown, show) = (self.show.borrow(), self.show.clone());
        let follow = |(range, panel): (&KeyRange, &Panel)| Follow {
            known: if shown.stage == Stage::Watching {
                panel.revision.0
            } else {
                0
            },
            patient: self.is_patient,
            ..attached::follow(range.clone())
        };
        let (mut tables, count) = (Vec::new(), self.ranges.len());
        let listener = move |news: News<'_>| {
            let is_first = tables.is_empty();
            tables.resize_with(count, Table::default);
            let hear =
                |shown: &mut Shown| shown.turn == turn && shown.hear(&news, &mut tables, is_first);
            count > 0 && show.send_if_modified(hear)
        };
        Wish {
            follows: self.ranges.iter().zip(&shown.panels).map(follow).collect(),
            cluster: shown.cluster,
            listener: Box::new(listener),
        }
    }

    fn confirmed(&self) -> Option<Moment> {
        Some(self.show.borrow().currency.since)
    }
}

impl Shown {
    /// Returns false, having changed nothing, if it cannot follow the news.
    fn hear(&mut self, news: &News<'_>, tables: &mut [Table], is_first: bool) -> bool {
        let edit_of = |&(place, update): &(usize, _)| {
            let known = |key: &[u8]| self.panels[place].entries.get(key).cloned();
            Ok((place, tables[place].apply(update, known)?))
        };
        let edits: std::result::Result<Vec<_>, BadUpdate> =
            news.updates.iter().map(edit_of).collect();
        let Some(edits) = edits
            .ok()
            .filter(|it| !is_first || it.len() == tables.len())
        else {
            return false;
        };
        let (cluster, revision) = (news.header.cluster_id, Revision(news.header.revision));
        self.compare_with_file(cluster, revision);
        for (place, edit) in edits {
            self.panels[place].edit(edit, is_first);
            self.panels[place].revision = revision;
        }
        if !news.is_partial {
            self.panels.iter_mut().for_each(|it| it.revision = revision);
        }
        // An answer to a renewal may overtake one to an earlier request.
        let is_later = |sent: &Moment| is_first || sent.elapsed() < self.currency.since.elapsed();
        let confirmed = news.confirms.filter(is_later);
        self.go_live(cluster, confirmed.unwrap_or(self.currency.since));
        true
    }

    fn compare_with_file(&self, cluster: u64, revision: Revision) {
        if self.currency.is_from_file()
            && (self.cluster != cluster || self.panels[0].revision > revision)
        {
            tracing::warn!("the view file was of another cluster, or of one that has been reset");
        }
    }

    fn take(&mut self, update: Update, mirror: &Mirror) {
        self.compare_with_file(mirror.cluster(), mirror.revision(0));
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
        self.go_live(mirror.cluster(), mirror.confirmed());
    }

    fn go_live(&mut self, cluster: u64, confirmed: Moment) {
        self.currency = Currency {
            since: confirmed,
            age_in_file: None,
        };
        (self.cluster, self.stage) = (cluster, Stage::Watching);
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
    /// A view's first edit `is_whole`.
    fn edit(&mut self, Edit { mut deleted, put }: Edit, is_whole: bool) {
        if is_whole {
            let is_gone = |key: &&Bytes| put.binary_search_by(|it| it.key.cmp(key)).is_err();
            deleted.extend(self.entries.keys().filter(is_gone).cloned());
        }
        for key in deleted {
            self.entries.remove(&key);
            self.note(key);
        }
        for entry in put {
            // A map keeps its old key, and with it the old value's memory.
            if self.entries.remove(&entry.key).as_ref() != Some(&entry) {
                self.note(entry.key.clone());
            }
            self.entries.insert(entry.key.clone(), entry);
        }
    }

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
