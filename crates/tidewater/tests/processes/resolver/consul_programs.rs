//! Traefik, Prometheus and consul-template, configured for Consul as docs/discovery.md says.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    fs,
    process::{Command, Stdio},
};

use super::{
    consul::Consul,
    consumers::{Backend, free_address, start_prometheus},
    curl, fetch, saved_state, stdout_of,
};
use crate::support::{Background, TestCluster, eventually, status};

const FLAGS: [&str; 2] = ["--consul-kv=traefik/", "--consul-kv=/config/"];
const TEMPLATE: &str = r#"{{ key "config/fee" }}{{ range ls "config" }} {{ .Key }}{{ end }}
{{- range services }} {{ .Name }}:{{ end }}{{ range service "api" }} {{ .ID }}{{ end }}"#;

/// None of the programs inherits a proxy or settings of Consul's.
fn program(cluster: &TestCluster, name: &str, args: &[String]) -> Background {
    let mut command = Command::new(name);
    command.env_clear();
    command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command
        .args(args)
        .current_dir(cluster.dir())
        .stdin(Stdio::null());
    Background::start(command)
}

#[tokio::test]
#[ignore = "needs traefik and consul-template, which `.ci/run consul_programs` installs"]
async fn they_follow_changes_through_a_killed_leader_and_a_power_cut() {
    let mut cluster = TestCluster::start(3).await;
    let ip = cluster.client_address(0).ip();
    let backends = ["blue", "green", "red"].map(|name| (name, Backend::start(ip, name)));
    let register = |cluster: &TestCluster, which: usize| {
        let (id, backend) = &backends[which];
        let mut command = cluster.tidewater(&["register", "api", &backend.address, "--id", id]);
        command.args(["--ttl=5s", "--site=east", "--tag=traefik.enable=true"]);
        command.arg("--tag=traefik.http.routers.api.rule=Path(`/catalog`)");
        Background::start(command)
    };
    let configure = |cluster: &TestCluster, which: usize| {
        let (name, backend) = &backends[which];
        let url = format!("http://{}", backend.address);
        cluster.run(&[
            "put",
            "traefik/http/services/kv/loadbalancer/servers/0/url",
            &url,
        ]);
        cluster.run(&["put", "/config/fee", name]);
    };
    let blue = register(&cluster, 0);
    configure(&cluster, 0);
    cluster.run(&["put", "traefik/http/routers/kv/rule", "Path(`/kv`)"]);
    cluster.run(&["put", "traefik/http/routers/kv/service", "kv"]);
    let (resolver, consul) = Consul::start(&cluster, &FLAGS);

    let (at, front) = (consul.0, free_address(&cluster));
    let traefik = [
        format!("--entrypoints.web.address={front}"),
        format!("--providers.consulcatalog.endpoint.address={at}"),
        "--providers.consulcatalog.exposedbydefault=false".into(),
        "--providers.consulcatalog.watch=true".into(),
        format!("--providers.consul.endpoints={at}"),
        "--providers.providersthrottleduration=100ms".into(),
        "--global.checknewversion=false".into(),
    ];
    let _traefik = program(&cluster, "traefik", &traefik);
    fs::write(cluster.dir().join("in"), TEMPLATE).unwrap();
    let template = [format!("-consul-addr={at}"), "-template=in:out".into()];
    let _template = program(&cluster, "consul-template", &template);
    let scraping = format!(
        "scrape_configs:
  - job_name: consul
    consul_sd_configs: [{{server: '{at}', refresh_interval: 1s}}]
    relabel_configs:
      - {{source_labels: [__meta_consul_health, __meta_consul_metadata_site], regex: passing;east, action: keep}}
      - {{source_labels: [__meta_consul_service_id], target_label: id}}\n"
    );
    let (_prometheus, web) = start_prometheus(&cluster, &scraping);

    let out = cluster.dir().join("out");
    let last_seen = RefCell::default();
    let seen = || {
        let names = |names: BTreeSet<String>| Vec::from_iter(names).join(" ");
        let pages = |path: &str| {
            let page =
                |_| stdout_of(&mut curl(&format!("http://{front}/{path}"))).replace(" 1\n", "");
            names((0..4).map(page).collect())
        };
        let (_, targets) = fetch(&mut curl(&format!("http://{web}/api/v1/targets")));
        let targets = targets["data"]["activeTargets"]
            .as_array()
            .into_iter()
            .flatten();
        let targets = targets.map(|it| it["labels"]["id"].as_str().unwrap().into());
        let file = fs::read_to_string(&out).unwrap_or_default();
        let seen = [
            pages("catalog"),
            pages("kv"),
            names(targets.collect()),
            file,
        ];
        if last_seen.replace(seen.clone()) != seen {
            eprintln!("{seen:?}");
        }
        seen
    };
    let expected = |ids: &str, value: &str| {
        [ids, value, ids, &format!("{value} fee api: {ids}")].map(String::from)
    };
    eventually(async || seen() == expected("blue", "blue")).await;

    for node in cluster.nodes() {
        let status = status(&cluster.client_of(&[node])).await;
        if status.leader == status.header.unwrap().member_id {
            cluster.kill(node).unwrap();
            break;
        }
    }
    assert!(cluster.nodes().any(|node| cluster.pid(node).is_none()));
    cluster.client().get("any").await.unwrap();
    let green = register(&cluster, 1);
    configure(&cluster, 1);
    let before_cut = expected("blue green", "green");
    eventually(async || seen() == before_cut).await;
    eventually(async || saved_state(&cluster).contains("green")).await;

    // The resolver is back first, then the store. Every lease expires before the fleet has booted.
    let running: Vec<_> = cluster
        .nodes()
        .filter(|&it| cluster.pid(it).is_some())
        .collect();
    cluster.cut_power(&running).unwrap();
    drop((blue, green, resolver));
    let _resolver = consul.start_again(&cluster, &FLAGS);
    // The programs may not have asked again yet.
    let saved = consul.get("health/service/api?passing");
    assert_eq!(saved.each("/Service/ID"), ["blue", "green"]);
    assert_eq!(seen(), before_cut);
    cluster.start_all().await;
    eventually(async || {
        // The leases end one by one, and the first instance is held only once the second has gone.
        let [catalog, kv, targets, file] = seen();
        let listed = file.strip_prefix("green fee api: ").unwrap();
        for ids in [&catalog, &targets, listed] {
            assert!(["blue", "green", "blue green"].contains(&ids), "{ids}");
        }
        assert_eq!(kv, "green");
        consul.get("health/checks/api").each("/Notes") == ["held", "held"]
    })
    .await;
    cluster.run(&["put", "/config/fee", "held"]);
    let held = [
        "blue green",
        "green",
        "blue green",
        "held fee api: blue green",
    ];
    eventually(async || seen() == held).await;

    let _fleet = [0, 2].map(|which| register(&cluster, which));
    configure(&cluster, 2);
    eventually(async || seen() == expected("blue red", "red")).await;
}
