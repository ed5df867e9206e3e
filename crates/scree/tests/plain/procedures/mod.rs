//! The procedures of docs/operations.md, recovery.md and evacuation.md, as a script runs them: under load, with no pauses, and
//! with nothing to go by but the exit code of `scree status`.

/// Makes two tests of each procedure.
macro_rules! for_single_ends_and_groups {
    ($($procedure:ident),*) => {$(
        mod $procedure {
            use crate::procedures::site::Site;

            #[test]
            fn at_single_ends() {
                Site::new(1).under_load(super::$procedure);
            }

            #[test]
            fn in_groups() {
                Site::new(3).under_load(super::$procedure);
            }
        }
    )*};
}

mod disasters;
mod evacuation;
mod growth;
mod routine;
mod site;
