//! Random writes, watches, stalls and compactions. Whatever a client has been sent must always be
//! a prefix of what its watch is owed, and in the end all of it.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_watch::{Fetch, Lane, StreamId};
use tidewater_wire::{KeyRange, Revision, mvccpb, pb};

use crate::rig::{Rig, read, responses, watch};

const KEYS: [&str; 7] = ["a", "a/1", "a/2", "b", "b/1", "b/2", "c"];
const RANGES: [(&str, &str); 6] = [
    ("a", ""),
    ("a/", "a0"),
    ("a/2", "b/2"),
    ("b", "\0"),
    ("c", ""),
    ("", "\0"),
];

struct Client {
    stream: StreamId,
    watches: BTreeMap<i64, Watched>,
    fetch: Option<Fetch>,
    /// The hub or the last fill has said that there is something to send.
    due: bool,
    progress_owed: bool,
}

struct Watched {
    request: pb::WatchCreateRequest,
    /// The compaction point at its creation, where events have no `prev_kv`.
    oldest: Revision,
    got: Vec<mvccpb::Event>,
}

#[derive(Default)]
struct Seen {
    fetches: usize,
    compactions: usize,
    notices: usize,
}

#[test]
fn every_watch_gets_each_change_once_and_in_order() {
    let mut seen = Seen::default();
    for seed in 0..60 {
        run(seed, &mut seen);
    }
    assert!(seen.fetches > 100 && seen.compactions > 10 && seen.notices > 100);
}

fn run(seed: u64, seen: &mut Seen) {
    let kept_bytes = [16 << 20, 16 << 10][seed as usize % 2];
    let (mut rig, mut rng) = (Rig::keeping(kept_bytes), StdRng::seed_from_u64(seed));
    rig.long.changes = 2;
    // Values that fill a message soon, and those that are too long to copy.
    let long = [1, 8000, 9000][seed as usize % 3];
    let mut clients: Vec<_> = (0..4)
        .map(|number| Client::open(&mut rig, number))
        .collect();
    for _ in 0..600 {
        let number = rng.random_range(0..clients.len());
        let client = &mut clients[number];
        match rng.random_range(0..100) {
            0..45 => {
                let keys: BTreeSet<_> = (0..3)
                    .map(|_| KEYS[rng.random_range(0..KEYS.len())])
                    .collect();
                rig.write(keys.into_iter().map(|key| {
                    (
                        key,
                        [0, 0, 300, 300, 600, 600, long][rng.random_range(0..7)],
                    )
                }));
            }
            45..55 => rig.follow(),
            55..62 => client.create(&mut rig, &mut rng),
            62..65 => {
                if let Some((id, _)) = client.watches.pop_first() {
                    let answer = responses(|out| rig.hub.cancel(client.stream, id, "", out));
                    assert!(answer[0].canceled);
                }
            }
            65..70 => rig.maintain(),
            70 => rig
                .history
                .compact(Revision(rng.random_range(1..=rig.history.head().0))),
            71 => {
                rig.hub.close(client.stream);
                *client = Client::open(&mut rig, number);
            }
            72..76 => {
                rig.hub.request_progress(client.stream);
                (client.due, client.progress_owed) = (true, true);
            }
            _ if client.due || client.fetch.is_some() => client.fill(&mut rig, rng.random(), seen),
            _ => {}
        }
        wake(&mut rig, &mut clients);
    }
    rig.follow();
    wake(&mut rig, &mut clients);
    for mut client in clients {
        while client.due || client.fetch.is_some() {
            client.fill(&mut rig, true, seen);
        }
        for watched in client.watches.values() {
            assert_eq!(
                watched.got,
                watched.owed(&rig, Revision::MAX),
                "seed {seed}"
            );
        }
        rig.hub.close(client.stream);
    }
    assert_eq!(rig.hub.total_watches(), 0);
}

fn wake(rig: &mut Rig, clients: &mut [Client]) {
    for lane in [Lane::Direct, Lane::Key, Lane::FanOut] {
        while rig.hub.due_count(lane) > 0 {
            if let Some(&number) = rig.hub.take_due(lane) {
                clients[number].due = true;
            }
        }
    }
}

impl Client {
    fn open(rig: &mut Rig, number: usize) -> Self {
        Self {
            stream: rig.hub.open(number),
            watches: BTreeMap::new(),
            fetch: None,
            due: false,
            progress_owed: false,
        }
    }

    fn create(&mut self, rig: &mut Rig, rng: &mut StdRng) {
        let (key, end) = RANGES[rng.random_range(0..RANGES.len())];
        let start = rng.random_range(1..rig.history.head().0 + 3) * rng.random_range(0..3).min(1);
        let mut request = pb::WatchCreateRequest {
            prev_kv: rng.random_ratio(1, 3),
            fragment: rng.random(),
            filters: vec![rng.random_range(0..5)],
            ..watch(key, end, start)
        };
        let answers = rig.create(self.stream, &request);
        rig.skip_unchanged(self.stream);
        if start == 0 {
            request.start_revision = answers[0].header.unwrap().revision + 1;
        }
        let compacted = request.start_revision < rig.history.oldest().0;
        assert_eq!(answers.len() == 2, compacted);
        if !compacted {
            self.watches.insert(
                answers[0].watch_id,
                Watched {
                    request,
                    oldest: rig.history.oldest(),
                    got: Vec::new(),
                },
            );
        }
        self.due = true;
    }

    fn fill(&mut self, rig: &mut Rig, disk_answers: bool, seen: &mut Seen) {
        let sent = responses(|out| {
            if let Some(fetch) = self.fetch.take_if(|_| disk_answers) {
                rig.hub
                    .fetched(self.stream, read(&rig.history, &fetch), out);
                seen.fetches += 1;
            }
            self.due = rig.hub.fill(self.stream, &rig.history, out);
            self.fetch = self.fetch.take().or(rig.hub.next_fetch(self.stream));
        });
        for response in sent {
            let through = Revision(response.header.unwrap().revision);
            if response.watch_id == -1 {
                assert!(std::mem::take(&mut self.progress_owed));
                self.watches
                    .values()
                    .for_each(|watched| assert_eq!(watched.got, watched.owed(rig, through)));
                seen.notices += 1;
            } else if response.canceled {
                assert_eq!(response.compact_revision, rig.history.oldest().0);
                self.watches.remove(&response.watch_id).unwrap();
                seen.compactions += 1;
            } else {
                let watched = self.watches.get_mut(&response.watch_id).unwrap();
                watched.got.extend(response.events);
                if !response.fragment {
                    assert_eq!(watched.got, watched.owed(rig, through));
                }
            }
        }
    }
}

impl Watched {
    fn owed(&self, rig: &Rig, through: Revision) -> Vec<mvccpb::Event> {
        let request = &self.request;
        let range = KeyRange::new(request.key.clone(), request.range_end.clone());
        let decode =
            |record: &tidewater_state::Record| mvccpb::KeyValue::decode(record.wire()).unwrap();
        let changes = rig.log.iter().filter(|change| {
            let record = &change.record;
            range.contains(record.key())
                && (request.start_revision..=through.0).contains(&record.mod_revision().0)
                && request.filters[0] != i32::from(record.is_tombstone())
        });
        changes
            .map(|change| mvccpb::Event {
                r#type: change.record.is_tombstone().into(),
                kv: Some(decode(&change.record)),
                prev_kv: change
                    .prev
                    .as_ref()
                    .filter(|_| request.prev_kv && change.record.mod_revision() > self.oldest)
                    .map(decode),
            })
            .collect()
    }
}
