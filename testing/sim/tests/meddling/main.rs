//! Corrupt relays that are scripted frame by frame.

mod checks;
mod growth;
mod margin;
mod mesh;
mod shards;
mod survey;
mod turns;
mod twins;
