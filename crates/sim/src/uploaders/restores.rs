//! Checks that each second which an uploader reported can be restored, exactly, for as long as `--keep` says.
//! Any other second must be restored rightly or refused. All of this is by true time.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use futures_util::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, path::Path};
use tidewater_backup::{Archive, Identities, Rebuilt, rebuild};
use tokio::runtime::{Builder, Runtime};

use super::{bucket::damage, endpoints::Scene};
use crate::{dice::Dice, report::Coverage};

pub struct Restores {
    /// Apart from the uploaders', whose clock must not move meanwhile.
    runtime: Runtime,
    objects: Arc<InMemory>,
    /// The reported seconds that must stay restorable.
    pub promised: BTreeSet<u64>,
    /// The full backups that were damaged after they had been stored.
    rotten: Vec<Path>,
    /// Those that were read intact when they were old enough to replace earlier ones.
    cleared: BTreeSet<Path>,
    turns: u64,
}

impl Restores {
    pub fn new(objects: Arc<InMemory>) -> Self {
        let runtime = Builder::new_current_thread()
            .build()
            .expect("it needs no resources");
        Self {
            runtime,
            objects,
            promised: BTreeSet::new(),
            rotten: Vec::new(),
            cleared: BTreeSet::new(),
            turns: 0,
        }
    }

    /// `oldest` is the first second that `--keep` covers.
    pub fn note_reads(&mut self, paths: impl Iterator<Item = Path>, oldest: u64) {
        let seconds = |path: &Path| {
            path.as_ref()
                .strip_suffix(".backup")?
                .split_once('-')?
                .1
                .parse()
                .ok()
        };
        let old = paths.filter(|path| seconds(path).is_some_and(|taken: u64| taken <= oldest));
        self.cleared
            .extend(old.filter(|path| !self.rotten.contains(path)));
    }

    /// Restores the seconds that are newly reported, the `oldest` that is kept, and one other in turn.
    pub fn check(&mut self, scene: &mut Scene, oldest: u64, coverage: &mut Coverage) {
        self.promised = self.promised.split_off(&oldest);
        let reported = std::mem::take(&mut scene.reported).split_off(&oldest);
        let mut due = &reported - &self.promised;
        due.extend(self.promised.first());
        for second in due {
            match self.restore(scene, second, coverage) {
                Ok(_) => _ = self.promised.insert(second),
                Err(error) if !self.promised.contains(&second) && self.blames_rot(&error) => {}
                Err(error) => {
                    panic!("P2: second {second} was backed up, and cannot be restored: {error:#}")
                }
            }
        }
        self.turns += 1;
        let second = oldest + self.turns % (scene.seconds + 2 - oldest);
        if !self.promised.contains(&second) {
            self.check_unreported(scene, second, coverage);
        }
    }

    fn check_unreported(&self, scene: &Scene, second: u64, coverage: &mut Coverage) {
        match self.rebuild(second) {
            Err(error) if error.to_string().contains("in doubt") => {
                coverage.add("uploader: a second in doubt was refused", 1);
            }
            Err(_) => {}
            Ok(rebuilt) => {
                assert!(second <= scene.seconds, "P2: the future was restored");
                let is_cut_short =
                    (rebuilt.warnings.iter()).any(|it| it.starts_with("a gap begins"));
                check_end(&rebuilt, scene, second - u64::from(is_cut_short)..=second);
            }
        }
    }

    /// Damages a full backup. What that alone makes unrestorable is excused.
    pub fn rot(&mut self, scene: &Scene, dice: &mut Dice, coverage: &mut Coverage) {
        let all = self.list("full");
        if all.is_empty() {
            return;
        }
        let path = dice.pick(&all);
        let rewritten = self.runtime.block_on(async {
            let mut bytes = self.objects.get(&path).await?.bytes().await?.to_vec();
            damage(&mut bytes, dice);
            self.objects.put(&path, bytes.into()).await
        });
        rewritten.expect("it was just listed");
        tracing::info!(%path, "rots");
        // If it and its spare have both rotted, the earlier ones may rightly be on their way out.
        let is_lost =
            |it: &Path| *it != path && self.cleared.contains(it) && self.rotten.contains(it);
        let has_no_spare = self.cleared.contains(&path) && all.iter().any(is_lost);
        self.rotten.push(path);
        let mut promised = std::mem::take(&mut self.promised);
        promised.retain(|second| match self.restore(scene, *second, coverage) {
            Ok(went_around) => !(went_around && has_no_spare),
            Err(error) => !self.blames_rot(&error),
        });
        self.promised = promised;
    }

    /// Oldest first.
    pub fn list(&self, folder: &str) -> Vec<Path> {
        let paths = self
            .objects
            .list(Some(&folder.into()))
            .map_ok(|object| object.location);
        self.runtime
            .block_on(paths.try_collect())
            .expect("memory does not fail")
    }

    fn blames_rot(&self, error: &anyhow::Error) -> bool {
        error.to_string().starts_with("cannot read full/")
            && self
                .list("full")
                .iter()
                .any(|path| self.rotten.contains(path))
    }

    fn rebuild(&self, second: u64) -> anyhow::Result<Rebuilt> {
        let archive = Archive::in_bucket(self.objects.clone());
        (self.runtime).block_on(rebuild(&archive, &Identities::default(), Some(second)))
    }

    /// Returns whether it had to go around a damaged full backup.
    fn restore(&self, scene: &Scene, second: u64, coverage: &mut Coverage) -> anyhow::Result<bool> {
        let rebuilt = self.rebuild(second)?;
        check_end(&rebuilt, scene, second..=second);
        coverage.add("uploader: a second was restored", 1);
        coverage.add(
            "uploader: a restore went around damage",
            rebuilt.damage.is_some().into(),
        );
        Ok(rebuilt.damage.is_some())
    }
}

/// The state must be one that the cluster had from the end of the first of `seconds` to the end of the last.
fn check_end(rebuilt: &Rebuilt, scene: &Scene, seconds: RangeInclusive<u64>) {
    let header = rebuilt.contents.header;
    let [least, most] =
        [seconds.start(), seconds.end()].map(|&it| scene.committed_by(header.cluster, it));
    let index = header.position.expect("a node's backup has one").index;
    assert!(
        (least..=most).contains(&index),
        "P2: a restore of second {} ends at entry {index}, and not at {most}",
        seconds.end()
    );
}
