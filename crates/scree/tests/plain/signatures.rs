//! The simulator's cheap signatures cannot reach the product.

/// The linker keeps a function only if something can call it. The simulator's tests show the text in one that does.
#[test]
fn the_program_holds_no_way_to_replace_its_signatures() {
    let program = std::fs::read(env!("CARGO_BIN_EXE_scree")).unwrap();
    assert!(!String::from_utf8_lossy(&program).contains(scree_base::REPLACED_TOO_LATE));
}
