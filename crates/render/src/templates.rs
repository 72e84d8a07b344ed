//! Loads the templates, and renders them all from one snapshot.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use minijinja::{AutoEscape, Environment, UndefinedBehavior, syntax::SyntaxConfig};
use tidewater_client::{Client, KeyRange, Revision};
use tokio::task::spawn_blocking;

use crate::{
    functions::{SharedStore, Store},
    install::resolve,
    services::Services,
    snapshot::Snapshot,
    undefined,
};

const MAX_TEMPLATE_BYTES: u64 = 4 << 20;

/// A template, and the file that it is rendered to. Without a file it is only printed.
#[derive(Clone, Debug)]
pub struct Target {
    pub template: String,
    pub output: Option<PathBuf>,
}

pub struct Renderer {
    targets: Arc<[Target]>,
    environment: Arc<Environment<'static>>,
    store: SharedStore,
}

/// Every template's text, and what it depends on.
pub struct Rendering {
    pub texts: Vec<Rendered>,
    /// `None` if no template reads the store.
    pub revision: Option<Revision>,
    pub(crate) cluster: u64,
    pub(crate) ranges: Vec<KeyRange>,
    /// When the texts may change because a hold ends.
    pub(crate) hold_end: Option<Instant>,
}

pub struct Rendered {
    pub output: Option<PathBuf>,
    pub text: String,
}

impl FromStr for Target {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        let mut parts = argument.splitn(2, ':');
        if parts.clone().any(str::is_empty) {
            return Err("expected TEMPLATE or TEMPLATE:OUTPUT");
        }
        Ok(Self {
            template: parts.next().unwrap_or_default().into(),
            output: parts.next().map(PathBuf::from),
        })
    }
}

impl Renderer {
    /// Reads and compiles the templates, without asking the store.
    pub fn new(client: &Client, targets: Vec<Target>, hold: Duration) -> anyhow::Result<Self> {
        let outputs = || targets.iter().flat_map(|target| &target.output);
        let store = SharedStore::new(Store {
            snapshot: Snapshot::new(client, None),
            services: Services::new(hold, outputs().any(|output| output.exists())),
            failure: None,
        });
        let environment = Arc::new(compile(&targets, &store)?);
        let templates = targets
            .iter()
            .map(|target| resolve(Path::new(&target.template)));
        let mut taken: Vec<_> = templates.flatten().collect();
        for output in outputs() {
            let path =
                resolve(output).with_context(|| format!("cannot write {}", output.display()))?;
            ensure!(
                !taken.contains(&path),
                "the output {} is also a template or another output",
                output.display()
            );
            taken.push(path);
        }
        Ok(Self {
            targets: targets.into(),
            environment,
            store,
        })
    }

    /// Reads the templates again. If one is bad, the former ones stay.
    pub fn reload_templates(&mut self) -> anyhow::Result<()> {
        self.environment = Arc::new(compile(&self.targets, &self.store)?);
        Ok(())
    }

    /// Renders every template at the store's present revision. If a read of the store fails, the
    /// error has the client's error as its cause.
    pub async fn render(&self) -> anyhow::Result<Rendering> {
        let (targets, environment, store) = (
            Arc::clone(&self.targets),
            Arc::clone(&self.environment),
            self.store.clone(),
        );
        spawn_blocking(move || render_all(&targets, &environment, &store)).await?
    }
}

fn render_all(
    targets: &[Target],
    environment: &Environment,
    store: &SharedStore,
) -> anyhow::Result<Rendering> {
    {
        let mut store = store.lock();
        store.snapshot = Snapshot::new(&store.snapshot.client, None);
        store.services.begin_rendering();
    }
    let mut texts = Vec::new();
    for Target { template, output } in targets {
        let text = environment.get_template(template)?.render(());
        let text = text.map_err(|error| {
            let mut store = store.lock();
            let Some(failure) = store.failure.take() else {
                return anyhow!("{error}");
            };
            let (asked, line) = (&store.snapshot.last_asked, error.line().unwrap_or(1));
            anyhow!(failure).context(format!(
                "cannot read {asked:?} from the store for {template}:{line}"
            ))
        })?;
        texts.push(Rendered {
            output: output.clone(),
            text,
        });
    }
    let store = &mut *store.lock();
    Ok(Rendering {
        texts,
        revision: store.snapshot.revision,
        cluster: store.snapshot.cluster,
        ranges: store.snapshot.ranges().cloned().collect(),
        hold_end: store.services.end_rendering(&store.snapshot.client),
    })
}

fn compile(targets: &[Target], store: &SharedStore) -> anyhow::Result<Environment<'static>> {
    let mut environment = Environment::new();
    // A line that has only a tag, such as `{% endfor %}`, then leaves no empty line.
    let syntax = SyntaxConfig::builder()
        .trim_blocks(true)
        .lstrip_blocks(true)
        .keep_trailing_newline(true)
        .build()?;
    environment.set_syntax(syntax);
    environment.set_undefined_behavior(UndefinedBehavior::Strict);
    undefined::refuse_in_filters(&mut environment);
    environment.set_auto_escape_callback(|_| AutoEscape::None);
    store.add_functions_to(&mut environment);
    for Target { template, .. } in targets {
        let source = read_template(template)
            .with_context(|| format!("cannot read the template {template}"))?;
        environment
            .add_template_owned(template.clone(), source)
            .map_err(|error| anyhow!("{error}"))?;
    }
    Ok(environment)
}

fn read_template(path: &str) -> anyhow::Result<String> {
    let mut source = String::new();
    let length = File::open(path)?
        .take(MAX_TEMPLATE_BYTES + 1)
        .read_to_string(&mut source)?;
    ensure!(
        length as u64 <= MAX_TEMPLATE_BYTES,
        "it is larger than 4 MiB"
    );
    ensure!(!source.contains('\0'), "it has NUL bytes; save it as UTF-8");
    ensure!(length > 0, "it is empty");
    // Some editors add a byte order mark, which most programs would choke on in the output.
    Ok(source.trim_start_matches('\u{feff}').into())
}
