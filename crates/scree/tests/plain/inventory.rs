//! From the operator's list of machines to a mesh that goes by their names.

use std::fs;

use itertools::Itertools;

use crate::mesh::{Mesh, wait_until};

/// As a spreadsheet saves it.
const INVENTORY: &str = "\u{feff}Name,Role,Address,Region,Provider,Notes\r\n\
    plant,Sender,127.0.0.1,,,\r\n\
    ams-1, relay,127.0.0.1,west,\"Acme, Inc.\",\r\n\
    waw-1,relay,127.0.0.1,east,\"Acme, Inc.\",\r\n\
    Ams-2,relay,127.0.0.1,west,Birch,new\r\n\
    waw-2,relay,127.0.0.1,east,Birch,\r\n\
    scada,receiver,127.0.0.1,,,\r\n\
    ,,,,,\r\n";

pub fn named_mesh() -> Mesh {
    let mut mesh = Mesh::empty("tcp");
    fs::write(mesh.path("inventory.csv"), INVENTORY).unwrap();
    mesh.succeed("plan inventory.csv --route west,east --dir site", "");
    let said =
        mesh.succeed(&format!("init --topology site/topology.json --dir . --first-port {}", mesh.first_port), "");
    assert!(said.contains("signed: Ams-2 (r2) is at") && said.contains("must fall: 2 (Acme, Inc., Birch)"), "{said}");
    mesh.start_all();
    mesh
}

#[test]
fn the_operators_names_are_taken_and_shown_and_later_ones_are_published() {
    let mesh = named_mesh();
    let at = format!("--at {}", mesh.config("sender").endpoint.unwrap().admin);
    wait_until("a lane has names", || {
        let status = String::from_utf8(mesh.run(&format!("status {at}"), "").stdout).unwrap();
        status.contains("waw-1 (r1) receiver") || status.contains("waw-2 (r3) receiver")
    });
    assert!(mesh.get("sender", "/relays/ams-2").1.contains(r#""relay":"r2""#));
    assert!(mesh.get("sender", "/layout").1.contains(r#""name":"waw-2""#));

    fs::write(mesh.path("new.pub"), mesh.succeed("keygen new.key", "")).unwrap();
    let add =
        format!("member add --key new.pub --address 127.0.0.1:{} --links plant,waw-2 --name", mesh.first_port + 10);
    mesh.fail(&format!("{add} ams-1"), "", "two nodes have the name ams-1");
    mesh.fail("member remove ams-3", "", "the mesh has no node \"ams-3\"");
    let said = mesh.succeed(&format!("{add} ams-3 --provider Cedar"), "");
    assert!(said.contains("name: r4\n") && said.contains("signed: waw-2 (r3) is linked to ams-3 (r4)"), "{said}");
    wait_until("it lags by name", || {
        mesh.run(&format!("publish membership --wait 3 {at}"), "").stdout.ends_with(b" ams-3 (r4)\n")
    });
}

#[test]
fn the_links_proposed_for_600_relays_outlast_all_providers_but_one() {
    let mesh = Mesh::empty("tcp");
    let ends =
        ["sender", "receiver"].into_iter().cartesian_product(0..3).map(|(end, n)| format!("{end}-{n},{end},h,,"));
    // The regions differ in size, and so do the providers.
    let relay = |n: usize| format!("n{n},relay,10.0.{}.{},g{},p{}", n / 250, n % 250, n.isqrt() / 5, (n % 23).isqrt());
    let rows = ends.chain((0..600).map(relay)).join("\n");
    fs::write(mesh.path("all.csv"), format!("name,role,address,region,provider\n{rows}")).unwrap();
    for (route, paths, regions) in
        [("--route g0,g1,g2,g3,g4", 25, 1), ("--route g0+g1,g2+g3+g4 --links 1", 100, 2), ("", 128, 5)]
    {
        let said = mesh.succeed(&format!("plan all.csv {route}"), "");
        let expected = [format!("paths: {paths}\n"), format!("regions that must fall: {regions} (")];
        assert!(
            expected.iter().all(|it| said.contains(it)) && said.contains("providers that must fall: 5 ("),
            "{said}"
        );
    }
}

#[test]
fn the_ends_of_a_vast_mesh_get_128_neighbours_on_all_machines_or_are_advised_to() {
    let mesh = Mesh::empty("tcp");
    let relay = |n: usize| format!("n{n},relay,10.0.0.{},{},p", n / 100, if n < 100 { "near" } else { "far" });
    let rows = (0..1100).map(relay).join("\n");
    let inventory = format!("name,role,address,region,provider\ns,sender,h,,\nr,receiver,h,,\n{rows}");
    assert!(
        plan(&mesh, &inventory, "--route near,far").contains("advice: an end has only 100 neighbours. Give each 128")
    );

    assert!(!plan(&mesh, &inventory, "--dir site").contains("advice"));
    let file: serde_json::Value = serde_json::from_slice(&fs::read(mesh.path("site/topology.json")).unwrap()).unwrap();
    let links = file["links"].as_array().unwrap().iter().filter(|link| link[0] == "sender");
    let machines = links.map(|link| file["hosts"][link[1].as_str().unwrap()].to_string()).collect_vec();
    assert_eq!((machines.len(), machines.iter().unique().count()), (128, 11));
}

#[test]
fn a_mistake_in_an_inventory_is_named_and_nothing_is_written() {
    let mesh = Mesh::empty("tcp");
    for (right, wrong, complaint) in [
        (",", "|", "with commas between"),
        ("waw-2,", "AMS-1,", "two nodes have the name"),
        ("waw-2,", "r0,", "what Scree calls another node"),
        ("waw-2,", "{{ x }},", "must be 1 to 63 letters"),
        ("scada,receiver", "scada,sender", "2 senders and 0 receivers"),
        ("waw-2,relay", "waw-2,realy", "the role \"realy\""),
        ("waw-2,relay,127.0.0.1", "waw-2,relay,127.0.0.1:80", "waw-2 has the address"),
        ("east,Birch", "East,Birch", "--route must name each region"),
        ("Birch,new", "Birch", "found record with 5 fields"),
    ] {
        fs::write(mesh.path("inventory.csv"), INVENTORY.replace(right, wrong)).unwrap();
        mesh.fail("plan inventory.csv --route west,east --dir site", "", complaint);
        assert!(!mesh.path("site").exists());
    }
    fs::write(mesh.path("inventory.csv"), INVENTORY).unwrap();
    mesh.fail("plan inventory.csv --dir .", "", "topology.json exists");
}

fn plan(mesh: &Mesh, inventory: &str, options: &str) -> String {
    fs::write(mesh.path("inventory.csv"), inventory).unwrap();
    mesh.succeed(&format!("plan inventory.csv {options}"), "")
}

#[test]
fn semicolons_and_tabs_are_read_like_commas() {
    let (mesh, inventory) = (Mesh::empty("tcp"), INVENTORY.replace(", Inc.", ""));
    for delimiter in [";", "\t"] {
        assert_eq!(plan(&mesh, &inventory.replace(',', delimiter), ""), plan(&mesh, &inventory, ""));
    }
}

#[test]
fn a_line_of_blanks_is_skipped() {
    let mesh = Mesh::empty("tcp");
    assert_eq!(plan(&mesh, &INVENTORY.replace("\r\n", "\r\n \t \r\n"), ""), plan(&mesh, INVENTORY, ""));
}

#[test]
fn a_provider_counts_once_however_it_is_spelt() {
    let said = plan(&Mesh::empty("tcp"), &INVENTORY.replace("Birch", "\"ACME,  inc.\""), "");
    assert!(said.contains("providers that must fall: 1 (Acme, Inc.)"), "{said}");
}

#[test]
fn a_provider_counts_once_whether_or_not_its_accents_are_characters_of_their_own() {
    let inventory = INVENTORY.replace("Acme, Inc.", "T\u{e9}l\u{e9}com").replace("Birch", "Te\u{301}le\u{301}com");
    let said = plan(&Mesh::empty("tcp"), &inventory, "");
    assert!(said.contains("providers that must fall: 1 ("), "{said}");
}

#[test]
fn a_name_that_is_like_one_of_screes_own_signs_for_no_other_relay() {
    let mesh = Mesh::empty("tcp");
    plan(&mesh, &INVENTORY.replace("ams-1", "R1"), "--dir site");
    mesh.succeed("init --topology site/topology.json --dir .", "");
    let moved = |name: &str, port: u16| mesh.succeed(&format!("member move {name} 10.0.0.1:{port}"), "");
    assert!(moved("R1", 1).starts_with("signed: R1 (r0) is at"));
    assert!(moved("node:r1", 2).starts_with("signed: waw-1 (r1) is at"));
    mesh.fail("member remove r1", "", "could mean two nodes");
}
