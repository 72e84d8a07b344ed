//! A successor's calls to the members that it has left behind.

use std::{
    io::{self, ErrorKind},
    net::TcpStream,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tempfile::TempDir;
use tidewater_node::{BackupHeader, Founding, Node};
use tidewater_state::State;
use tidewater_wire::{ClusterId, Generation};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use crate::support::*;

fn successor_of(lost: &[TcpListener]) -> (Node, TempDir) {
    let mut config = Member::new("successor").config;
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    config.data_dir = folder.path().join("data");
    config.runtime_dir = folder.path().into();
    let backup = BackupHeader {
        cluster: ClusterId(7),
        generation: Generation::of(ClusterId(7), None),
        taken_at: SystemTime::now(),
        position: None,
    };
    let mut state = State::default();
    let url = |it: &TcpListener| format!("http://{}", it.local_addr().unwrap());
    state.set_peer_urls(lost.iter().map(url).collect());
    let epoch = UNIX_EPOCH.elapsed().unwrap();
    Founding::begin(&config, 1)
        .and_then(|it| it.succeeding(&backup, &state, epoch, false, false))
        .and_then(|it| it.finish(State::default(), |_| Ok(())))
        .unwrap();
    (Node::start(config).unwrap(), folder)
}

fn is_open(mut call: &TcpStream) -> bool {
    io::copy(&mut call, &mut io::sink()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
}

#[tokio::test]
async fn a_lost_member_is_called_again_while_earlier_calls_hang() {
    let lost = [TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let _successor = successor_of(&lost);

    let mut calls = Vec::new();
    for _ in 0..10 {
        let accepted = timeout(Duration::from_mins(1), lost[0].accept()).await;
        calls.push(accepted.unwrap().unwrap().0.into_std().unwrap());
        if calls.iter().filter(|it| is_open(it)).count() > 1 {
            return;
        }
    }
    panic!("each call waited for the last to end");
}

#[tokio::test]
async fn calls_to_many_lost_members_keep_few_connections_open() {
    let mut lost = Vec::new();
    for _ in 0..16 {
        lost.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let _successor = successor_of(&lost);
    let (arrive, mut arrivals) = mpsc::unbounded_channel();
    for listener in lost {
        let arrive = arrive.clone();
        tokio::spawn(async move { while arrive.send(listener.accept().await).is_ok() {} });
    }

    let mut calls = Vec::new();
    for _ in 0..170 {
        let accepted = timeout(Duration::from_mins(1), arrivals.recv()).await;
        calls.push(accepted.unwrap().unwrap().unwrap().0.into_std().unwrap());
    }
    let open = calls.iter().filter(|it| is_open(it)).count();
    assert!(open <= 128, "{open} calls are open");
}
