//! Depth-first search of every state that a model can reach.

use std::collections::HashSet;
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// The next state, or the promise that the step breaks.
pub type Outcome<S> = Result<S, &'static str>;

pub trait Model {
    type State: Hash;
    type Step: Copy + Debug;

    fn start(&self) -> Self::State;
    fn steps(&self, state: &Self::State) -> Vec<Self::Step>;
    fn take(&self, state: &Self::State, step: Self::Step) -> Outcome<Self::State>;
}

/// Gives the number of states, or the first promise that breaks. It prints the way there.
pub fn search<M: Model + Debug>(model: &M) -> Outcome<usize> {
    let fingerprint = |state: &M::State| BuildHasherDefault::<DefaultHasher>::default().hash_one(state);
    let mut seen = HashSet::from([fingerprint(&model.start())]);
    let mut stack = vec![(model.start(), None)];
    let mut ways: Vec<(Option<u32>, M::Step)> = Vec::new();
    while let Some((state, way)) = stack.pop() {
        for step in model.steps(&state) {
            match model.take(&state, step) {
                Ok(next) if seen.insert(fingerprint(&next)) => {
                    stack.push((next, Some(ways.len() as u32)));
                    ways.push((way, step));
                }
                Ok(_) => {}
                Err(broken) => {
                    let back = std::iter::successors(Some((way, step)), |(way, _)| Some(ways[(*way)? as usize]));
                    let mut steps: Vec<M::Step> = back.map(|(_, step)| step).collect();
                    steps.reverse();
                    println!("{model:?}: {broken} after {} states, by {steps:?}", seen.len());
                    return Err(broken);
                }
            }
        }
    }
    println!("{model:?}: holds in {} states", seen.len());
    Ok(seen.len())
}
