//! S3 servers on loopback: SeaweedFS, whose `weed` must be on the path, and one that only refuses.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    process::{Command, Stdio},
    thread,
};

use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::TempDir;

use super::{
    Key,
    archive::{Archive, at, saved},
    failures::check_restores_across_kills,
};
use crate::support::{Background, TestCluster, eventually, fail};

/// Below the ports that the kernel hands out.
const PORTS: Range<u16> = 21_400..21_900;
const RESERVATION_IP: Ipv4Addr = Ipv4Addr::new(127, 15, 255, 1);

struct S3Server {
    process: Background,
    archive: Archive,
    _folder: TempDir,
    _reservations: Vec<TcpListener>,
}

impl S3Server {
    /// It listens on the cluster's own loopback address, and has taken one backup of it.
    async fn start(cluster: &TestCluster) -> Self {
        let (folder, ip) = (TempDir::new().unwrap(), cluster.client_address(0).ip());
        let keys = json!([{"accessKey": "test", "secretKey": "secret"}]);
        let user = json!({"name": "test", "credentials": keys, "actions": ["Admin"]});
        fs::write(
            folder.path().join("s3.json"),
            json!({"identities": [user]}).to_string(),
        )
        .unwrap();
        let (port_flags, reservations) = reserve_ports();
        let port = reservations[0].local_addr().unwrap().port();
        let mut command = Command::new("weed");
        command
            .args(["-logdir=.", "server", "-dir=.", "-master.telemetry=false"])
            .args(["-master.raftHashicorp", "-master.volumeSizeLimitMB=64"])
            .args(["-volume.max=32", "-volume.minFreeSpace=0"])
            .args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args([format!("-ip={ip}"), format!("-ip.bind={ip}")])
            .args(port_flags)
            .current_dir(&folder)
            .stderr(Stdio::null());
        let process = Background::start(command);
        let mut archive = Archive {
            // An administrator's first write makes the bucket.
            location: "s3://backups/probe".into(),
            variables: variables(format!("http://{ip}:{port}")),
        };
        eventually(async || {
            archive
                .back_up(cluster, &["--no-encryption"])
                .output()
                .unwrap()
                .status
                .success()
        })
        .await;
        archive.location = "s3://backups/prod/main".into();
        Self {
            process,
            archive,
            _folder: folder,
            _reservations: reservations,
        }
    }
}

pub(super) fn variables(url: String) -> Vec<(&'static str, String)> {
    vec![
        ("AWS_ENDPOINT_URL", url.clone()),
        ("AWS_METADATA_ENDPOINT", url),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", "secret".into()),
    ]
}

/// A flag for each of the server's ports, with S3's first, and a listener that reserves the number.
/// SeaweedFS names sockets in /tmp by port alone, so two servers must not share a number even on
/// different addresses.
fn reserve_ports() -> (Vec<String>, Vec<TcpListener>) {
    let (mut flags, mut reservations) = (Vec::new(), Vec::new());
    let mut free = PORTS.filter_map(|port| TcpListener::bind((RESERVATION_IP, port)).ok());
    for part in ["s3", "master", "volume", "filer"] {
        for kind in ["port", "port.grpc"] {
            let reservation = free.next().expect("a free port");
            let port = reservation.local_addr().unwrap().port();
            flags.push(format!("-{part}.{kind}={port}"));
            reservations.push(reservation);
        }
    }
    (flags, reservations)
}

/// One test, since the server takes seconds to start.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS: run `.ci/run s3_backup`"]
async fn a_bucket_restores_each_state_and_its_pause_holds_up_no_write() {
    let mut cluster = TestCluster::start(3).await;
    let server = S3Server::start(&cluster).await;
    let (archive, client, key) = (&server.archive, cluster.client(), Key::new());
    // The full backup needs two parts.
    for number in 0..9 {
        client
            .put(format!("large/{number}"), vec![number; 1 << 20])
            .await
            .unwrap();
    }
    let mut command = archive.back_up(&cluster, &[&key.encrypt_to]);
    assert!(fail(command.env("AWS_SECRET_ACCESS_KEY", "wrong"), 1).contains("403"));
    assert!(
        fail(command.env_remove("AWS_ACCESS_KEY_ID"), 1).contains("AWS_ACCESS_KEY_ID is not set")
    );

    let uploader = archive.follow(&cluster, &[&key.encrypt_to]);
    uploader.says("saved full/").await;
    server.process.signal(Signal::SIGSTOP);
    let mut revision = 0;
    for number in 0..100 {
        revision = client.put("meanwhile", [number]).await.unwrap().0;
    }
    server.process.signal(Signal::SIGCONT);
    let time = at(saved(&cluster).await);
    assert_eq!(
        archive.verify(&[&key.identity, &time])["revision"],
        revision
    );
    drop(uploader);

    check_restores_across_kills(&mut cluster, archive, &key).await;
}

#[tokio::test]
async fn an_uploader_exits_once_its_keys_have_expired() {
    let cluster = TestCluster::start(1).await;
    let listener = TcpListener::bind((cluster.client_address(0).ip(), 0)).unwrap();
    let archive = Archive {
        location: "s3://backups/prod".into(),
        variables: variables(format!("http://{}", listener.local_addr().unwrap())),
    };
    thread::spawn(move || {
        // The first refusal is one that may pass.
        for (code, client) in ["BadDigest", "ExpiredToken"]
            .iter()
            .zip(listener.incoming())
        {
            let mut client = client.unwrap();
            (BufReader::new(&client).lines()).find(|line| line.as_ref().unwrap().is_empty());
            let body = format!("<Error><Code>{code}</Code></Error>");
            write!(
                client,
                "HTTP/1.1 400 Bad\r\nConnection: close\r\n\r\n{body}"
            )
            .unwrap();
        }
    });
    let flags = ["--follow", "--interval=100ms", "--no-encryption"];
    let mut uploader = archive.back_up(&cluster, &flags);
    let complaint = fail(&mut uploader, 1);
    assert!(complaint.contains("ExpiredToken"), "{complaint}");
}
