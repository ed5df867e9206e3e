//! The lab against small meshes of real processes.

mod events;
mod gang;
mod groups;
mod hosts;
mod launcher;
mod rekey;
mod rig;
mod run;
