//! Replacing the secret that signs login tokens.

use std::process::ExitCode;

use tidewater_client::wire::{Method, pb};

use crate::connect::ConnectArgs;

#[derive(clap::Args)]
pub struct RotateSecretArgs {
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: RotateSecretArgs) -> anyhow::Result<ExitCode> {
    let (client, request) = (args.connect.client()?, pb::AuthRotateSecretRequest {});
    // Doing it twice does no harm, so it is repeated until its outcome is known.
    let _: pb::AuthRotateSecretResponse = client
        .write_repeatably(Method::RotateSecret, &request)
        .await?;
    eprintln!("the secret is replaced, and every earlier token has ended");
    Ok(ExitCode::SUCCESS)
}
