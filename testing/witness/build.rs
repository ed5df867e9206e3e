fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=../../crates/api/proto/scree.proto");
    let files = protox::compile(["scree.proto"], ["../../crates/api/proto"])?;
    tonic_prost_build::configure().build_server(false).compile_fds(files)?;
    Ok(())
}
