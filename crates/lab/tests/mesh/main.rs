//! The lab against small meshes of real processes.

mod events;
mod hosts;
mod launcher;
mod rekey;
mod rig;
mod run;
