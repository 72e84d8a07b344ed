//! A successor's calls to the members that it has left behind.

use std::{
    io::{self, ErrorKind},
    net::TcpStream,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use tidewater_node::{BackupHeader, Founding, Node};
use tidewater_state::State;
use tidewater_wire::{ClusterId, Generation};
use tokio::{net::TcpListener, time::timeout};

use crate::support::*;

#[tokio::test]
async fn a_lost_member_is_called_again_while_earlier_calls_hang() {
    let lost = TcpListener::bind("127.0.0.1:0").await.unwrap();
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
    state.set_peer_urls(vec![format!("http://{}", lost.local_addr().unwrap())]);
    let epoch = UNIX_EPOCH.elapsed().unwrap();
    Founding::begin(&config, 1)
        .and_then(|it| it.succeeding(&backup, &state, epoch, false, false))
        .and_then(|it| it.finish(State::default(), |_| Ok(())))
        .unwrap();
    let _successor = Node::start(config).unwrap();

    let is_open = |mut call: &TcpStream| {
        io::copy(&mut call, &mut io::sink()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    };
    let mut calls = Vec::new();
    for _ in 0..10 {
        let accepted = timeout(Duration::from_mins(1), lost.accept()).await;
        calls.push(accepted.unwrap().unwrap().0.into_std().unwrap());
        if calls.iter().filter(|it| is_open(it)).count() > 1 {
            return;
        }
    }
    panic!("each call waited for the last to end");
}
