//! Which cluster may write to an archive: the first, and then each that has taken over from the last.
//!
//! A handover creates an object that is named after the former owner, so only one successor gets it.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::{ObjectStoreExt, path::Path};
use tidewater_wire::operatorpb::LogPosition;

use crate::{Archive, archive::Unusable};

const FIRST_OWNER: &str = "cluster";
const SUCCESSORS: &str = "successors";

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Owner {
    pub cluster: u64,
    lineage: u64,
}

impl Owner {
    pub fn of(
        LogPosition {
            cluster, lineage, ..
        }: LogPosition,
    ) -> Self {
        Self { cluster, lineage }
    }

    fn line(self) -> Vec<u8> {
        format!("{:016x} {:016x}\n", self.cluster, self.lineage).into_bytes()
    }

    fn parse(object: &[u8]) -> Option<Self> {
        let (cluster, lineage) = str::from_utf8(object)
            .ok()?
            .lines()
            .next()?
            .split_once(' ')?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        Some(Self {
            cluster: number(cluster)?,
            lineage: number(lineage)?,
        })
    }

    fn successor_path(self) -> Path {
        format!("{SUCCESSORS}/{:016x}", self.cluster).into()
    }
}

impl Archive {
    /// Fails if the archive as a whole cannot be read, or is no longer where it was.
    pub(crate) async fn check_reach(&self) -> Result<()> {
        let first = self.get(&FIRST_OWNER.into()).await?;
        ensure!(first.is_some(), "it has vanished: is its volume mounted?");
        Ok(())
    }

    /// Reserves a new archive for `candidate`. Returns the archive's owner, and its former ones.
    pub(crate) async fn claim(&self, candidate: Owner) -> Result<(Owner, Vec<Owner>)> {
        let path = FIRST_OWNER.into();
        let mut first = self.get(&path).await?;
        if first.is_none() {
            self.create(&path, candidate.line()).await?;
            first = self.get(&path).await?;
        }
        let object = first.context("it lost an object that was just stored")?;
        ensure!(
            !self.create(&path, object.to_vec()).await?,
            Unusable("the server ignores If-None-Match, so uploaders could overwrite each other")
        );
        self.follow_successors(object).await
    }

    /// Stores nothing, so it works on a full archive.
    pub(crate) async fn is_owned_by(&self, candidate: Owner) -> Result<bool> {
        match self.get(&FIRST_OWNER.into()).await? {
            Some(first) => Ok(self.follow_successors(first).await?.0 == candidate),
            None => Ok(false),
        }
    }

    /// From the first owner's `object` to the present owner, and the former ones.
    async fn follow_successors(&self, mut object: Bytes) -> Result<(Owner, Vec<Owner>)> {
        let mut former = Vec::new();
        loop {
            let owner = Owner::parse(&object).filter(|owner| !former.contains(owner));
            let owner = owner.ok_or(Unusable(
                "its record of its cluster is damaged: name a new folder or prefix",
            ))?;
            match self.get(&owner.successor_path()).await? {
                Some(successor) => object = successor,
                None => return Ok((owner, former)),
            }
            former.push(owner);
        }
    }

    /// Passes the archive on from its present `owner`, unless another successor was quicker.
    pub(crate) async fn hand_over(
        &self,
        first: Owner,
        owner: Owner,
        successor: Owner,
    ) -> Result<()> {
        // An uploader that knows of no successors compares the whole object, and so stops.
        let marked = [&first.line()[..], b"taken over\n"].concat();
        self.store.put(&FIRST_OWNER.into(), marked.into()).await?;
        self.create(&owner.successor_path(), successor.line())
            .await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn an_owner_is_read_from_the_first_line_whatever_follows(cluster: u64, lineage: u64, rest: String) {
            let owner = Owner { cluster, lineage };
            assert!(Owner::parse(&[&owner.line(), rest.as_bytes()].concat()) == Some(owner));
            assert!(Owner::parse(format!("x{rest}").as_bytes()).is_none());
        }
    }
}
