//! Which files may import which.

use std::path::{Path, PathBuf};

use scree_tidy::Modules;

fn workspace() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn crate_roots() -> Vec<PathBuf> {
    let packages = ["crates", "testing", "examples"].iter().flat_map(|top| workspace().join(top).read_dir().unwrap());
    let sources = packages.map(|package| package.unwrap().path().join("src"));
    sources.flat_map(|src| [src.join("lib.rs"), src.join("main.rs")]).filter(|root| root.exists()).collect()
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let crates: Vec<_> = crate_roots().iter().map(|root| Modules::read(root).unwrap()).collect();
    assert!(!crates.is_empty());
    let imports = crates.iter().flat_map(Modules::circles).flatten();
    let lines: Vec<_> = imports.map(|(from, to)| format!("{} -> {}", from.display(), to.display())).collect();
    assert!(lines.is_empty(), "move what these files share into one below them:\n{}", lines.join("\n"));
}

#[test]
fn only_an_endpoints_part_of_the_mesh_imports_the_router() {
    let src = workspace().join("crates/mesh/src");
    let modules = Modules::read(&src.join("lib.rs")).unwrap();
    let mut imports = modules.imports();
    imports.retain(|(_, to)| to.starts_with(src.join("router")));
    assert!(!imports.is_empty());
    imports.retain(|(from, _)| !["lib.rs", "router", "endpoint"].iter().any(|user| from.starts_with(src.join(user))));
    assert_eq!(imports, [].into());
}

#[test]
fn a_circle_is_found_through_a_re_export_and_not_through_tests() {
    let src = tempfile::tempdir().unwrap();
    let files = [
        ("lib.rs", "mod a; mod b; mod c; pub use a::A;"),
        ("a.rs", "use super::{b, c::C}; pub struct A(b::B, C);"),
        ("b.rs", "pub struct B(Box<crate::A>);"),
        ("c.rs", "pub struct C; #[cfg(test)] mod tests { use crate::A; }"),
    ];
    let [lib, a, b, _] = files.map(|(name, text)| {
        let file = src.path().join(name);
        std::fs::write(&file, text).unwrap();
        file
    });
    assert_eq!(Modules::read(&lib).unwrap().circles(), [[(&*a, &*b), (&*b, &*a)]]);
}

#[test]
fn a_folder_that_re_exports_what_its_own_imports_need_is_in_a_circle() {
    let src = tempfile::tempdir().unwrap();
    std::fs::create_dir(src.path().join("high")).unwrap();
    let files = [
        ("lib.rs", "mod high; mod low;"),
        ("high/mod.rs", "mod token; pub use self::token::Token; pub struct High(crate::low::Low);"),
        ("high/token.rs", "pub struct Token;"),
        ("low.rs", "pub struct Low(crate::high::Token);"),
    ];
    let [lib, high, _, low] = files.map(|(name, text)| {
        let file = src.path().join(name);
        std::fs::write(&file, text).unwrap();
        file
    });
    assert_eq!(Modules::read(&lib).unwrap().circles(), [[(&*high, &*low), (&*low, &*high)]]);
}
