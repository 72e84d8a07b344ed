//! Lets the queries that one change wakes share one answer, which is encoded and kept once.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, OnceLock, Weak},
};

use super::request::Resource;
use crate::web::Reply;

/// An answer, with its index.
type Shared = OnceLock<(u64, Reply)>;

/// The waiting queries, by what they ask for. Only its members keep a group, or its answer, alive.
#[derive(Default)]
pub struct Groups(Mutex<HashMap<Resource, Weak<Shared>>>);

pub struct Membership(Arc<Shared>);

impl Groups {
    /// Makes sure that `membership` is of a group that has had no answer yet.
    pub fn join(&self, resource: &Resource, membership: &mut Option<Membership>) {
        if membership.as_ref().is_some_and(|it| it.0.get().is_none()) {
            return;
        }
        let mut groups = self.0.lock().expect("no holder panics");
        let open = groups.get(resource).and_then(Weak::upgrade);
        let group = open.filter(|it| it.get().is_none()).unwrap_or_else(|| {
            if groups.len() == groups.capacity() {
                groups.retain(|_, group| group.strong_count() > 0);
                let live = groups.len();
                groups.shrink_to(2 * live);
                groups.reserve(live);
            }
            let group = Arc::default();
            groups.insert(resource.clone(), Arc::downgrade(&group));
            group
        });
        *membership = Some(Membership(group));
    }
}

impl Membership {
    /// The group's answer, if that is news after `known`. It may be older than the one that `build`
    /// gives with `index`, so that a storm of changes does not cost each member an answer of its own.
    pub fn share(&self, known: u64, index: u64, build: impl Fn() -> Reply) -> Reply {
        match self.0.get_or_init(|| (index, build())) {
            (shared, reply) if *shared > known => reply.clone(),
            _ => build(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::request::Keys, *};

    fn member(groups: &Groups, path: usize) -> Membership {
        let resource = Resource::Keys(Keys {
            path: path.to_string(),
            ..Keys::default()
        });
        let mut membership = None;
        groups.join(&resource, &mut membership);
        membership.unwrap()
    }

    #[test]
    fn an_answer_is_shared_only_by_those_that_waited_for_it_and_find_it_new() {
        let groups = Groups::default();
        let share = |member: &Membership, known, text: &str| {
            let build = || Reply::text("text/plain", text.into());
            member.share(known, known + 2, build).body.to_vec()
        };
        let [first, second, other] = [1, 1, 2].map(|path| member(&groups, path));
        assert_eq!(share(&first, 7, "first"), b"first");
        assert_eq!(share(&second, 8, "second"), b"first");
        assert_eq!(share(&second, 9, "newer"), b"newer");
        assert_eq!(share(&other, 7, "other"), b"other");
        assert_eq!(share(&member(&groups, 1), 7, "late"), b"late");
    }

    #[test]
    fn groups_without_members_are_forgotten() {
        let groups = Groups::default();
        (0..10_000).for_each(|path| drop(member(&groups, path)));
        assert!(groups.0.lock().unwrap().len() < 10);
    }
}
