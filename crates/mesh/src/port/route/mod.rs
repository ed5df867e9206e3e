//! Where packets should go: beliefs about the mesh, and the routes planned from them.

mod atlas;
mod bearings;
mod detours;
mod dragnet;
mod fading;
mod graph;
mod lanes;
mod link;
mod lookout;
mod norms;
mod prices;
mod prospector;
mod scouts;
mod soundings;
mod spine;
mod survivors;
mod table;
mod terrain;
mod tolls;
mod tree;
mod trust;
mod window;

pub use fading::{Fading, FailureShare};
pub use graph::LinkIndex;
pub use lanes::Lanes;
pub use lookout::Lookout;
pub use prospector::Prospector;
pub use scouts::Scouts;
pub use soundings::plan_sounding;
pub use spine::Route;
pub use terrain::Terrain;
pub use trust::{Counts, Standing, Trust};
pub use window::queue_target;
