//! For `os.register_at_fork`.

use pyo3::prelude::*;
use scree_api::lookups;

/// The one call that blocks, for a second at most. No lookup needs the GIL.
#[pyfunction]
pub fn before_fork() {
    lookups::before_fork();
}

#[pyfunction]
pub fn after_fork_in_parent() {
    lookups::after_fork_in_parent();
}

#[pyfunction]
pub fn after_fork_in_child() {
    lookups::after_fork_in_child();
}
