//! Which counts a host sends. Of a vast mesh's relays, nearly all have only answered pings since the last time.

use std::collections::BTreeMap;

use scree_base::NodeId;

use crate::injector::NodeReport;

/// What the injector has been sent in this call.
#[derive(Default)]
pub struct Told(BTreeMap<NodeId, NodeReport>);

impl Told {
    /// Leaves out nothing that the hunter, the reaper or the checks go by. The other counts wait until all are wanted.
    pub fn news(&mut self, reports: BTreeMap<NodeId, NodeReport>, wants_all: bool) -> Vec<(NodeId, NodeReport)> {
        let gist = |report: &NodeReport| (report.pid, report.corrupt, report.payload_bytes_out);
        let before = std::mem::replace(&mut self.0, reports);
        let is_news = |(node, report): &(NodeId, NodeReport)| before.get(node).map(gist) != Some(gist(report));
        self.0.iter().map(|(&node, &report)| (node, report)).filter(|it| wants_all || is_news(it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relay_that_has_merely_chatted_is_left_out() {
        let idle = NodeReport { pid: Some(1), ..NodeReport::default() };
        let changed = [
            NodeReport { bytes_out: 9, ..idle },
            NodeReport { payload_bytes_out: 1, ..idle },
            NodeReport { corrupt: true, ..idle },
            NodeReport { pid: None, ..idle },
        ];
        let mut told = Told::default();
        let mut news = |reports: [NodeReport; 4], wants_all| {
            Vec::from_iter(told.news((0..).map(NodeId::relay).zip(reports).collect(), wants_all).iter().map(|it| it.0))
        };
        assert_eq!(news([idle; 4], false).len(), 4);
        assert_eq!(news(changed, false), [1, 2, 3].map(NodeId::relay));
        assert_eq!((news(changed, false).len(), news(changed, true).len()), (0, 4));
    }
}
