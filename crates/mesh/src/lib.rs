//! Slide routing, custody and blame, without IO.
#![forbid(unsafe_code)]

mod machine;

pub use machine::{FRAME_BYTES_MAX, Input, Machine, Output, Transmit};
