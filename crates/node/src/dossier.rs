//! What an endpoint gives at `/membership`: all that an offline CA needs to sign something that the endpoint will take.
//!
//! Mostly that is just its membership log. Otherwise several such files, and charter files, come in one.

use anyhow::Result;
use scree_base::{ChangeLog, PublicKey, decode, encode};

use crate::charter_file::{CharterFile, Parts};

const MAGIC: &[u8] = b"scree dossier 1\n";

pub enum Paper {
    Log(ChangeLog),
    Charter(Box<CharterFile>),
}

pub fn to_bytes(mut files: Vec<Vec<u8>>) -> Vec<u8> {
    if files.len() == 1 { files.remove(0) } else { [MAGIC, &encode(&files)].concat() }
}

pub fn parse(bytes: Vec<u8>, root: &PublicKey) -> Result<Vec<Paper>> {
    let files: Vec<Vec<u8>> = match bytes.strip_prefix(MAGIC) {
        Some(rest) => decode(rest)?,
        None => vec![bytes],
    };
    let parse = |file: &Vec<u8>| match Parts::parse(file) {
        Some(parts) => Ok(Paper::Charter(parts.verify(root)?.into())),
        None => Ok(Paper::Log(ChangeLog::from_file(file, root)?)),
    };
    files.iter().map(parse).collect()
}
