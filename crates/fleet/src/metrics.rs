//! A report as Prometheus metrics.

use tidewater_resolver::web::{Exposition, Reply};

use crate::Report;

/// Without a current report there are no counts, so that no graph shows old ones as the present.
pub fn reply(report: Option<&Report>) -> Reply {
    let mut page = Exposition::new("tidewater_fleet_");
    page.gauge(
        "current",
        "1 while the fleet's state is known. Otherwise the other series are absent",
    );
    page.sample(&[], u8::from(report.is_some()));
    let Some(report) = report else {
        return page.into();
    };
    page.gauge("instances", "Expected instances, by state");
    for (state, count) in report.instances.by_state() {
        page.sample(&[("state", state)], count);
    }
    page.gauge(
        "service_instances",
        "Each service's expected instances, by state",
    );
    for service in &report.services {
        for (state, count) in service.instances.by_state() {
            page.sample(&[("service", &service.name), ("state", state)], count);
        }
    }
    page.gauge("elections", "Elections, by state");
    for (state, count) in report.elections.by_state() {
        page.sample(&[("state", state)], count);
    }
    page.gauge(
        "election_leaderless",
        "1 for each election that has no live leader",
    );
    for election in &report.leaderless {
        let state = election.state.as_str();
        page.sample(&[("election", &election.name), ("state", state)], 1);
    }
    page.gauge(
        "nodes_unanswered",
        "Nodes that did not answer, whose clients count as silent",
    );
    page.sample(&[], report.unanswered.len());
    page.into()
}
