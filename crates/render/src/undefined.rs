//! Makes an undefined name an error where MiniJinja's strict mode lets it pass.

use std::sync::Arc;

use minijinja::{
    Environment, Error, ErrorKind, State, Value, filters,
    value::{Enumerator, Kwargs, Object, Rest, StringInput, ValueKind, ValueOrKwargs},
};

/// A namespace can hold itself.
const MAX_DEPTH: usize = 16;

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
                filter.call(state, &arguments)
            },
        );
    }
    environment.add_filter("join", join);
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
