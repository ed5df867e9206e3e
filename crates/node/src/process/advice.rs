//! A command that a stream's words advise must name that stream.

use std::cell::OnceCell;

use itertools::Itertools;

thread_local! {
    static STREAM: OnceCell<String> = const { OnceCell::new() };
}

/// Has each command that the words advise name the stream, since it would otherwise mean `main`, or all.
pub fn advice_for(name: &str, words: &str) -> String {
    let takes_stream = |code: &str| {
        let command = code.strip_prefix("scree ").and_then(|rest| rest.split(' ').next());
        !code.contains("--stream")
            && command.is_some_and(|it| {
                ["confirm", "drain", "offsets", "reinstate", "reset-reader", "salvage", "scan", "vouch"].contains(&it)
            })
    };
    words.split('`').map(|it| if takes_stream(it) { format!("{it} --stream {name}") } else { it.to_owned() }).join("`")
}

/// From now on, what this thread logs has that advice.
pub fn dedicate_thread(stream: String) {
    STREAM.with(|it| it.set(stream)).ok();
}

pub(super) fn for_this_thread(line: String) -> String {
    STREAM.try_with(|it| it.get().map(|name| advice_for(name, &line))).ok().flatten().unwrap_or(line)
}
