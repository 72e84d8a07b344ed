//! A view file under a tenant's limits, which etcd does not have.

use std::{fs, time::Duration};

use tidewater_client::Plan;

use crate::support::*;

#[tokio::test]
async fn the_file_is_saved_after_a_start_whose_watches_were_refused() {
    let mut cluster = TestCluster::start(1).await;
    let (path, hour) = (cluster.dir().join("views"), Duration::from_secs(3600));
    let plan = || Plan::new(hour).follow(prefix("c/")).view_file(&path, hour);
    let first = cluster.client().join(plan()).await.unwrap();
    first.leave(async {}).await.unwrap();
    drop(first);
    cluster.run(&["limit", "set", "--prefix=c/", "--watches=0"]);
    cluster.kill(0).unwrap();
    let joined = cluster.client().join(plan()).await.unwrap();
    fs::remove_file(&path).unwrap();
    cluster.start_all().await;
    // Its watches are sent before it registers.
    soon(joined.register()).await.unwrap();
    cluster.run(&["limit", "set", "--prefix=c/", "--watches=100"]);
    eventually(async || path.exists()).await;
}
