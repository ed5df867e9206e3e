//! Marks the stages that a message passes, for `bench/stages`. Only the lab ever sets a sink. Without one a stamp is
//! one load and a branch, and its arguments are not worked out.

use std::fmt::Arguments;
use std::sync::OnceLock;

/// Is given each stamp at the moment that it marks, on the thread that makes it.
pub static STAMP_SINK: OnceLock<fn(Arguments)> = OnceLock::new();

/// Takes a format: the stage's name, and then what tells its stamps apart.
#[macro_export]
macro_rules! stamp {
    ($($format:tt)*) => {
        if let Some(sink) = $crate::STAMP_SINK.get() {
            sink(format_args!($($format)*));
        }
    };
}
