//! HAProxy and Prometheus, configured as docs/discovery.md says.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Write},
    net::{IpAddr, SocketAddr, TcpListener},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use super::{curl, fetch, start, stdout_of};
use crate::support::{Background, TestCluster, eventually};

/// A web server whose every page is one metric with the server's name.
pub struct Backend {
    pub address: String,
    is_hung: Arc<AtomicBool>,
}

impl Backend {
    pub fn start(ip: IpAddr, name: &'static str) -> Self {
        let listener = TcpListener::bind((ip, 0)).unwrap();
        let backend = Self {
            address: listener.local_addr().unwrap().to_string(),
            is_hung: Arc::default(),
        };
        let is_hung = Arc::clone(&backend.is_hung);
        thread::spawn(move || {
            let mut unanswered = Vec::new();
            for mut stream in listener.incoming().flatten() {
                if is_hung.load(Ordering::Relaxed) {
                    unanswered.push(stream);
                    continue;
                }
                BufReader::new(&stream)
                    .lines()
                    .map_while(Result::ok)
                    .find(String::is_empty);
                let _ = stream.write_all(
                    format!("HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\n{name} 1\n")
                        .as_bytes(),
                );
            }
        });
        backend
    }
}

/// An address on the cluster's own loopback address that nothing listens on.
pub fn free_address(cluster: &TestCluster) -> SocketAddr {
    let listener = TcpListener::bind((cluster.client_address(0).ip(), 0)).unwrap();
    listener.local_addr().unwrap()
}

/// Returns the process, and the address of its API.
pub fn start_prometheus(cluster: &TestCluster, config: &str) -> (Background, SocketAddr) {
    fs::write(cluster.dir().join("prometheus.yml"), config).unwrap();
    let web = free_address(cluster);
    let mut prometheus = Command::new("prometheus");
    prometheus
        .args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=metrics",
            "--log.level=error",
        ])
        .arg(format!("--web.listen-address={web}"))
        .current_dir(cluster.dir())
        .stdin(Stdio::null());
    (Background::start(prometheus), web)
}

#[tokio::test]
async fn haproxy_finds_two_instances_on_one_address_and_stops_using_a_hung_one() {
    let cluster = TestCluster::start(1).await;
    let backends =
        ["blue", "green"].map(|name| Backend::start(cluster.client_address(0).ip(), name));
    let _registrations = backends.each_ref().map(|backend| {
        let mut register = cluster.tidewater(&["register", "api", &backend.address, "--ttl=120s"]);
        register.args([
            "--check-http=/",
            "--check-interval=200ms",
            "--check-timeout=1s",
        ]);
        Background::start(register)
    });
    let (_resolver, at) = start(&cluster, &[]);
    let (config, socket) = (
        cluster.dir().join("haproxy.cfg"),
        cluster.dir().join("front"),
    );
    let text = format!(
        "defaults
           mode http
           timeout connect 2s
           timeout client 30s
           timeout server 2s
         resolvers tidewater
           nameserver local {}
           accepted_payload_size 65535
         listen api
           bind {}
           balance roundrobin
           server-template api 4 _api._tcp.service.tidewater.internal resolvers tidewater init-addr none\n",
        at.dns,
        socket.display()
    );
    fs::write(&config, text).unwrap();
    let mut haproxy = Command::new("haproxy");
    haproxy.args(["-db", "-f"]).arg(config);
    let _haproxy = Background::start(haproxy);

    let pages = || -> Vec<String> {
        let page = |_| stdout_of(curl("http://localhost/").arg("--unix-socket").arg(&socket));
        (0..6)
            .map(page)
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    };
    eventually(async || pages() == ["blue 1\n", "green 1\n"]).await;
    backends[0].is_hung.store(true, Ordering::Relaxed);
    eventually(async || at.records("api.service", "SRV").len() == 1).await;
    eventually(async || pages() == ["green 1\n"]).await;
}

#[tokio::test]
async fn prometheus_discovers_and_scrapes_an_instance() {
    let cluster = TestCluster::start(1).await;
    let ip = cluster.client_address(0).ip();
    let backend = Backend::start(ip, "blue");
    cluster.run(&["put", "/services/api/1", &backend.address]);
    let (_resolver, at) = start(&cluster, &[]);
    let text = format!(
        "scrape_configs:
  - job_name: tidewater-services
    scrape_interval: 1s
    http_sd_configs:
      - url: http://{}/v1/prometheus
        refresh_interval: 1s
    relabel_configs:
      - source_labels: [__meta_tidewater_service]
        target_label: job\n",
        at.http
    );
    let (_prometheus, web) = start_prometheus(&cluster, &text);

    let labels = || {
        fetch(&mut curl(&format!("http://{web}/api/v1/query?query=blue"))).1["data"]["result"][0]["metric"].clone()
    };
    eventually(async || labels()["job"] == "api").await;
    assert_eq!(labels()["instance"], backend.address);
}
