//! The views of the Attach call: a reader's decoder, and a node's topics against their readers.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use tidewater_state::{Caller, Command, Op, State, Terms};
use tidewater_storage::{History, HistoryOptions, MemDisk};
use tidewater_watch::{StreamId, ViewSpec, Views};
use tidewater_wire::{
    KeyRange, Revision,
    attach::{AttachResponse, MAX_VIEW_BYTES, Table},
    mvccpb::KeyValue,
    pb,
};

use crate::Target;

/// Each line is a step, and its first byte says which. See [`World::step`].
const SCRIPT: &str = r#"=a/1 {"addr":"10.0.0.7:80","zone":"east","weight":100}
=a/2 {"addr":"10.0.13.20:80","zone":"north","weight":100}
+a/ a0
+a/2
+a/1 b
?
-a/1
=a/3 {"addr":"10.0.0.9:80","zone":"east","weight":5}
=a/1 back in another slot
?
-a/2
=a/4 x
^
>
=a/3 missed by the feed
-a/4
!
?
-a/ a0
+a/ a0
=a/5 after all were gone
=a/6 after all were gone too
x
?"#;
/// Low enough that a longer script meets them.
const MAX_TOPIC_BYTES: usize = 8 << 10;
const MAX_RESPONSE_BYTES: usize = 1 << 10;

pub const UPDATE: Target = Target {
    name: "attach_update",
    samples: || play(SCRIPT.as_bytes()).0,
    run: |input| {
        let Ok(response) = AttachResponse::decode(input) else {
            return false;
        };
        let known = |key: &[u8]| {
            Some(KeyValue {
                key: Bytes::copy_from_slice(key),
                ..KeyValue::default()
            })
        };
        let mut table = Table::default();
        let edits = response.updates.iter().map(|it| table.apply(it, known));
        for edit in edits.flatten() {
            let bytes = edit.put.iter().map(|it| it.key.len() + it.value.len());
            assert!(bytes.sum::<usize>() <= MAX_VIEW_BYTES);
        }
        true
    },
};

pub const VIEWS: Target = Target {
    name: "attach_views",
    samples: || vec![SCRIPT.into()],
    run: |input| play(input).1,
};

/// Returns the responses, and whether every line was a step.
fn play(script: &[u8]) -> (Vec<Vec<u8>>, bool) {
    let state = State::new(0);
    let options = HistoryOptions::default();
    let history = History::open(
        MemDisk::new().disk(),
        options,
        state.revision(),
        Revision(-1),
    );
    let mut views = Views::new(state.revision(), MAX_TOPIC_BYTES);
    let mut world = World {
        stream: views.open(()),
        views,
        history: history.expect("the disk is empty"),
        state,
        copies: BTreeMap::new(),
        last_number: 0,
        is_due: [false; 2],
        responses: Vec::new(),
    };
    let steps = script.split(|&byte| byte == b'\n').take(200);
    let refused = steps.filter(|line| world.step(line).is_none()).count();
    world.fill();
    world.views.close(world.stream);
    assert_eq!((world.views.bytes(), world.views.total_views()), (0, 0));
    (world.responses, refused == 0)
}

struct World {
    state: State,
    history: History,
    views: Views<()>,
    stream: StreamId,
    copies: BTreeMap<u32, Copy>,
    last_number: u32,
    /// Whether a fill would come for the changes that can wait, and for those that press.
    is_due: [bool; 2],
    responses: Vec<Vec<u8>>,
}

struct Copy {
    range: KeyRange,
    /// `None` until the view has begun on this stream.
    table: Option<Table>,
    keys: BTreeMap<Bytes, KeyValue>,
    revision: Revision,
}

impl World {
    fn step(&mut self, line: &[u8]) -> Option<()> {
        let (verb, rest) = line.split_first()?;
        let mut words = (rest.splitn(2, |&byte| byte == b' ')).map(Bytes::copy_from_slice);
        let (key, rest) = (words.next()?, words.next().unwrap_or_default());
        match verb {
            b'=' if !key.is_empty() => self.write(Op::Put(pb::PutRequest {
                key,
                value: rest,
                ..Default::default()
            })),
            b'-' if !key.is_empty() => self.write(Op::DeleteRange(pb::DeleteRangeRequest {
                key,
                range_end: rest,
                prev_kv: false,
            })),
            b'+' => {
                self.last_number += 1;
                let (range, table, keys) = (KeyRange::new(key, rest), None, BTreeMap::new());
                (self.copies).insert(
                    self.last_number,
                    Copy {
                        range,
                        table,
                        keys,
                        revision: Revision(0),
                    },
                );
                self.begin(self.last_number);
                self.fill();
            }
            b'x' => (self.views).drop_view(self.stream, self.copies.pop_first()?.0),
            b'?' => self.fill(),
            b'^' => self.fill_some(true),
            b'!' => self.history.forget_recent(),
            b'>' => self.move_on(),
            _ => return None,
        }
        Some(())
    }

    fn write(&mut self, op: Op) {
        let (caller, mut changes) = (Caller::Anonymous, Vec::new());
        drop((self.state).apply(
            Command { caller, op },
            Terms::default(),
            false,
            &mut changes,
        ));
        if !changes.is_empty() {
            self.history.append(changes);
        }
    }

    /// To a node that has never seen these ranges.
    fn move_on(&mut self) {
        self.views = Views::new(self.state.revision(), MAX_TOPIC_BYTES);
        self.stream = self.views.open(());
        self.copies.values_mut().for_each(|copy| copy.table = None);
        for number in Vec::from_iter(self.copies.keys().copied()) {
            self.begin(number);
        }
        self.fill();
    }

    fn begin(&mut self, number: u32) {
        while self.views.follow(&self.history, || &self.state) {}
        let spec = ViewSpec {
            number,
            range: self.copies[&number].range.clone(),
            known: self.copies[&number].revision,
            is_patient: false,
            guard: None,
        };
        (self.views).begin(self.stream, [spec], &self.state, MAX_TOPIC_BYTES);
    }

    /// Afterwards every view that has not ended must be the state's.
    fn fill(&mut self) {
        self.fill_some(false);
    }

    fn fill_some(&mut self, only_pressed: bool) {
        while self.views.follow(&self.history, || &self.state) {}
        while let Some((_, pace)) = self.views.take_due() {
            self.is_due[usize::from(pace.presses())] = true;
        }
        let (is_due, mut message) = (self.is_due.contains(&true), Vec::new());
        self.is_due = [self.is_due[0] && only_pressed, false];
        (self.views).fill(self.stream, only_pressed, MAX_RESPONSE_BYTES, &mut message);
        let (response, head) = (
            AttachResponse::decode(&message[..]).unwrap(),
            self.views.head(),
        );
        if !response.partial && (!only_pressed || !message.is_empty()) {
            self.copies.values_mut().for_each(|it| it.revision = head);
        }
        for update in response.updates {
            if !update.ended.is_empty() {
                self.copies.remove(&update.view).unwrap();
                continue;
            }
            let Copy {
                table,
                keys,
                revision,
                ..
            } = self.copies.get_mut(&update.view).unwrap();
            *revision = head;
            let is_first = table.is_none();
            assert!(is_first || is_due, "nobody would have been woken");
            let edit = (table.get_or_insert_default()).apply(&update, |key| keys.get(key).cloned());
            let edit = edit.unwrap();
            keys.retain(|key, _| !is_first && !edit.deleted.contains(key));
            keys.extend(edit.put.into_iter().map(|it| (it.key.clone(), it)));
        }
        for copy in self.copies.values().filter(|it| it.revision == head) {
            let stored = (self.state.records(&copy.range)).map(|it| KeyValue::decode(it.wire()));
            let stored = stored.map(Result::unwrap);
            assert!(copy.table.is_some() && stored.eq(copy.keys.values().cloned()));
        }
        (self.responses).extend(Some(message).filter(|it| !it.is_empty()));
    }
}
