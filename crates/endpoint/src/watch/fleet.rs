//! Keeps the census of the nodes going.

use std::sync::Arc;

use anyhow::Result;
use scree_base::NodeId;
use scree_node::census::{Census, Contact, Row};
use tokio::task::block_in_place;

use super::{Role, SAMPLE_GAP, Watch};

impl<R: Role> Watch<R> {
    pub(super) async fn take_census(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_GAP).await;
            let calls = self.node.end() == NodeId::SENDER && self.survey().is_some();
            let mut census = self.census.lock().await;
            let turnout = block_in_place(|| census.tick(&self.papers.charter(), calls));
            self.samples().fleet = turnout.unwrap_or_default();
        }
    }

    pub async fn call_fleet(&self, is_order: bool) -> Result<u64> {
        let mut census = self.census.lock().await;
        let call = if is_order { Census::call_all } else { Census::call_all_unless_recent };
        block_in_place(|| call(&mut census, &self.papers.charter()))
    }

    pub async fn fleet(&self) -> Vec<Row> {
        let census = self.census.lock().await;
        block_in_place(|| census.rows(&self.papers.charter(), &self.papers.labels()))
    }

    pub async fn contact(&self, node: NodeId) -> Contact {
        self.census.lock().await.contact(node)
    }
}
