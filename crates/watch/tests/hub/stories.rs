use tidewater_watch::{Lane, Output, Resumption, WatchSpec};
use tidewater_wire::{Revision, pb};

use crate::rig::{FRAGMENT_BYTES, Rig, read, responses, revisions, watch};

#[test]
fn an_idle_watch_outlives_compaction() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    rig.create(stream, &watch("quiet", "", 0));
    rig.drain(stream);
    for _ in 0..500 {
        rig.write([("busy", 200)]);
        rig.follow();
    }
    rig.history.compact(rig.history.head());
    rig.maintain();
    let revision = rig.write([("quiet", 1)]);
    rig.follow();
    assert_eq!(revisions(&rig.drain(stream)), [revision.0]);
}

#[test]
fn only_a_quiet_client_that_understands_is_told_its_place_and_only_once() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    let asking = pb::WatchCreateRequest {
        progress_notify: true,
        ..watch("quiet", "", 0)
    };
    let watches = [
        (watch("quiet", "", 0), Resumption::Unprompted),
        (asking, Resumption::Unknown),
        (watch("quiet", "", 0), Resumption::Unknown),
        (watch("quiet", "", 0), Resumption::Never),
        (watch("quiet", "", 100), Resumption::Unprompted),
        (watch("busy", "", 0), Resumption::Unprompted),
    ];
    for (request, resumption) in watches {
        let spec = WatchSpec::from(&request).for_client(resumption);
        responses(|out| rig.hub.create(stream, &spec, Revision(0), out));
    }
    let horizon = rig.write([("busy", 1)]);
    let head = rig.write([("busy", 1)]);
    rig.follow();
    assert_eq!(rig.drain(stream).len(), 1);

    rig.hub.remind_before(horizon);
    assert_eq!(rig.hub.take_due(Lane::Key), Some(&0));
    let notices = rig.drain(stream).into_iter();
    let told = notices.map(|notice| (notice.watch_id, notice.header.unwrap().revision));
    assert_eq!(Vec::from_iter(told), [(0, head.0), (1, head.0)]);
    rig.hub.remind_before(head);
    assert_eq!(rig.drain(stream), []);

    let next = rig.write([("quiet", 1)]);
    rig.follow();
    assert_eq!(revisions(&rig.drain(stream)), [next.0; 4]);
}

#[test]
fn watches_that_read_a_large_value_from_the_disk_share_it() {
    let mut rig = Rig::new();
    let start = rig.write([("a", 100_000)]);
    for _ in 0..200 {
        rig.write([("b", 200)]);
    }
    rig.maintain();
    rig.follow();
    let sent = [0, 1].map(|number| {
        let stream = rig.hub.open(number);
        rig.create(stream, &watch("a", "", start.0));
        let mut out = Output::new(pb::ResponseHeader::default(), FRAGMENT_BYTES);
        rig.hub.fill(stream, &rig.history, &mut out);
        let mut page = read(&rig.history, &rig.hub.next_fetch(stream).unwrap()).unwrap();
        rig.hub.share(&mut page);
        rig.hub.fetched(stream, Ok(page), &mut out);
        out.take_chunk().1
    });
    assert!(sent[0].len() > 100_000);
    assert_eq!(sent[0].as_ptr(), sent[1].as_ptr());
}

#[test]
fn a_compacted_start_is_created_and_then_cancelled() {
    let mut rig = Rig::new();
    for _ in 0..9 {
        rig.write([("a", 1)]);
    }
    rig.follow();
    rig.history.compact(Revision(6));
    let stream = rig.hub.open(0);

    let [created, cancelled] = &rig.create(stream, &watch("a", "", 5))[..] else {
        panic!()
    };
    assert!(created.created && !created.canceled);
    assert!(cancelled.canceled && !cancelled.created);
    assert_eq!(cancelled.compact_revision, 6);

    let created = rig.create(stream, &watch("a", "", 6));
    assert_eq!(
        created[0].header.unwrap().revision,
        5,
        "clients resume from this header"
    );
    assert_eq!(revisions(&rig.drain(stream)), [6, 7, 8, 9, 10]);
}

#[test]
fn a_stalled_reader_gets_everything_from_history() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    rig.create(stream, &watch("k", "l", 0));
    rig.drain(stream);
    // More than the groups keep.
    for _ in 0..300 {
        rig.write([("k1", 64 << 10)]);
        rig.follow();
    }
    rig.maintain();
    assert_eq!(rig.hub.due_count(Lane::FanOut), 1);
    assert_eq!(revisions(&rig.drain(stream)), (2..=301).collect::<Vec<_>>());
}

#[test]
fn a_large_revision_is_split_only_for_a_watch_that_asks() {
    let mut rig = Rig::new();
    let (whole, split) = (rig.hub.open(0), rig.hub.open(1));
    rig.create(whole, &watch("k", "l", 0));
    rig.create(
        split,
        &pb::WatchCreateRequest {
            fragment: true,
            ..watch("k", "l", 0)
        },
    );
    rig.write(["k1", "k2", "k3"].map(|key| (key, FRAGMENT_BYTES * 100)));
    rig.follow();
    let shape = |responses: Vec<pb::WatchResponse>| -> Vec<_> {
        responses
            .iter()
            .map(|response| (response.events.len(), response.fragment))
            .collect()
    };
    assert_eq!(shape(rig.drain(whole)), [(3, false)]);
    assert_eq!(shape(rig.drain(split)), [(1, true), (1, true), (1, false)]);
}

#[test]
fn chosen_ids_are_honoured_and_bad_requests_refused() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    let with_id = |watch_id| pb::WatchCreateRequest {
        watch_id,
        ..watch("a", "", 0)
    };
    let requests = [
        with_id(1),
        with_id(0),
        with_id(0),
        with_id(1),
        watch("b", "a", 0),
    ];
    let answers = requests.map(|request| {
        let response = rig.create(stream, &request).remove(0);
        assert!(response.created);
        (response.watch_id, response.canceled)
    });
    assert_eq!(
        answers,
        [(1, false), (0, false), (2, false), (-1, true), (-1, true)]
    );
}

#[test]
fn periodic_progress_goes_only_to_idle_watches_that_asked() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    for (key, progress_notify) in [("idle", true), ("busy", true), ("idle", false)] {
        rig.create(
            stream,
            &pb::WatchCreateRequest {
                progress_notify,
                ..watch(key, "", 0)
            },
        );
    }
    rig.write([("busy", 1)]);
    rig.follow();
    rig.drain(stream);
    let mut notified = || -> Vec<_> {
        let notices = responses(|out| rig.hub.notify_idle(stream, out));
        notices
            .iter()
            .map(|notice| (notice.watch_id, notice.header.unwrap().revision))
            .collect()
    };
    assert_eq!(notified(), [(0, 2)]);
    assert_eq!(notified(), [(0, 2), (1, 2)]);
}

#[test]
fn a_change_that_many_watch_may_be_held_back() {
    let mut rig = Rig::new();
    for (number, key) in ["popular", "popular", "popular", "own"]
        .into_iter()
        .enumerate()
    {
        let stream = rig.hub.open(number);
        rig.create(stream, &watch(key, "", 0));
        rig.drain(stream);
    }
    rig.write([("popular", 1), ("own", 1)]);
    rig.write([("popular", 1)]);
    rig.follow();
    assert_eq!(rig.hub.take_due(Lane::Direct), Some(&3));
    assert_eq!(rig.hub.due_count(Lane::Key), 3);
}

#[test]
fn of_the_keys_that_many_watch_only_a_deleted_one_and_the_most_watched_are_urgent() {
    let mut rig = Rig::new();
    let mut streams = Vec::new();
    for (key, count) in [("global", 10), ("config", 5), ("lock", 4)] {
        rig.write([(key, 1)]);
        rig.follow();
        for _ in 0..count {
            let stream = rig.hub.open(streams.len());
            rig.create(stream, &watch(key, "", 0));
            rig.drain(stream);
            streams.push(stream);
        }
    }
    let due = |rig: &Rig| [Lane::Key, Lane::FanOut].map(|lane| rig.hub.due_count(lane));
    rig.write([("global", 1), ("config", 1), ("lock", 0)]);
    rig.follow();
    assert_eq!(due(&rig), [14, 5]);

    streams.drain(..10).for_each(|it| rig.hub.close(it));
    streams.iter().for_each(|&it| drop(rig.drain(it)));
    rig.write([("config", 1)]);
    rig.follow();
    assert_eq!(due(&rig), [19, 5], "it is now the most watched");
}

#[test]
fn a_change_that_matches_too_many_ranges_reaches_them_from_history() {
    let mut rig = Rig::new();
    let stream = rig.hub.open(0);
    for number in 0..200 {
        rig.create(stream, &watch("k", &format!("l{number}"), 0));
    }
    rig.drain(stream);
    let written: Vec<i64> = (0..600).map(|_| rig.write([("k1", 1)]).0).collect();
    rig.follow();
    assert_eq!(rig.hub.lagging(rig.hub.head(), |_| false), 200);

    let sent = rig.drain(stream);
    for id in 0..200 {
        let own: Vec<_> = sent
            .iter()
            .filter(|response| response.watch_id == id)
            .cloned()
            .collect();
        assert_eq!(revisions(&own), written);
    }
    assert_eq!(rig.hub.lagging(rig.hub.head(), |_| false), 0);
}

#[test]
fn a_vast_deletion_is_read_by_a_worker_and_only_for_the_watches_that_it_may_touch() {
    const KEYS: usize = 5000;
    let keys: Vec<_> = (0..KEYS).map(|number| format!("k{number:04}")).collect();
    for is_indexed in [false, true] {
        let mut rig = Rig::new();
        rig.write(keys.iter().map(|key| (key.as_str(), 1)));
        assert!(rig.history.is_backlogged());
        rig.maintain();
        rig.follow();
        let streams = [
            (watch("a", "k0000", 0), vec![3, 5]),
            (watch("k4999\0", "\0", 0), vec![3, 5]),
            (watch("a", "k0001", 0), vec![3, 4, 5]),
            (watch("k4999", "", 0), vec![4]),
            (watch("k2500", "k2502", 0), vec![4, 4]),
            (watch("k", "l", 0), vec![4; KEYS]),
        ];
        let streams = streams.map(|(request, expected)| {
            let stream = rig.hub.open(0);
            rig.create(stream, &request);
            rig.drain(stream);
            (stream, expected)
        });
        rig.write([("a", 1), ("z", 1)]);
        let (before, after) = keys.split_at(KEYS / 2);
        rig.write(after.iter().chain(before).map(|key| (key.as_str(), 0)));
        rig.write([("a", 1), ("z", 1)]);
        assert!(!rig.history.is_backlogged());
        rig.follow();
        if is_indexed {
            rig.maintain();
        }
        for (stream, expected) in streams {
            let mut sent = responses(|out| while rig.hub.fill(stream, &rig.history, out) {});
            if !is_indexed {
                let early = revisions(&sent);
                assert!(!early.contains(&4));
                assert_eq!(early == expected, !expected.contains(&4));
            }
            sent.extend(rig.drain(stream));
            assert_eq!(revisions(&sent), expected);
        }
    }
}

#[test]
fn a_stream_closed_in_slices_leaves_nothing_and_disturbs_no_other() {
    let mut rig = Rig::new();
    let (gone, staying) = (rig.hub.open(0), rig.hub.open(1));
    for stream in [gone, gone, staying, gone, gone, gone] {
        rig.create(stream, &watch("k", "", 0));
        rig.drain(stream);
    }
    assert!(rig.hub.shed(gone, 2));
    rig.write([("k", 1)]);
    rig.follow();
    assert!(rig.hub.shed(gone, 2));
    assert!(!rig.hub.shed(gone, 2));
    rig.hub.close(gone);
    assert_eq!(rig.hub.total_watches(), 1);
    assert_eq!(revisions(&rig.drain(staying)), [2]);
}

#[test]
fn a_watch_that_resumes_on_a_quiet_key_needs_no_disk() {
    let mut rig = Rig::new();
    let written = rig.write([("quiet", 10)]);
    for _ in 0..200 {
        rig.write([("busy", 1000)]);
    }
    rig.maintain();
    rig.follow();
    let mut needs_disk = |start: Revision| {
        let stream = rig.hub.open(0);
        rig.create(stream, &watch("quiet", "", start.0));
        rig.skip_unchanged(stream);
        responses(|out| _ = rig.hub.fill(stream, &rig.history, out));
        rig.hub.next_fetch(stream).is_some()
    };
    assert!(!needs_disk(written.next()));
    assert!(needs_disk(written));
}

#[test]
fn of_the_watches_that_resume_on_a_quiet_range_only_the_first_needs_the_disk() {
    let mut rig = Rig::new();
    let written = rig.write([("quiet/1", 10)]);
    for _ in 0..200 {
        rig.write([("busy", 1000)]);
    }
    rig.maintain();
    rig.follow();
    let [first, second] = [0, 1].map(|number| rig.hub.open(number));
    rig.create(first, &watch("quiet/", "quiet0", written.0));
    assert_eq!(revisions(&rig.drain(first)), [written.0]);

    rig.create(second, &watch("quiet/", "quiet0", written.next().0));
    responses(|out| _ = rig.hub.fill(second, &rig.history, out));
    assert!(rig.hub.next_fetch(second).is_none());
    rig.create(second, &watch("quiet/", "quiet0", written.0));
    assert_eq!(revisions(&rig.drain(second)), [written.0]);
}

#[test]
fn a_late_watch_gets_whole_revisions_from_its_group_in_few_messages() {
    let mut rig = Rig::new();
    let [late, prompt] = [0, 1].map(|number| rig.hub.open(number));
    for stream in [late, prompt] {
        rig.create(stream, &watch("a/", "a0", 0));
        rig.drain(stream);
    }
    let mut owed = Vec::new();
    for _ in 0..1000 {
        let revision = rig.write([("a/1", 100), ("a/2", 100), ("a/3", 100)]).0;
        rig.follow();
        assert_eq!(revisions(&rig.drain(prompt)), [revision; 3]);
        owed.extend([revision; 3]);
    }
    rig.history.compact(rig.history.head());
    rig.maintain();
    let messages = rig.drain(late);
    assert_eq!(revisions(&messages), owed);
    assert!((5..8).contains(&messages.len()), "{}", messages.len());
    assert!(messages.iter().all(|it| it.events.len() % 3 == 0));
}

#[test]
fn the_hub_leaves_a_long_revision_to_one_read_for_all_who_want_the_same() {
    let mut rig = Rig::new();
    let plain = watch("k", "l", 0);
    let in_fragments = pb::WatchCreateRequest {
        fragment: true,
        ..plain.clone()
    };
    let with_prev = pb::WatchCreateRequest {
        prev_kv: true,
        ..plain.clone()
    };
    let streams = [plain, in_fragments, with_prev].map(|request| {
        let stream = rig.hub.open(0);
        rig.create(stream, &request);
        rig.drain(stream);
        stream
    });
    let keys: Vec<_> = (0..3000).map(|number| format!("k{number}")).collect();
    let before = rig.write([("k", 1)]).0;
    let long = rig.write(keys.iter().map(|key| (&key[..], 100))).0;
    let after = rig.write([("k", 2)]).0;
    rig.follow();

    let [first, second, third] = streams.map(|stream| {
        let sent = responses(|out| while rig.hub.fill(stream, &rig.history, out) {});
        assert_eq!(revisions(&sent), [before]);
        rig.hub.next_fetch(stream).unwrap().first_revision()
    });
    assert!(first == second && first != third);
    let page = rig.history.read(&first.query()).unwrap();
    let shared = tidewater_watch::LongRevision::new(&first, page, FRAGMENT_BYTES);
    for (stream, is_split) in [(streams[0], false), (streams[1], true)] {
        let sent = responses(|out| rig.hub.fetched_long(stream, &shared, out));
        assert_eq!(revisions(&sent), [long; 3000]);
        let (last, earlier) = sent.split_last().unwrap();
        assert_eq!(!earlier.is_empty(), is_split);
        assert!(!last.fragment && earlier.iter().all(|it| it.fragment));
        assert_eq!(revisions(&rig.drain(stream)), [after]);
    }
}

#[test]
fn a_fill_is_charged_for_the_changes_that_filters_drop() {
    const PUTS: usize = 500;
    const WATCHES: usize = 200;
    // Watches that were there before the puts read them from their group, and later ones from history.
    for resumes in [false, true] {
        let mut rig = Rig::with(Default::default(), 16 << 20);
        let stream = rig.hub.open(0);
        let mut deletions = watch("k", "", 2);
        deletions.push_filters(pb::watch_create_request::FilterType::Noput);
        let open = |rig: &mut Rig| (0..WATCHES).for_each(|_| drop(rig.create(stream, &deletions)));
        if !resumes {
            open(&mut rig);
        }
        (0..PUTS).for_each(|_| _ = rig.write([("k", 1)]));
        rig.follow();
        if resumes {
            open(&mut rig);
        }
        let (mut fills, mut more) = (0, true);
        while more {
            responses(|out| more = rig.hub.fill(stream, &rig.history, out));
            fills += 1;
        }
        assert!(fills > PUTS * WATCHES / 5000, "{fills} fills");
        let deleted = rig.write([("k", 0)]);
        rig.follow();
        assert_eq!(revisions(&rig.drain(stream)), [deleted.0; WATCHES]);
    }
}
