//! The resolver's own metrics.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use hyper::StatusCode;

use crate::{
    directory::{Directory, Snapshot},
    web::{Exposition, Reply},
};

/// The names of DNS's response codes 0 to 5.
const DNS_CODES: [&str; 6] = [
    "NOERROR", "FORMERR", "SERVFAIL", "NXDOMAIN", "NOTIMP", "REFUSED",
];
const HTTP_STATUSES: [&str; 6] = ["200", "400", "403", "404", "501", "503"];

/// A process runs one resolver.
pub static COUNTERS: Counters = Counters {
    dns_answers: [const { Counter::new() }; _],
    http_answers: [const { Counter::new() }; _],
    consul_answers: [const { Counter::new() }; _],
    xds_responses: Counter::new(),
    xds_rejections: Counter::new(),
    save_failures: Counter::new(),
};

pub struct Counters {
    dns_answers: [Counter; DNS_CODES.len()],
    http_answers: [Counter; HTTP_STATUSES.len()],
    consul_answers: [Counter; HTTP_STATUSES.len()],
    pub xds_responses: Counter,
    pub xds_rejections: Counter,
    pub save_failures: Counter,
}

pub struct Counter(AtomicU64);

impl Counter {
    const fn new() -> Self {
        Self(AtomicU64::new(0))
    }

    pub fn increment(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Counters {
    pub fn count_dns(&self, answer: &[u8]) {
        // The response code is the low four bits of the header's fourth byte.
        let code = answer.get(3).map(|flags| usize::from(flags & 0xf));
        if let Some(counter) = code.and_then(|code| self.dns_answers.get(code)) {
            counter.increment();
        }
    }

    pub fn count_http(&self, status: StatusCode) {
        count_status(&self.http_answers, status);
    }

    pub fn count_consul(&self, status: StatusCode) {
        count_status(&self.consul_answers, status);
    }
}

fn count_status(counters: &[Counter], status: StatusCode) {
    if let Some(index) = HTTP_STATUSES.iter().position(|it| *it == status.as_str()) {
        counters[index].increment();
    }
}

pub fn reply(directory: &Directory, now: Instant) -> Reply {
    let mut page = Exposition::new("tidewater_resolver_");
    add_scopes(&mut page, directory, now);
    page.counter("dns_answers_total", "DNS answers, by response code");
    for (code, counter) in DNS_CODES.iter().zip(&COUNTERS.dns_answers) {
        page.sample(&[("code", code)], counter.get());
    }
    let mut by_status = |name, help, counters: &[Counter]| {
        page.counter(name, help);
        for (status, counter) in HTTP_STATUSES.iter().zip(counters) {
            page.sample(&[("status", status)], counter.get());
        }
    };
    by_status(
        "http_answers_total",
        "Answers of the HTTP API, by status",
        &COUNTERS.http_answers,
    );
    by_status(
        "consul_answers_total",
        "Answers of Consul's API, by status",
        &COUNTERS.consul_answers,
    );
    page.counter(
        "save_failures_total",
        "Failed attempts to save the state file",
    );
    page.sample(&[], COUNTERS.save_failures.get());
    page.counter("xds_responses_total", "Responses sent to xDS clients");
    page.sample(&[], COUNTERS.xds_responses.get());
    page.counter(
        "xds_rejections_total",
        "Responses that an xDS client rejected",
    );
    page.sample(&[], COUNTERS.xds_rejections.get());
    page.into()
}

fn add_scopes(page: &mut Exposition, directory: &Directory, now: Instant) {
    let sections: Vec<_> = directory
        .sections()
        .map(|(scope, section)| (scope.prefixes().swap_remove(0), section))
        .collect();
    page.gauge(
        "answering",
        "1 while the prefix is loaded, permitted and no older than --max-age",
    );
    for (prefix, section) in &sections {
        let is_answering =
            Result::as_ref(section).is_ok_and(|it| directory.freshness(it, now).is_ok());
        page.sample(&[("prefix", prefix)], u8::from(is_answering));
    }
    let mut gauge = |name, help, value: &dyn Fn(&Snapshot) -> f64| {
        page.gauge(name, help);
        for (prefix, section) in &sections {
            if let Ok(snapshot) = &**section {
                page.sample(&[("prefix", prefix)], value(snapshot));
            }
        }
    };
    gauge(
        "age_seconds",
        "The time since the store last confirmed the lists",
        &|it| it.age(now).as_secs_f64(),
    );
    gauge("names", "Services or elections that have a list", &|it| {
        it.lists.len() as f64
    });
    gauge(
        "held_names",
        "Services whose lists have vanished instances",
        &|it| it.lists.values().filter(|list| list.is_held()).count() as f64,
    );
    gauge("bad_records", "Keys that are skipped", &|it| {
        it.bad_records.len() as f64
    });
}
