//! What `/metrics` reports.
//!
//! Each figure is kept by the thread that it describes, and read only when Prometheus asks.

mod limits;
pub(crate) mod process;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tidewater_flow::{Gauges, long_work::Lane, placement::Fitness};
use tidewater_node::{Node, Role};

use crate::{
    backend::Whole,
    gauge::Gauge,
    logging,
    resources::{call_metrics::Calls, load::ShardLoad},
    server::Server,
    summary::Summary,
};

/// Expiry lag is measured over this many samples, a second apart.
const LAG_SAMPLES: usize = 10;

/// Compares the lease clock with real time. Whatever it falls behind by, expiry is late by.
pub(crate) async fn measure_expiry_lag(server: Arc<Server>) {
    let mut samples: VecDeque<(Instant, Duration)> = VecDeque::new();
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let clock = server.summary().await.lease_clock;
        let (clock, is_running) = (clock.unwrap_or_default(), clock.is_some());
        // With no lease near its end the clock rests or moves in steps, and delays nothing.
        if !is_running {
            samples.clear();
        }
        let lag = samples.front().map(|&(then, clock_then)| {
            then.elapsed()
                .saturating_sub(clock.saturating_sub(clock_then))
        });
        server
            .metrics
            .expiry_lag_ms
            .set(lag.unwrap_or_default().as_millis() as u64);
        if is_running {
            samples.push_back((Instant::now(), clock));
        }
        if samples.len() > LAG_SAMPLES {
            samples.pop_front();
        }
    }
}

/// Prometheus's text format. Counting open files takes milliseconds, so keep this off a shard.
pub(crate) fn render(server: &Server, summary: &Summary, names_tenants: bool) -> String {
    let mut readings = Readings(Registry::default());
    match server.backend.whole() {
        Whole::Here(node) => readings.of_node(node, server, summary),
        Whole::Elsewhere(relay) => readings.of_edge(&relay.status(), server),
    }
    readings.of_front_end(server);
    readings.of_scheduling(server);
    let limits = limits::Limits::of(server, summary, names_tenants);
    readings.0.register_collector(Box::new(limits));
    readings.of_process(server.metrics.started);
    let mut text = String::new();
    for registry in [&server.metrics.registry, &readings.0] {
        prometheus_text::encode(&mut text, registry).expect("a String takes any text");
    }
    text
}

/// The figures of one moment.
struct Readings(Registry);

#[rustfmt::skip]
impl Readings {
    fn of_edge(&mut self, status: &tidewater_wire::pb::StatusResponse, server: &Server) {
        let health = *server.backend.health().borrow();
        self.flag("etcd_server_has_leader", "Whether this node knows of a leader", health.has_leader);
        self.flag("tidewater_serving", "Whether this node is current and answers clients", health.serving);
        self.flag("tidewater_cut_off", "Whether this node has lost its leader, and answers only serializable reads", health.cut_off);
        self.gauge("tidewater_revision", "The latest revision applied here", server.backend.revision().0 as u64);
        self.millis("tidewater_apply_lag_seconds", "How long committed changes wait to be applied, at the source and then here", server.backend.delays().apply.as_millis() as u64);
        self.gauge("tidewater_edge_keys", "Keys that this edge holds", status.node.as_ref().map_or(0, |it| it.keys));
        self.gauge("tidewater_edge_bytes", "Bytes of the keys that this edge holds", status.db_size as u64);
        self.gauge("tidewater_edge_limit_bytes", "Most bytes of keys that this edge keeps", status.db_size_quota as u64);
    }

    fn of_node(&mut self, node: &Node, server: &Server, summary: &Summary) {
        self.gauge("tidewater_edges", "Edges that this node feeds", server.edges.load(std::sync::atomic::Ordering::Relaxed).into());
        let status = node.status();
        let role = status.health.role;
        self.flag("etcd_server_has_leader", "Whether this node knows of a leader", status.health.has_leader);
        self.flag("etcd_server_is_leader", "Whether this node leads", role == Role::Leader);
        self.flag("etcd_server_is_learner", "Whether this node is a member without a vote", role == Role::Learner);
        self.counter("etcd_server_proposals_committed", "Log entries committed", status.committed.0);
        self.counter("etcd_server_proposals_applied", "Log entries applied", status.applied.0);
        self.gauge("etcd_server_proposals_pending", "Batches of writes not yet answered", status.proposals_pending);
        self.gauge("etcd_server_quota_backend_bytes", "Most live data that the store accepts", status.quota_bytes);
        self.flag("tidewater_serving", "Whether this node is current and answers clients", status.health.serving);
        self.flag("tidewater_cut_off", "Whether this node has lost its leader, and answers only serializable reads", status.health.cut_off);
        self.flag("tidewater_read_only", "Whether the cluster is in read-only mode", summary.is_read_only);
        self.flag("tidewater_disk_full", "Whether writes are refused for want of disk", status.disk_full);
        self.gauge("tidewater_log_bytes", "The log's size on disk", status.log_bytes);
        self.gauge("tidewater_log_trimmed_index", "The last entry dropped from the log", status.trimmed.0);
        self.gauge("tidewater_checkpoint_bytes", "Checkpoints' size on disk", status.checkpoint_bytes);
        self.gauge("tidewater_history_bytes", "History's size on disk", status.history_bytes);
        self.gauge("tidewater_history_oldest_revision", "Where retained history starts", status.oldest_revision.0.max(0) as u64);
        self.flag("tidewater_history_backfilling", "Whether history is being fetched from peers", status.backfilling);
        self.millis("tidewater_apply_lag_seconds", "How long the oldest committed entry has waited to be applied", status.apply_lag.as_millis() as u64);
        self.millis("tidewater_expiry_lag_seconds", "How far the lease clock lately fell behind real time", server.metrics.expiry_lag_ms.get());
        self.gauge("tidewater_backup_timestamp_seconds", "The time to which a continuous backup reaches, as last told to this node; otherwise 0", server.metrics.backup_seconds.get());

        let Summary { live_bytes, keys, leases, .. } = *summary;
        self.gauge("etcd_mvcc_db_total_size_in_bytes", "Live data, which counts against the quota", live_bytes);
        self.gauge("etcd_mvcc_db_total_size_in_use_in_bytes", "Live data", live_bytes);
        self.gauge("tidewater_revision", "The latest revision applied here", server.backend.revision().0 as u64);
        self.gauge("tidewater_keys", "Live keys", keys);
        self.gauge("tidewater_leases", "Live leases", leases);
    }

    fn of_front_end(&mut self, server: &Server) {
        let load = &server.load;
        let calls = Calls::default();
        load.shards.iter().for_each(|shard| calls.include(&shard.calls));
        self.0.register_collector(Box::new(calls));
        let sum = |figure: fn(&ShardLoad) -> &Gauge| load.sum(figure);
        self.counter("etcd_network_client_grpc_sent_bytes", "Bytes sent to clients", sum(|shard| &shard.bytes_sent));
        self.counter("etcd_network_client_grpc_received_bytes", "Bytes received from clients", sum(|shard| &shard.bytes_received));
        self.gauge("tidewater_connections", "Open client connections", server.connection_limit.taken() as u64);
        self.counter("tidewater_connections_turned_away", "Connections closed for want of a descriptor, or of memory", load.turned_away.get());
        self.gauge("tidewater_calls_in_progress", "Admitted unary calls", sum(|shard| &shard.calls_in_progress));
        let held = server.memory.used_in_all();
        self.gauge("tidewater_client_memory_bytes", "Buffers held for clients", held as u64);
        self.gauge("tidewater_client_memory_budget_bytes", "The budget for those buffers", server.memory.tuning().total_bytes as u64);
        self.counter("tidewater_slow_clients_closed", "Connections and streams closed for not reading", sum(|shard| &shard.slow_clients_closed));
        self.counter("tidewater_refusals", "Calls refused with a retry hint", sum(|shard| &shard.refusals));
        self.gauge("tidewater_password_checks_waiting", "Logins that wait for bcrypt", server.passwords.queued() as u64);
        self.gauge("tidewater_watches", "Open watches", sum(|shard| &shard.watches));
        self.counter("tidewater_watch_events", "Events sent to watchers", sum(|shard| &shard.events_sent));
        self.gauge("tidewater_views", "Views on Attach streams", sum(|shard| &shard.views));
        self.gauge("tidewater_view_memory_bytes", "What the ranges of those views count as", sum(|shard| &shard.view_memory_bytes));
        self.counter("tidewater_view_sent_bytes", "Updates sent to those views", sum(|shard| &shard.view_bytes_sent));
        self.counter("tidewater_views_ended", "Views that the node refused or ended", sum(|shard| &shard.views_ended));
        self.gauge("tidewater_catch_up_backlog", "Long reads that wait for a thread", (server.workers.backlog() + server.long_reads.waiting()) as u64);
        self.gauge("tidewater_long_replies_waiting", "Connections in line to be sent a long reply", server.long_replies(Lane::Usual).waiting() as u64);
        self.millis("tidewater_renewal_delay_seconds", "How long the latest round of renewals took", load.max(|shard| &shard.renewal_delay_ms));
        self.counter("tidewater_renewals_lengthened", "Renewals that asked for a longer TTL, because the node was under strain", sum(|shard| &shard.renewals_lengthened));
        self.counter("tidewater_renewals_looked_up", "Repeated renewals that were answered without being logged", sum(|shard| &shard.renewals_looked_up));
        self.0.register("tidewater_network_queue_seconds", "How much longer than usual round trips to peers take", ConstGauge::new(server.backend.network_queue().as_secs_f64()));
        self.millis("tidewater_front_end_lag_seconds", "How far behind the slowest client thread is", load.lag().as_millis() as u64);
    }

    fn of_scheduling(&mut self, server: &Server) {
        let shards: Vec<Gauges> = server.load.shards.iter().map(|shard| *shard.flow.lock()).collect();
        let sum = |count: fn(&Gauges) -> usize| shards.iter().map(count).sum::<usize>() as u64;
        let longest = |time: fn(&Gauges) -> Duration| shards.iter().map(time).max().unwrap_or_default().as_millis() as u64;
        self.millis("tidewater_shard_queue_seconds", "How long tasks stand in line on the slowest client thread", longest(|shard| shard.shard_delay));
        self.gauge("tidewater_shard_busy_percent", "The part of its time in which the busiest client thread has had work", shards.iter().map(|shard| (100.0 * shard.busy) as u64).max().unwrap_or(0));
        self.millis("tidewater_event_hold_seconds", "How long events may wait to share a write", longest(|shard| shard.long_hold));
        self.millis("tidewater_watch_lag_seconds", "How long the first stream in line has been owed an event", longest(|shard| shard.delivery_lag));
        self.gauge("tidewater_start_window", "Clients that may be starting at once", sum(|shard| shard.window));
        self.gauge("tidewater_connections_starting", "Clients that are starting", sum(|shard| shard.starting));
        self.gauge("tidewater_connections_waiting", "Connections that wait for admission, before or after their TLS handshake", sum(|shard| shard.waiting) + u64::from(server.placing.deferred()));
        self.millis("tidewater_admission_wait_seconds", "How long the next connection in line has waited", longest(|shard| shard.line_wait));
        let placing = &server.placing;
        let (reading, moved) = (*placing.reading.lock(), placing.placer.lock().moved);
        self.gauge("tidewater_start_pace", "Clients that have lately started in a second", reading.pace.into());
        self.millis("tidewater_call_delay_seconds", "What this node's queues have lately added to a call, on average", reading.delay.as_millis() as u64);
        self.millis("tidewater_deference_seconds", "How long new clients are left to quicker nodes", placing.deference().as_millis() as u64);
        self.gauge("tidewater_loses_packets", "Whether this node asks to stop, since it loses so many packets to its clients", (reading.fitness == Fitness::Sick).into());
        self.gauge("tidewater_stopped", "Whether this node is sick, and has the leader's permit to send all its clients elsewhere", placing.is_stopped().into());
        self.counter("tidewater_moves_asked", "Times that a client was asked to use another node", moved);
        let credit = server.credit.gauges();
        self.gauge("tidewater_write_window_bytes", "The weight of writes that this node may have unapplied", credit.window);
        self.gauge("tidewater_write_credit_used_bytes", "The weight of this node's unapplied writes", credit.lent);
        self.gauge("tidewater_write_rate_limit_bytes", "What this node may write a second while sealing or its watches are behind; otherwise 0", credit.rate.map_or(0, |rate| rate.max(1)));
        self.millis("tidewater_write_baseline_seconds", "How long a write is taken to need with no queue, if that is long", credit.baseline.as_millis() as u64);
    }

    fn of_process(&mut self, started: SystemTime) {
        self.0.register("process_cpu_seconds", "CPU time used", ConstCounter::new(process::cpu_seconds()));
        self.0.register("tidewater_cpu_limit_cores", "The cores that the node may use, by its affinity and its control groups", ConstGauge::new(process::cpu_limit()));
        self.gauge("tidewater_memory_limit_bytes", "The memory that the node may use", crate::config::memory::available());
        self.counter("tidewater_log_lines_dropped", "Log lines that an output did not take", logging::dropped_lines());
        for (name, help, value) in [
            ("process_start_time_seconds", "When the node started", started.duration_since(SystemTime::UNIX_EPOCH).ok().map(|since| since.as_secs())),
            ("process_resident_memory_bytes", "Resident memory", process::resident_bytes()),
            ("process_open_fds", "Open file descriptors", process::open_descriptors()),
            ("process_max_fds", "The limit on open file descriptors", process::max_descriptors()),
        ] {
            if let Some(value) = value {
                self.gauge(name, help, value);
            }
        }
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
    }

    fn flag(&mut self, name: &str, help: &str, holds: bool) {
        self.gauge(name, help, holds.into());
    }

    fn millis(&mut self, name: &str, help: &str, millis: u64) {
        self.0.register(name, help, ConstGauge::new(millis as f64 / 1e3));
    }
}
