//! Compiles the `.proto` files without needing `protoc`.
//!
//! A field that holds a message is an `Option` only if the schema calls it `optional`.

use std::error::Error;

use protox::prost_reflect::prost_types::field_descriptor_proto::{Label, Type};

/// Numbers that are sent even when they are zero, since 0.5.0 takes their absence for an older build.
const ALWAYS_SENT: [&str; 7] = [
    "Listing.boot",
    "Answer.saved_version",
    "Answer.logged_version",
    "Probe.overdue_limit",
    "Grant.writers",
    "Grant.clock_ms",
    "Load.writers",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut descriptors = protox::compile(["peer.proto", "edge.proto"], ["proto"])?;
    for message in descriptors
        .file
        .iter_mut()
        .flat_map(|file| &mut file.message_type)
    {
        let name = message.name().to_owned();
        for field in &mut message.field {
            let is_plain = field.label() == Label::Optional && field.oneof_index.is_none();
            if (is_plain && field.r#type() == Type::Message)
                || ALWAYS_SENT.contains(&format!("{name}.{}", field.name()).as_str())
            {
                field.set_label(Label::Required);
                (field.proto3_optional, field.oneof_index) = (None, None);
            }
        }
    }
    prost_build::Config::new()
        .bytes(["."])
        .btree_map(["."])
        .boxed("Membership.ancestry")
        .boxed("Probe.placement")
        .type_attribute(".tidewater.consensus.Origin", "#[derive(PartialOrd, Ord)]")
        .compile_fds(descriptors)?;
    Ok(())
}
