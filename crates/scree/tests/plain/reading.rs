//! What readers are told, through the client and the commands.

use std::fs;

use scree_api::Reader;
use scree_api::v1::ReadRequest;
use tonic::Code;

use crate::clients::channel;
use crate::mesh::Mesh;

const ENDPOINTS: [&str; 2] = ["sender", "receiver"];

/// Replaces a folder of each endpoint by a copy of another, while both are down.
fn copy_disks(mesh: &mut Mesh, from: &str, to: &str) {
    ENDPOINTS.iter().for_each(|node| mesh.kill(node));
    for node in ENDPOINTS {
        fs::remove_dir_all(mesh.path(node).join(to)).ok();
        mesh.copy_folder(&mesh.path(node).join(from), &mesh.path(node).join(to));
    }
    ENDPOINTS.iter().for_each(|node| mesh.start(node));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_reader_does_not_go_on_in_a_history_that_was_rolled_back() {
    let mut mesh = Mesh::init();
    mesh.configure_stream(|stream| stream.readers = ["scada", "archive"].map(String::from).into());
    mesh.start_all();
    mesh.succeed("send", "first\n");
    copy_disks(&mut mesh, "data", "backup");
    mesh.succeed("send", "old 2\nold 3\n");
    let printed = mesh.succeed("read --marks", "");
    let marks: Vec<_> = printed.lines().map(|line| line.split('\t').next().unwrap()).collect();
    let request = ReadRequest { from_position: 1, ..ReadRequest::default() };
    let mut reader = Reader::new(channel(&mesh, "receiver").await, request);
    while reader.next_batch().await.unwrap().unwrap().last().unwrap().position < 3 {}

    copy_disks(&mut mesh, "backup", "data");
    mesh.succeed("send", "new 2\nnew 3\nnew 4\n");
    assert_eq!(reader.next_batch().await.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(reader.confirm("archive", 2).await.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(mesh.succeed(&format!("read --after {}", marks[0]), ""), "new 2\nnew 3\nnew 4\n");
    mesh.succeed("confirm --as scada", &format!("{}\n", marks[0]));
    mesh.fail(&format!("read --as scada --after {}", marks[1]), "", "at position 2 that the stream does not have");
    mesh.fail("confirm --as scada 4", "", "reset-reader");
    assert_eq!(mesh.status("receiver")["refused_readers"], 2);
    mesh.succeed("reset-reader scada", "");
    mesh.fail(&format!("confirm --as scada {}", marks[2]), "", "at position 3 that the stream does not have");
}
