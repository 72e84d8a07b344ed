//! Makes an undefined name an error where MiniJinja's strict mode lets it pass.

use minijinja::{
    Environment, Error, ErrorKind, State, Value, filters,
    value::{Kwargs, Rest, StringInput, ValueKind, ValueOrKwargs},
};

/// A namespace can hold itself.
const MAX_DEPTH: usize = 16;

/// Replaces the filters that would write an undefined value as nothing, or as `null`.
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
    environment.add_filter("join", join);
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
