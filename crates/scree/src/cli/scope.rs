//! Which of a site's streams a command is about.

use itertools::Itertools;
use scree_stream::{BadDeclaration, Declaration, MAIN};

use super::say;

/// For `--stream`.
pub fn stream_name(text: &str) -> Result<String, BadDeclaration> {
    if text == MAIN { Ok(()) } else { Declaration::check_name(text) }.map(|()| text.to_owned())
}

/// For a command that takes one stream at a time, so that nobody takes it to have covered the site.
pub fn note_others<'a>(chosen: Option<&str>, others: impl IntoIterator<Item = &'a String>) {
    let others = others.into_iter().join(", ");
    if chosen.is_none() && !others.is_empty() {
        let others = scree_node::process::printable(&others);
        say(&format!("note: this is about the stream main alone; --stream chooses one of the site's others: {others}"));
    }
}
