//! `tidewater render`, with real files, checks and reloads.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
};

use nix::sys::signal::Signal;
use tidewater_client::{Operation, Txn};

use crate::support::{Background, LONG_TTL, TestCluster, eventually, fail, spec, succeed};

const SERVERS: &str = "{% for it in service('api') %}{{ it.endpoint }} {% endfor %}";

fn write(cluster: &TestCluster, name: &str, text: &str) {
    fs::write(cluster.dir().join(name), text).unwrap();
}

fn read(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.dir().join(name)).unwrap_or_default()
}

fn render(cluster: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = cluster.tidewater(&["render"]);
    command.args(arguments).current_dir(cluster.dir());
    command
}

#[tokio::test]
async fn templates_read_keys_services_and_leaders_and_an_id_adds_no_line() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for (key, value) in [
        ("/config/which", "/config/pay"),
        ("/config/pay", r#"{"fee": "<{{ 1 }}>"}"#),
        ("/services/api/a\nevil b", "[::1]:80"),
        ("/services/api/b", "h:2"),
        (
            "/instances/api/b",
            r#"{"address": "h", "port": 2, "tags": ["v 2"]}"#,
        ),
        (
            "/instances/api/sick",
            r#"{"address": "h", "state": "failing"}"#,
        ),
        ("/services/api/junk", "no address"),
        ("/services/my db/1", "d:1"),
    ] {
        client.put(key, value).await.unwrap();
    }
    let session = client.session(LONG_TTL).await.unwrap();
    let _leadership = session.campaign("ledger", "l:7").await.unwrap();
    let _nested = session.campaign("region/eu", "l:8").await.unwrap();
    for (template, expected) in [
        (
            "{{ (key(key('/config/which')) | fromjson).fee }}",
            "<{{ 1 }}>",
        ),
        ("\u{feff}{{ key('none', default=5) }}\r\n", "5\r\n"),
        ("{{ keys('/config/') | join(',') }}", "pay,which"),
        (SERVERS, "[::1]:80 h:2 "),
        (
            "{{ service('api') | join(d='+', attribute='port') }}",
            "80+2",
        ),
        (
            "{{ {'a': [1, none]} | tojson(indent=0) | replace('\\n', '') }}",
            r#"{"a": [1,null]}"#,
        ),
        (
            "{% if leader('region') %}!{% endif %}{{ leader('region/eu').port }}",
            "8",
        ),
        ("{{ service('api')[0].id }}", "a%0Aevil%20b"),
        (
            "{{ service('api', tag='v 2') | map(attribute='port') | join }}",
            "2",
        ),
        ("{{ service('api', all=true)[-1].state }}", "failing"),
        ("{{ service('api') | selectattr('port') | length }}", "2"),
        (
            "{{ service('api') | sort(attribute='site, port') | length }}",
            "2",
        ),
        (
            "{{ service('api') | unique(attribute='state') | length }}",
            "1",
        ),
        ("{{ service('api') | groupby('state') | length }}", "1"),
        ("{{ (service('api')[1] | tojson | fromjson).port }}", "2"),
        ("{{ service('api') | sum(attribute='weight') }}", "2"),
        (
            "{{ service('api') | map('length') | select('gt', 0) | length }}",
            "2",
        ),
        ("{{ [{'a': 1}, {}] | rejectattr('a') | length }}", "1"),
        (
            "{% for name in services() %}{{ name }}={{ service(name) | length }} {% endfor %}",
            "api=2 my%20db=1 ",
        ),
        (
            "{{ ('a' if false) | upper }}{{ [{'a': 1}, {}] | selectattr('a', 'eq', 1) | list | length }}",
            "1",
        ),
        (
            "{{ '<' | e }}{{ 'a\nb' | indent(width=1) }}{{ [2, 3] | max is eq(3) }}{{ typo | default(4) }}",
            "&lt;a\n bTrue4",
        ),
        (
            "{% autoescape 'json' %}{{ '<' | e }}{% endautoescape %}",
            "\"<\"",
        ),
        (
            "{% autoescape true %}{{ '<a>' | safe | replace('a', '&') }}{% endautoescape %}",
            "<&amp;>",
        ),
        ("{{ 'a.b.c' | replace('.', '-', 1) }}", "a-b.c"),
        (
            "{% autoescape 'json' %}{{ '[%s]' | safe | format('<') }}{% endautoescape %}",
            "[\"<\"]",
        ),
        (
            "{{ leader('ledger').port }}{% if leader('other') %}!{% endif %}",
            "7",
        ),
    ] {
        write(&cluster, "in.html", template);
        assert_eq!(succeed(&mut render(&cluster, &["in.html"])), expected);
    }
    write(&cluster, "out", "old");
    for (template, cause) in [
        ("\n{{ key('none') }}", "there is no key \"none\""),
        ("\n{{ service('api')[0].adress }}", "undefined"),
        ("\n{{ service('api', tga='v2') }}", "tga"),
        ("\n{{ service('api', tag=typo) }}", "undefined"),
        (
            "\n{{ service('api') | map(attribute='prot') | join }}",
            "undefined",
        ),
        (
            "\n{{ service('api') | join(',', attribute='prot') }}",
            "undefined",
        ),
        ("\n{{ service('api') | selectattr('stie') }}", "stie"),
        (
            "\n{{ service('api') | rejectattr('stie', 'eq', 1) }}",
            "stie",
        ),
        ("\n{{ service('api') | unique(attribute='stie') }}", "stie"),
        (
            "\n{{ service('api') | sort(attribute='id, stie') }}",
            "stie",
        ),
        ("\n{{ service('api') | groupby('stie.0') }}", "stie"),
        ("\n{{ service('api') | sum(attribute='stie') }}", "stie"),
        (
            "\n{{ service('api') | map(attribute='stie') | list }}",
            "stie",
        ),
        (
            "\n{{ service('api') | selectattr('site', 'eq', typo) }}",
            "undefined",
        ),
        ("\n{{ [1] | reject('eq', typo) }}", "undefined"),
        ("\n{{ {'limit': typo} | tojson }}", "undefined"),
        ("\n{{ typo | indent(4) }}", "undefined"),
        ("\n{{ typo | e }}", "undefined"),
        ("\n{{ typo | replace('a', 'b') }}", "undefined"),
        ("\n{{ 'a' | replace('a', typo) }}", "undefined"),
        ("\n{{ [typo, 1] | max }}", "undefined"),
        ("\n{{ [typo, 1] | sum }}", "undefined"),
        ("\n{{ ['a', 'b'] | join(typo) }}", "undefined"),
        ("\n{{ [typo] }}", "undefined"),
        ("\n{{ typo is eq(7) }}", "undefined"),
        ("\n{% for %}", "syntax error"),
    ] {
        write(&cluster, "in", template);
        let complaint = fail(&mut render(&cluster, &["in:out"]), 1);
        assert!(
            complaint.contains(cause) && complaint.contains("in:2"),
            "{complaint}"
        );
    }
    assert_eq!(read(&cluster, "out"), "old");
}

#[tokio::test]
async fn no_file_shows_half_of_a_transaction() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let put_both = async move |count: u32| {
        let put = |key| Operation::put(key, count.to_string());
        client
            .txn(Txn::new().then(put("a")).then(put("b")))
            .await
            .unwrap();
    };
    put_both(0).await;
    write(&cluster, "a.j2", "{{ key('a') }} ");
    write(&cluster, "b.j2", "{{ key('b') }}\n");
    let arguments = [
        "a.j2:a",
        "b.j2:b",
        "--watch",
        "--settle=0",
        "--reload=cat a b >> seen",
    ];
    let _renderer = Background::start(render(&cluster, &arguments));
    let mut count = 0;
    crate::support::soon(async {
        while read(&cluster, "seen").lines().count() < 20 {
            count += 1;
            put_both(count).await;
        }
    })
    .await;
    eventually(async || read(&cluster, "seen").ends_with(&format!("{count} {count}\n"))).await;
    for line in read(&cluster, "seen").lines() {
        let (a, b) = line.split_once(' ').unwrap();
        assert_eq!(a, b);
    }
}

#[tokio::test]
async fn haproxy_checks_the_documented_template_and_a_bad_value_replaces_nothing() {
    let cluster = TestCluster::start(1).await;
    let (_, page) = include_str!("../../../../docs/discovery.md")
        .split_once("```jinja\n")
        .unwrap();
    write(&cluster, "in", page.split_once("```").unwrap().0);
    write(&cluster, "real.cfg", "old");
    let real = cluster.dir().join("real.cfg");
    fs::set_permissions(&real, Permissions::from_mode(0o640)).unwrap();
    symlink(&real, cluster.dir().join("link.cfg")).unwrap();
    cluster.run(&["put", "/services/api/one", "127.0.0.2:80"]);
    let arguments = [
        "in:link.cfg",
        "--check=haproxy -c -f \"$1\"",
        "--reload=echo >> reloads",
    ];
    assert_eq!(
        succeed(&mut render(&cluster, &arguments)),
        "rendered\tlink.cfg\nreloaded\n"
    );
    let good = read(&cluster, "real.cfg");
    assert!(
        good.ends_with("8080\n  server api1 127.0.0.2:80 weight 1 init-addr libc,none\n"),
        "{good}"
    );
    assert_eq!(
        fs::metadata(&real).unwrap().permissions().mode() & 0o777,
        0o640
    );
    assert_eq!(
        succeed(&mut render(&cluster, &arguments)),
        "unchanged\tlink.cfg\n"
    );

    let files = || fs::read_dir(cluster.dir()).unwrap().count();
    let files_before = files();
    cluster.run(&["put", "/config/edge/timeout", "soon"]);
    assert!(fail(&mut render(&cluster, &arguments), 1).contains("no file is replaced"));
    let hung_check = [
        "in:link.cfg",
        "--check=sleep 600; true",
        "--command-timeout=50ms",
    ];
    assert!(fail(&mut render(&cluster, &hung_check), 1).contains("--command-timeout"));
    assert_eq!((read(&cluster, "real.cfg"), files()), (good, files_before));
    assert_eq!(read(&cluster, "reloads"), "\n");

    // No valid instance may make HAProxy refuse the file, which would freeze every other's changes.
    cluster.run(&["del", "/config/edge/timeout"]);
    let heavy = r#"{"address": "127.0.0.3", "port": 80, "weight": 1000}"#;
    cluster.run(&["put", "/services/api/", heavy]);
    cluster.run(&["put", "/services/api/[::1]:80", "[::1]:80"]);
    succeed(&mut render(&cluster, &arguments));
}

#[test]
fn a_reload_that_failed_or_was_cut_short_is_made_by_the_next_run() {
    let cluster = TestCluster::stopped(spec(1));
    for reload in ["--reload=false", "--reload=kill -9 $PPID"] {
        write(&cluster, "in", reload);
        assert!(
            !render(&cluster, &["in:out", reload])
                .output()
                .unwrap()
                .status
                .success()
        );
        let run = || succeed(&mut render(&cluster, &["in:out", "--reload=true"]));
        assert_eq!(
            [run(), run()],
            ["unchanged\tout\nreloaded\n", "unchanged\tout\n"]
        );
    }
    assert!(fail(&mut render(&cluster, &["in:./in"]), 1).contains("also a template"));
    assert!(fail(&mut render(&cluster, &["in:absent/"]), 1).contains("names no file"));
    let too_long = format!("in:{}", "n".repeat(255));
    let complaint = || fail(&mut render(&cluster, &[&too_long]), 1);
    assert_eq!(complaint(), complaint(), "a watcher would warn at each try");
    write(&cluster, "in", "");
    assert!(fail(&mut render(&cluster, &["in:out"]), 1).contains("it is empty"));
}

#[tokio::test]
async fn a_watcher_outlasts_a_missing_key_and_a_bad_template() {
    let cluster = TestCluster::start(1).await;
    write(&cluster, "in", "{{ key(key('which', default='a')) }}");
    let renderer = Background::start(render(&cluster, &["in:out", "--watch", "--settle=10ms"]));
    let becomes = async |text| eventually(async || read(&cluster, "out") == text).await;
    cluster.run(&["put", "a", "1"]);
    becomes("1").await;
    cluster.run(&["put", "which", "b"]);
    write(&cluster, "in", "{% broken");
    renderer.signal(Signal::SIGHUP);
    for value in ["2", "3"] {
        cluster.run(&["put", "b", value]);
        becomes(value).await;
    }
    write(&cluster, "in", "new");
    renderer.signal(Signal::SIGHUP);
    becomes("new").await;
}

#[tokio::test]
async fn a_power_cut_of_store_fleet_and_renderer_empties_no_list() {
    let mut cluster = TestCluster::start(1).await;
    write(
        &cluster,
        "in",
        &format!("{SERVERS}{{{{ key('note', default='') }}}}"),
    );
    for id in ["1", "2", "3"] {
        cluster.run(&["put", &format!("/services/api/{id}"), &format!("h:{id}")]);
    }
    succeed(&mut render(&cluster, &["in:out"]));
    cluster.expire("/services/").await;
    cluster.kill(0).unwrap();
    fail(&mut render(&cluster, &["in:out", "--timeout=100ms"]), 1);

    let renderer = Background::start(render(&cluster, &["in:out", "--watch", "--settle=10ms"]));
    cluster.start_all().await;
    assert_eq!(renderer.line(), "unchanged\tout");
    let becomes = async |text| eventually(async || read(&cluster, "out") == text).await;
    cluster.run(&["put", "note", "!"]);
    becomes("h:1 h:2 h:3 !").await;
    cluster.run(&["put", "/services/api/4", "h:4"]);
    cluster.run(&["put", "/services/api/5", "h:5"]);
    becomes("h:4 h:5 !").await;

    // A hold ends by itself, with no further change in the store.
    drop(renderer);
    let renderer = Background::start(render(
        &cluster,
        &["in:out", "--watch", "--settle=10ms", "--hold=3s"],
    ));
    renderer.line();
    cluster.expire("/services/").await;
    becomes("!").await;
}

#[tokio::test]
async fn a_start_holds_the_servers_that_vanished_and_not_those_that_were_retired() {
    let cluster = TestCluster::start(1).await;
    write(&cluster, "in", SERVERS);
    for id in 1..=3 {
        cluster.run(&[
            "put",
            &format!("/services/api/old{id}"),
            &format!("old:{id}"),
        ]);
    }
    succeed(&mut render(&cluster, &["in:out"]));
    cluster.run(&["del", "/services/", "--prefix"]);
    cluster.run(&["put", "/services/api/new", "new:1"]);
    cluster.expire("/services/").await;
    succeed(&mut render(&cluster, &["in:out"]));
    assert_eq!(read(&cluster, "out"), "new:1 ");
}

#[tokio::test]
async fn a_vanished_service_is_held_after_a_restart_although_another_has_grown() {
    let cluster = TestCluster::start(1).await;
    let template =
        "{% for name in services() %}{{ name }}={{ service(name) | length }} {% endfor %}";
    write(&cluster, "in", template);
    cluster.run(&["put", "/services/fx/1", "f:1"]);
    succeed(&mut render(&cluster, &["in:out"]));
    cluster.expire("/services/fx/").await;
    cluster.run(&["put", "/services/web/1", "w:1"]);
    cluster.run(&["put", "/services/web/2", "w:2"]);
    succeed(&mut render(&cluster, &["in:out"]));
    assert_eq!(read(&cluster, "out"), "fx=1 web=2 ");
}

#[tokio::test]
async fn a_watcher_drops_each_held_server_after_its_own_time() {
    let cluster = TestCluster::start(1).await;
    write(&cluster, "in", SERVERS);
    for id in ["early1", "early2", "late"] {
        cluster.run(&["put", &format!("/services/api/{id}"), &format!("{id}:1")]);
    }
    let _watcher = Background::start(render(&cluster, &["in:out", "--watch", "--hold=20s"]));
    eventually(async || read(&cluster, "out").ends_with("late:1 ")).await;
    cluster.expire("/services/api/early").await;
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    cluster.expire("/services/api/late").await;
    eventually(async || read(&cluster, "out") == "late:1 ").await;
}

#[tokio::test]
async fn a_watcher_with_no_watch_to_spare_follows_a_departure() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["limit", "set", "--prefix=/services/", "--watches=1"]);
    write(&cluster, "in", SERVERS);
    cluster.run(&["put", "/services/api/1", "h:1"]);
    let _watcher = Background::start(render(&cluster, &["in:out", "--watch"]));
    eventually(async || read(&cluster, "out") == "h:1 ").await;
    cluster.run(&["put", "/services/api/2", "h:2"]);
    eventually(async || read(&cluster, "out") == "h:1 h:2 ").await;
    cluster.run(&["del", "/services/api/1"]);
    eventually(async || read(&cluster, "out") == "h:2 ").await;
}

#[test]
fn a_hidden_file_that_another_run_has_yet_to_lock_is_not_deleted() {
    let cluster = TestCluster::stopped(spec(1));
    write(&cluster, "in", "new");
    write(&cluster, ".tidewater-render-abcdef.other", "");
    succeed(&mut render(&cluster, &["in:out"]));
    assert_eq!(read(&cluster, "out"), "new");
    assert!(
        cluster
            .dir()
            .join(".tidewater-render-abcdef.other")
            .exists()
    );
}

#[test]
fn a_killed_runs_hidden_file_is_deleted_and_a_running_ones_is_not() {
    let cluster = TestCluster::stopped(spec(1));
    let files = || fs::read_dir(cluster.dir()).unwrap().count();
    write(&cluster, "in", "new");
    write(&cluster, "out", "old");
    let files_before = files();
    render(&cluster, &["in:out", "--check=kill -9 $PPID"])
        .output()
        .unwrap();
    assert_eq!(
        (read(&cluster, "out"), files()),
        ("old".into(), files_before + 1)
    );

    let mut outer = render(&cluster, &["in:out", "--check=\"$INNER\" render in:out"]);
    let program = outer.get_program().to_owned();
    succeed(outer.env("INNER", program));
    assert_eq!(
        (read(&cluster, "out"), files()),
        ("new".into(), files_before)
    );
}

#[test]
fn a_replaced_file_keeps_its_access_control_list_and_gains_none() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};

    const ACCESS: &str = "system.posix_acl_access";
    // Linux's encoding of user::rw-, user:0:r--, group::---, mask::r--, other::---.
    let mut acl = vec![2, 0, 0, 0];
    for (tag, rights, id) in [
        (1, 6, 255),
        (2, 4, 0),
        (4, 0, 255),
        (16, 4, 255),
        (32, 0, 255),
    ] {
        acl.extend([tag, 0, rights, 0, id, id, id, id]);
    }
    let cluster = TestCluster::stopped(spec(1));
    let set = |name, kind| setxattr(cluster.dir().join(name), kind, &acl, XattrFlags::empty());
    let acl_of = |name| {
        let mut bytes = [0; 64];
        let length = getxattr(cluster.dir().join(name), ACCESS, &mut bytes).ok()?;
        Some(bytes[..length].to_vec())
    };
    for name in ["in", "listed", "plain"] {
        write(&cluster, name, name);
    }
    set("listed", ACCESS).unwrap();
    set(".", "system.posix_acl_default").unwrap();
    succeed(&mut render(&cluster, &["in:listed", "in:plain"]));
    assert_eq!((acl_of("listed"), acl_of("plain")), (Some(acl), None));
}
