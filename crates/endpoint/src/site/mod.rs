//! What a site has once, whatever streams it serves: its place in the mesh, its peers and the exclusions.

pub mod case_exchange;
mod case_listing;
mod case_mirror;
pub mod case_post;
pub mod case_shelter;
mod casebook;
pub mod exclusions;
pub mod fence;
pub mod mesh;
pub mod peers;
pub mod premises;
mod spare_casebook;
pub mod stranding;
pub mod vetting;
