//! The operator's own names for the nodes. Only people read them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Label {
    pub name: String,
    /// These two may be empty.
    #[serde(default)]
    pub region: String,
    #[serde(default)]
    pub provider: String,
}

/// A node need not have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Labels(pub BTreeMap<NodeId, Label>);

#[derive(Debug, thiserror::Error)]
pub enum BadLabel {
    #[error("the name {0:?} must be 1 to 63 letters, digits, dots, hyphens or underscores, a letter or a digit first")]
    Spelling(String),
    #[error("the name {0} is what Scree calls another node, so {1} cannot have it")]
    Ambiguous(String, NodeId),
    #[error("two nodes have the name {0}")]
    Twice(String),
    #[error("the region or the provider of {0} has a control character, or more than 63 characters")]
    Text(String),
}

impl Label {
    /// What two spellings of one region or provider have in common.
    pub fn fold(text: &str) -> String {
        text.nfkc().collect::<String>().to_lowercase().split_whitespace().collect()
    }
}

impl Labels {
    const CHARS_MAX: usize = 63;

    pub fn check(&self) -> Result<(), BadLabel> {
        let mut holders = BTreeMap::new();
        for (&node, Label { name, region, provider }) in &self.0 {
            let is_fit = |text: &str| text.chars().count() <= Self::CHARS_MAX && !text.contains(char::is_control);
            let is_word = name.chars().all(|char| char.is_alphanumeric() || "._-".contains(char));
            if !is_fit(name) || !is_word || !name.starts_with(char::is_alphanumeric) {
                return Err(BadLabel::Spelling(name.clone()));
            } else if name.parse().is_ok_and(|other: NodeId| other != node) {
                return Err(BadLabel::Ambiguous(name.clone(), node));
            } else if holders.insert(name.to_lowercase(), node).is_some() {
                return Err(BadLabel::Twice(name.clone()));
            } else if !is_fit(region) || !is_fit(provider) {
                return Err(BadLabel::Text(name.clone()));
            }
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The operator's, or else such as `r17`.
    pub fn name(&self, node: NodeId) -> String {
        self.0.get(&node).map_or_else(|| node.to_string(), |label| label.name.clone())
    }

    /// By either of its names. Where those of two nodes differ only in case, Scree's own must be spelt exactly.
    pub fn find(&self, name: &str) -> Option<NodeId> {
        name.parse().ok().or_else(|| self.bearer_of(name)).or_else(|| name.to_lowercase().parse().ok())
    }

    /// By the operator's name, in any case.
    pub fn bearer_of(&self, name: &str) -> Option<NodeId> {
        let name = name.to_lowercase();
        Some(*self.0.iter().find(|(_, label)| label.name.to_lowercase() == name)?.0)
    }

    /// Spells each region and provider as it first comes, whatever its case and spacing elsewhere.
    pub fn with_one_spelling(mut self) -> Labels {
        let (mut regions, mut providers) = (BTreeMap::new(), BTreeMap::new());
        for Label { region, provider, .. } in self.0.values_mut() {
            for (text, first) in [(region, &mut regions), (provider, &mut providers)] {
                *text = first.entry(Label::fold(text)).or_insert_with(|| text.clone()).clone();
            }
        }
        self
    }

    pub fn only(&self, nodes: impl IntoIterator<Item = NodeId>) -> Labels {
        Labels(nodes.into_iter().filter_map(|node| Some((node, self.0.get(&node)?.clone()))).collect())
    }

    /// Turns each word such as `r17` into `fra-3 (r17)`.
    pub fn annotate(&self, text: &str) -> String {
        let annotate = |piece: &str| {
            let word = piece.trim_end_matches([' ', '\n', ',', '.', ':']);
            let relay = word.parse().ok().filter(|node: &NodeId| node.is_relay());
            match relay.and_then(|relay| self.0.get(&relay)).filter(|label| label.name != word) {
                Some(label) => format!("{} ({word}){}", label.name, &piece[word.len()..]),
                None => piece.to_owned(),
            }
        };
        text.split_inclusive([' ', '\n']).map(annotate).collect()
    }
}
