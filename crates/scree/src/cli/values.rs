//! Parsers for the arguments of the operator's commands.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use tokio_rustls::rustls::pki_types::ServerName;

/// Unlike the resolver, it takes neither `010.0.0.1` for octal nor `10.0.12` for `10.0.0.12`.
pub fn host(text: &str) -> Result<ServerName<'static>> {
    let text = text.trim();
    let in_brackets = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')?.parse::<IpAddr>().ok());
    let host = in_brackets.map(ServerName::from).or_else(|| text.to_owned().try_into().ok());
    host.context("expected a host's name or IP address, with no port. IPv4 has four numbers, without leading zeros")
}

pub fn address(text: &str) -> Result<SocketAddr> {
    text.trim().parse().ok().context(scree_node::address::EXPECTED)
}

/// A producer's or a reader's. With a stray blank it would be another name, under which all is sent again.
pub fn name(text: &str) -> Result<String> {
    let trimmed = text.trim().trim_start_matches('\u{feff}');
    ensure!(!text.is_empty() && trimmed == text, "the name is empty or has stray white space");
    Ok(text.to_owned())
}

/// With or without a fraction.
pub fn seconds(text: &str) -> Result<Duration> {
    let span = text.trim().parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    span.filter(|span| !span.is_zero()).context("expected a number of seconds above 0, such as 2 or 0.5")
}

pub fn days() -> impl TypedValueParser<Value = u32> {
    clap::value_parser!(u32).range(..=36_500)
}

/// One that is made if it is missing.
pub fn new_folder() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| scree_node::input::check_path(&path).map(|()| path))
}
