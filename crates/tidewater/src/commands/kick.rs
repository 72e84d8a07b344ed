//! `kick`: ends a client's connections on every node.

use std::process::ExitCode;

use serde_json::json;
use tidewater_client::wire::{
    Method,
    operatorpb::{KickRequest, KickResponse},
    pb::ResponseHeader,
};

use super::{clients::Whom, nodes};
use crate::{
    connect::ConnectArgs,
    output::{Format, escape},
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whom").args(["client_user", "address"]).required(true).multiple(true))]
pub struct KickArgs {
    #[command(flatten)]
    whom: Whom,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl nodes::Signed for KickResponse {
    fn header(&self) -> Option<ResponseHeader> {
        self.header
    }
}

pub async fn run(args: KickArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let nodes = nodes::list(&client, &args.connect).await?;
    let filter = args.whom.filter();
    let request = KickRequest { filter };
    let answers = nodes::ask::<KickResponse>(&client, &nodes, Method::Kick, &request).await?;
    for (node, KickResponse { connections, .. }) in &answers.replies {
        args.format.confirm(
            || format!("{}: {connections} closed", escape(node.name.as_bytes())),
            || json!({ "type": "kicked", "node": node.name, "connections": connections }),
        );
    }
    Ok(answers.report_silent(args.format)?)
}
