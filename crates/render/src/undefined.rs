//! Makes an undefined name an error where MiniJinja's strict mode lets it pass.

use std::sync::{Arc, LazyLock};

use minijinja::{
    Environment, Error, ErrorKind, State, UndefinedBehavior, Value, escape_formatter, filters,
    value::{Enumerator, Kwargs, Object, Rest, StringInput, ValueKind, ValueOrKwargs},
};

/// A namespace can hold itself.
const MAX_DEPTH: usize = 16;

/// The filters whose arguments must be defined, apart from those that have rules of their own.
const PLAIN_FILTERS: &str = "abs attr batch bool capitalize chain count dictsort first float \
    indent int items last length lines list lower reverse round safe slice split title trim upper zip";
/// These would also print or weigh an undefined value inside an argument.
const DEEP_FILTERS: &str = "max min pprint string";
const COMPARISONS: &str = "eq equalto == ne != lt lessthan < le <= gt greaterthan > ge >= in sameas \
    odd even divisibleby startingwith endingwith";

/// MiniJinja's own filters and tests.
static BUILT_IN: LazyLock<Environment> = LazyLock::new(|| {
    let mut environment = Environment::new();
    environment.set_undefined_behavior(UndefinedBehavior::Strict);
    environment
});

/// An instance. Unlike other maps it has fixed fields, so any other name is a mistake.
#[derive(Debug)]
pub struct InstanceFields(pub Value);

impl Object for InstanceFields {
    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.0.as_object()?.get_value(key)
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        (self.0.as_object()).map_or(Enumerator::Empty, |fields| fields.enumerate())
    }
}

/// Replaces the filters that would write an undefined value as nothing or as `null`, or choose by it.
pub fn refuse_in_filters(environment: &mut Environment) {
    refuse_in_arguments(environment);
    for (name, filter) in [
        ("tojson", Value::from_function(filters::tojson)),
        ("urlencode", Value::from_function(filters::urlencode)),
    ] {
        environment.add_filter(
            name,
            move |state: &mut State, arguments: Rest<ValueOrKwargs>| {
                let arguments = arguments.into_values();
                arguments.iter().try_for_each(refuse)?;
                filter.call(state, &arguments)
            },
        );
    }
    // With whether the first argument may name an attribute, as the option `attribute` does.
    for (name, filter, takes_attribute) in [
        (
            "selectattr",
            Value::from_function(filters::selectattr),
            true,
        ),
        (
            "rejectattr",
            Value::from_function(filters::rejectattr),
            true,
        ),
        ("groupby", Value::from_function(filters::groupby), true),
        ("sum", Value::from_function(filters::sum), true),
        ("sort", Value::from_function(filters::sort), false),
        ("unique", Value::from_function(filters::unique), false),
        ("map", Value::from_function(filters::map), false),
        ("select", Value::from_function(filters::select), false),
        ("reject", Value::from_function(filters::reject), false),
    ] {
        environment.add_filter(
            name,
            move |state: &mut State, arguments: Rest<ValueOrKwargs>| {
                let arguments = arguments.into_values();
                if let [items, choices @ ..] = &arguments[..]
                    && let Some(first) = choices.first()
                {
                    choices
                        .iter()
                        .try_for_each(|it| refuse_within(it, usize::from(it.is_kwargs())))?;
                    let option = first.get_attr("attribute")?;
                    let paths = first
                        .as_str()
                        .filter(|_| takes_attribute)
                        .or(option.as_str());
                    refuse_unknown_fields(items, paths.unwrap_or_default())?;
                }
                match (name, &arguments[..]) {
                    ("sum", [items]) => refuse(items)?,
                    // Their tests may be of an attribute that some items lack.
                    ("select" | "reject" | "selectattr" | "rejectattr", _) => {
                        return filter.call(&mut BUILT_IN.empty_state(), &arguments);
                    }
                    _ => {}
                }
                filter.call(state, &arguments)
            },
        );
    }
    // These escape as the block around them says, so they need the template's own state.
    for (name, filter) in [
        ("e", Value::from_function(filters::escape)),
        ("escape", Value::from_function(filters::escape)),
        ("format", Value::from_function(filters::format)),
        ("join", Value::from_function(join)),
    ] {
        environment.add_filter(
            name,
            move |state: &mut State, arguments: Rest<ValueOrKwargs>| {
                let arguments = defined(arguments)?;
                if name == "format" {
                    arguments.iter().try_for_each(refuse_inside)?;
                }
                filter.call(state, &arguments)
            },
        );
    }
}

fn refuse_in_arguments(environment: &mut Environment) {
    for name in PLAIN_FILTERS.split(' ').chain(DEEP_FILTERS.split(' ')) {
        let is_deep = DEEP_FILTERS.split(' ').any(|deep| deep == name);
        environment.add_filter(name, move |arguments: Rest<ValueOrKwargs>| {
            let arguments = defined(arguments)?;
            (arguments.iter().filter(|_| is_deep)).try_for_each(refuse_inside)?;
            BUILT_IN.empty_state().apply_filter(name, &arguments)
        });
    }
    for name in COMPARISONS.split(' ') {
        environment.add_test(name, move |arguments: Rest<ValueOrKwargs>| {
            (BUILT_IN.empty_state()).perform_test(name, &defined(arguments)?)
        });
    }
    environment.set_formatter(|output, state, value| {
        refuse_inside(value)?;
        escape_formatter(output, state, value)
    });
}

/// An `if` without an `else` gives a value that is undefined on purpose. Only that one can be printed.
fn defined(arguments: Rest<ValueOrKwargs>) -> Result<Vec<Value>, Error> {
    let arguments = arguments.into_values();
    for argument in &arguments {
        if argument.is_undefined() {
            BUILT_IN.empty_state().format(argument.clone())?;
        } else if argument.is_kwargs() {
            refuse_within(argument, 1)?;
        }
    }
    Ok(arguments)
}

fn refuse_inside(value: &Value) -> Result<(), Error> {
    match value.kind() {
        // An iterator may give its items only once.
        ValueKind::Seq | ValueKind::Map => refuse(value),
        _ => Ok(()),
    }
}

/// `paths` is a list such as `site, tags.0`.
fn refuse_unknown_fields(items: &Value, paths: &str) -> Result<(), Error> {
    let items = items.try_iter()?;
    for instance in items.filter_map(|item| item.downcast_object::<InstanceFields>()) {
        for path in paths.split_terminator(',').map(str::trim) {
            let field = path.split_once('.').map_or(path, |(field, _)| field);
            // An instance may have no port.
            if field != "port" && instance.get_value(&field.into()).is_none() {
                let message = format!("an instance has no attribute {field:?}");
                return Err(Error::new(ErrorKind::UndefinedError, message));
            }
        }
    }
    Ok(())
}

/// An undefined option would pass for one that was left out.
pub fn refuse_options(options: &Kwargs) -> Result<(), Error> {
    options
        .args()
        .try_for_each(|name| refuse(&options.peek(name)?))
}

fn join(
    state: &mut State,
    mut items: Value,
    joiner: Option<StringInput<'_>>,
    attribute: Option<&str>,
    options: Kwargs,
) -> Result<Value, Error> {
    refuse_options(&options)?;
    if let Some(attribute) = attribute.or(options.get("attribute")?) {
        let choice = Kwargs::from_iter([("attribute", Value::from(attribute))]);
        items = state.apply_filter("map", &[items, choice.into()])?;
    }
    refuse(&items)?;
    let joiner_option = options.get::<Option<Value>>("d")?.map(|it| ("d", it));
    options.assert_all_used()?;
    filters::join(
        state,
        &items,
        joiner,
        None,
        Kwargs::from_iter(joiner_option),
    )
}

/// Fails if the value is undefined, or holds one that is.
fn refuse(value: &Value) -> Result<(), Error> {
    refuse_within(value, MAX_DEPTH)
}

fn refuse_within(value: &Value, depth: usize) -> Result<(), Error> {
    let inner = |it: Value| refuse_within(&it, depth - 1);
    match value.kind() {
        ValueKind::Undefined => Err(ErrorKind::UndefinedError.into()),
        _ if depth == 0 => Ok(()),
        ValueKind::Seq | ValueKind::Iterable => value.try_iter()?.try_for_each(inner),
        ValueKind::Map => (value.try_iter()?).try_for_each(|key| inner(value.get_item(&key)?)),
        _ => Ok(()),
    }
}
