//! The keys that a role opens for one kind of access.

use bytes::Bytes;
use smallvec::SmallVec;
use tidewater_wire::{
    KeyRange,
    authpb::{Permission, permission::Type},
};

use crate::{key_head::head, range::key_range, tree::Tree};

/// It is quicker to check this many keys one by one than to skip intervals.
const FEW_KEYS: usize = 8;

/// Half-open intervals in order, none touching another.
#[derive(Clone)]
pub(super) struct Coverage {
    intervals: Vec<(Bytes, End)>,
    /// The [`head`] of each interval's start and of its end.
    heads: Vec<[u128; 2]>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Before(Bytes),
    Never,
}

impl Coverage {
    pub fn new(permissions: &[Permission], access: Type) -> Self {
        let granting = [access.into(), i32::from(Type::Readwrite)];
        let mut intervals: Vec<_> = permissions
            .iter()
            .filter(|permission| granting.contains(&permission.perm_type))
            .map(
                |permission| match key_range(&permission.key, &permission.range_end) {
                    KeyRange::Key(key) => {
                        let successor = [&key[..], &[0]].concat();
                        (key, End::Before(successor.into()))
                    }
                    KeyRange::Between(start, end) => (start, End::Before(end)),
                    KeyRange::From(start) => (start, End::Never),
                },
            )
            .collect();
        intervals.sort();
        intervals.dedup_by(|(start, end), (_, reach)| {
            let touches = End::Before(start.clone()) <= *reach;
            if touches && end > reach {
                std::mem::swap(end, reach);
            }
            touches
        });
        let heads = intervals.iter().map(|(start, end)| match end {
            End::Before(end) => [head(start), head(end)],
            End::Never => [head(start), u128::MAX],
        });
        Self {
            heads: heads.collect(),
            intervals,
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let wanted = head(key);
        let started = self.heads.partition_point(|[start, _]| *start <= wanted);
        match self.heads[..started].last() {
            None => false,
            Some(bounds) if bounds.contains(&wanted) => self.reach_from(key).is_some(),
            Some([_, end]) => wanted < *end,
        }
    }

    /// The end of the interval that holds `key`.
    fn reach_from(&self, key: &[u8]) -> Option<&End> {
        let started = self
            .intervals
            .partition_point(|(start, _)| &start[..] <= key);
        match &self.intervals[..started].last()?.1 {
            End::Before(end) if &end[..] <= key => None,
            end => Some(end),
        }
    }
}

/// Whether the roles cover any key.
pub(super) fn covers_any<'a>(mut roles: impl Iterator<Item = &'a Coverage>) -> bool {
    roles.any(|role| !role.intervals.is_empty())
}

/// Whether some key is covered by a role of each side.
pub(super) fn meet<'a, Roles>(ours: Roles, theirs: Roles) -> bool
where
    Roles: Iterator<Item = &'a Coverage> + Clone,
{
    let starts_within = |one: &Roles, other: &Roles| {
        let mut intervals = one.clone().flat_map(|role| &role.intervals);
        intervals.any(|(start, _)| other.clone().any(|role| role.reach_from(start).is_some()))
    };
    starts_within(&ours, &theirs) || starts_within(&theirs, &ours)
}

/// Whether the roles together cover all of `range`. An empty range is judged by its start.
pub(super) fn covers<'a>(
    roles: impl Iterator<Item = &'a Coverage> + Clone,
    range: &KeyRange,
) -> bool {
    let mut next = range.start();
    loop {
        match roles.clone().filter_map(|role| role.reach_from(next)).max() {
            None => return false,
            Some(End::Before(end)) if range.contains(end) => next = end,
            Some(_) => return true,
        }
    }
}

/// Whether the roles together cover every one of `keys`. It skips a whole interval at a time: each
/// put to a lease asks this, so a look at every key would make filling a lease quadratic.
pub(super) fn covers_each<'a>(
    roles: impl Iterator<Item = &'a Coverage> + Clone,
    keys: &Tree,
) -> bool {
    let roles: SmallVec<[_; 8]> = roles.collect();
    let reach_from = |key| roles.iter().filter_map(|role| role.reach_from(key)).max();
    if keys.len() <= FEW_KEYS {
        return keys
            .iter()
            .all(|record| roles.iter().any(|role| role.contains(record.key())));
    }
    let mut unchecked = 0..keys.len();
    while let Some(first) = keys.records(unchecked).next() {
        match reach_from(first.key()) {
            None => return false,
            Some(End::Never) => break,
            Some(End::Before(end)) => unchecked = keys.span(&KeyRange::From(end.clone())),
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_contained_exactly_if_a_permission_names_it() {
        let pieces: [&[u8]; 5] = [b"", b"\0", b"a", b"/fifteen-bytes/", &[0xff; 16]];
        let key =
            |n: usize| Bytes::from([n / 25 % 5, n / 5 % 5, n % 5].map(|at| pieces[at]).concat());
        let keys: Vec<_> = (0..125).map(key).collect();
        for n in (0..125 * 125).step_by(3) {
            let bounds = [(n / 125, n), (n / 7, n / 11)].map(|(start, end)| (key(start), key(end)));
            let permissions: Vec<_> = (bounds.into_iter())
                .filter(|(key, end)| !key_range(key, end).is_empty())
                .map(|(key, range_end)| Permission {
                    perm_type: Type::Write.into(),
                    key,
                    range_end,
                })
                .collect();
            let coverage = Coverage::new(&permissions, Type::Write);
            for key in &keys {
                let names_key = |it: &Permission| key_range(&it.key, &it.range_end).contains(key);
                assert_eq!(
                    coverage.contains(key),
                    permissions.iter().any(names_key),
                    "{key:?} in {permissions:?}"
                );
            }
        }
    }
}
