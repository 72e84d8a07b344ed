//! Writes a page in Prometheus's text format, where label values may be anyone's text.

use std::fmt::Display;

use super::Reply;

pub struct Exposition {
    prefix: &'static str,
    /// The full name of the metric that samples are added to.
    metric: String,
    text: String,
}

impl Exposition {
    /// Every metric's name starts with `prefix`.
    pub fn new(prefix: &'static str) -> Self {
        Self {
            prefix,
            metric: String::new(),
            text: String::new(),
        }
    }

    pub fn gauge(&mut self, name: &str, help: &str) {
        self.begin("gauge", name, help);
    }

    pub fn counter(&mut self, name: &str, help: &str) {
        self.begin("counter", name, help);
    }

    fn begin(&mut self, kind: &str, name: &str, help: &str) {
        let metric = format!("{}{name}", self.prefix);
        self.text += &format!("# HELP {metric} {help}.\n# TYPE {metric} {kind}\n");
        self.metric = metric;
    }

    /// Adds a sample to the metric that was begun last.
    pub fn sample(&mut self, labels: &[(&str, &str)], value: impl Display) {
        self.text += &self.metric;
        if !labels.is_empty() {
            let label = |(name, text): &(&str, &str)| {
                let text = text
                    .replace('\\', r"\\")
                    .replace('"', "\\\"")
                    .replace('\n', r"\n");
                format!("{name}=\"{text}\"")
            };
            let labels: Vec<_> = labels.iter().map(label).collect();
            self.text += &format!("{{{}}}", labels.join(","));
        }
        self.text += &format!(" {value}\n");
    }
}

impl From<Exposition> for Reply {
    fn from(page: Exposition) -> Self {
        Self::text("text/plain; version=0.0.4; charset=utf-8", page.text)
    }
}
