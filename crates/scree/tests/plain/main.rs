//! The `scree` binary as an operator uses it, with no lab code involved.

mod access;
mod anchor;
mod bad_input;
mod clients;
mod frames;
mod greed;
mod hosts;
mod lines;
mod links;
mod load;
mod logs;
mod membership;
mod mesh;
mod mob;
mod reading;
mod restores;
mod saved_files;
mod sending;
mod signatures;
mod signing;
mod status;
mod storage;
mod stream;
mod thieves;
mod twins;
mod versions;
