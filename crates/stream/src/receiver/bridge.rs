//! Getting past damage in the recent part of both logs, where each has what the other lacks.

use std::collections::BTreeMap;

use crate::Mark;
use crate::batch::{Batch, whole_requests};

/// The way on from `tip` through the receiver's `own` batches and the `offered` ones. It ends with one of its own,
/// since only those show that the sender's are the ones that were lost.
pub fn way_on(tip: Mark, own: &[Batch], offered: &[Batch]) -> Vec<Batch> {
    let by_start = |batches| BTreeMap::from_iter(<[Batch]>::iter(batches).map(|batch| (batch.before.position, batch)));
    let (own, offered) = (by_start(own), by_start(offered));
    let (mut way, mut verified, mut mark) = (Vec::new(), 0, tip);
    while let Some(&batch) =
        own.get(&mark.position).or(offered.get(&mark.position)).filter(|batch| batch.before == mark)
    {
        way.push(batch.clone());
        verified = if own.contains_key(&mark.position) { way.len() } else { verified };
        mark = batch.end;
    }
    whole_requests(&way[..verified]).to_vec()
}
