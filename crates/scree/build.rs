//! Links the program with `services.ld`. The lab shares this script.

use std::env;

fn main() {
    let script = env::var("CARGO_MANIFEST_DIR").expect("cargo sets it") + "/../../crates/scree/services.ld";
    println!("cargo::rerun-if-changed={script}");
    // The default linkers know `INSERT`. Some others do not, and the program works without it.
    let flags = env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default();
    if env::var_os("RUSTC_LINKER").is_none() && !flags.contains("fuse-ld") {
        println!("cargo::rustc-link-arg-bins=-T{script}");
        // The checks of a debug build need a megabyte of relocations, which would count toward a relay's memory.
        if is("PROFILE", "debug") && is("CARGO_CFG_TARGET_ENV", "gnu") {
            println!("cargo::rustc-link-arg-bins=-no-pie");
        }
    }
}

fn is(variable: &str, value: &str) -> bool {
    env::var(variable).is_ok_and(|found| found == value)
}
