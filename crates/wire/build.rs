//! Compiles the `.proto` files without needing `protoc`.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

const FILES: &[&str] = &[
    "kv.proto",
    "watch.proto",
    "lease.proto",
    "lock.proto",
    "election.proto",
    "cluster.proto",
    "maintenance.proto",
    "auth.proto",
    "health.proto",
    "limits.proto",
    "operator.proto",
    "sharing.proto",
    "pushes.proto",
    "moving.proto",
    "attach.proto",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(FILES, ["proto"])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    prost_build::Config::new()
        .bytes(["."])
        .compile_fds(descriptors)?;
    Ok(())
}
