//! Mutual TLS on the API and the admin address.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use scree_node::TlsConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::load::Load;
use crate::mesh::{Mesh, Process, wait_until};

/// Not yet started.
pub fn guarded_mesh() -> Mesh {
    guard(Mesh::init())
}

pub fn guard(mesh: Mesh) -> Mesh {
    mesh.succeed("access init --dir pki", "");
    for node in ["sender", "receiver"] {
        mesh.succeed(&format!("access issue {node} --dir pki --host 127.0.0.1"), "");
        let [certificate, key, client_ca] =
            [&format!("{node}.crt"), &format!("{node}.key"), "ca.crt"].map(|file| format!("../pki/{file}").into());
        let tls = TlsConfig { certificate, key, client_ca, revoked: Vec::new() };
        mesh.configure(node, |config| config.endpoint.as_mut().unwrap().tls = Some(tls));
    }
    mesh.configure_stream(|stream| stream.readers = vec!["scada".into(), "archive".into()]);
    mesh
}

/// Issues a certificate, and returns the options that show it.
pub fn client(mesh: &Mesh, name: &str, rights: &str) -> String {
    mesh.succeed(&format!("access issue {name} --dir pki {rights}"), "");
    format!("--ca pki/ca.crt --cert pki/{name}.crt --key pki/{name}.key")
}

pub fn tls_config(mesh: &Mesh, client: &str) -> Arc<ClientConfig> {
    let certificate = |name: &str| CertificateDer::from_pem_file(mesh.path(&format!("pki/{name}.crt"))).unwrap();
    let key = PrivateKeyDer::from_pem_file(mesh.path(&format!("pki/{client}.key"))).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate("ca")).unwrap();
    #[allow(deprecated, reason = "the default ciphers are the only ones built")]
    let config = ClientConfig::builder().with_root_certificates(roots);
    Arc::new(config.with_client_auth_cert(vec![certificate(client)], key).unwrap())
}

/// The status line of the admin address's answer, unless it hangs up.
fn admin_answer(mesh: &Mesh, client: &str) -> Option<String> {
    let address = mesh.config("sender").endpoint.unwrap().admin;
    let tls = ClientConnection::new(tls_config(mesh, client), address.ip().into()).unwrap();
    let (mut admin, mut line) = (StreamOwned::new(tls, TcpStream::connect(address).unwrap()), [0; 12]);
    admin.write_all(b"GET /exclusions HTTP/1.0\r\n\r\n").and_then(|()| admin.read_exact(&mut line)).ok()?;
    Some(String::from_utf8_lossy(&line).into_owned())
}

#[test]
fn without_tls_only_loopback_is_served() {
    let mesh = Mesh::init();
    mesh.configure("sender", |config| config.endpoint.as_mut().unwrap().api.set_ip([0; 4].into()));
    mesh.configure("receiver", |config| config.endpoint.as_mut().unwrap().admin.set_ip([0; 16].into()));
    for node in ["sender", "receiver"] {
        mesh.fail(&format!("{node} --config {node}/config.toml"), "", "needs [endpoint.tls]");
    }
}

#[test]
fn a_client_may_do_what_its_certificate_says_and_no_more() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let (plant, scada) = (client(&mesh, "plant", "--submit plant-*"), client(&mesh, "scada", "--read --confirm scada"));
    mesh.succeed(&format!("send --label plant {plant}"), "open\n");
    mesh.fail(&format!("send --label ops {plant}"), "trip\n", "CN=plant lacks scree:submit:ops-");
    mesh.fail(&format!("send --label plant {scada}"), "trip\n", "CN=scada lacks scree:submit:plant-");
    mesh.fail(&format!("read {plant}"), "", "lacks scree:read");
    mesh.fail(&format!("confirm --as archive 1 {scada}"), "", "lacks scree:confirm:archive");
    mesh.fail(&format!("read --as archive {scada}"), "", "lacks scree:confirm:archive");
    assert_eq!(mesh.succeed(&format!("read --as scada {scada}"), ""), "open\n");
    mesh.succeed(&format!("confirm --as scada 1 {scada}"), "");
    mesh.fail(&format!("confirm --as scada 2 {scada}"), "", "scree reset-reader");
    mesh.fail(&format!("read {scada}"), "", "scree reset-reader");
    mesh.fail(&format!("reset-reader scada {scada}"), "", "lacks scree:admin");

    let status = format!("status --at {}", mesh.config("sender").endpoint.unwrap().admin);
    assert!(String::from_utf8(mesh.run(&status, "").stdout).unwrap().contains("If it has TLS, add --ca"));
    mesh.succeed(&format!("reset-reader scada {}", client(&mesh, "operator", "--admin")), "");
    assert_eq!(admin_answer(&mesh, "operator").unwrap(), "HTTP/1.0 200");
    assert_eq!(admin_answer(&mesh, "scada").unwrap(), "HTTP/1.0 403");
}

#[test]
fn a_monitor_may_only_look_and_the_log_names_who_came_and_who_gave_an_order() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let [monitor, operator] = [("monitor", "--watch"), ("operator", "--admin")].map(|it| client(&mesh, it.0, it.1));
    assert_eq!(admin_answer(&mesh, "monitor").unwrap(), "HTTP/1.0 200");
    let drain = format!("drain --undo {}", mesh.at(&["sender"]));
    mesh.fail(&format!("{drain} {monitor}"), "", "CN=monitor lacks scree:admin");
    mesh.fail(&format!("reset-reader scada {monitor}"), "", "CN=monitor lacks scree:admin");
    mesh.succeed(&format!("{drain} {operator}"), "");
    let count = |words| mesh.log("sender").matches(words).count();
    wait_until("the order is logged", || count("an order client=\"CN=operator") > 0);
    assert_eq!(
        ["has connected client=\"CN=monitor, serial", "an order client=\"CN=operator", "an order"].map(count),
        [1; 3]
    );
}

#[test]
fn only_a_valid_client_certificate_of_the_right_authority_gets_in() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    mesh.succeed("access init --dir other", "");
    mesh.succeed("access issue foreign --dir other --admin --submit *", "");
    for file in ["foreign.crt", "foreign.key"] {
        fs::rename(mesh.path("other").join(file), mesh.path("pki").join(file)).unwrap();
    }
    client(&mesh, "expired", "--admin --submit * --days 0");
    // It is valid through the second of its issue.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let good = client(&mesh, "good", "--read --submit *");
    mesh.fail("send --patience 2", "in the clear\n", "");
    mesh.fail("read", "", "cannot reach");
    for name in ["foreign", "expired", "receiver"] {
        mesh.fail(&format!("send --patience 1 {}", good.replace("good", name)), "trip\n", "");
        mesh.fail(&format!("read {}", good.replace("good", name)), "", "cannot reach");
        assert_eq!(admin_answer(&mesh, name), None, "{name}");
    }
    mesh.succeed(&format!("send {good}"), "open\n");
    assert_eq!(mesh.succeed(&format!("read {good}"), ""), "open\n");
}

#[test]
fn a_reload_cuts_off_a_revoked_client_and_no_other() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let options = client(&mesh, "good", "--read --submit *");
    let load = Load::start(&mesh, &options);
    let serial =
        mesh.succeed("access issue stolen --dir pki --read --days 30", "")["serial ".len()..].trim().to_owned();
    let mut thief = mesh.command(&format!("read -f {}", options.replace("good", "stolen")));
    let loot = || fs::metadata(mesh.path("loot")).unwrap().len();
    let _thief =
        Process(thief.stdout(fs::File::create(mesh.path("loot")).unwrap()).stderr(Stdio::null()).spawn().unwrap());
    wait_until("its expiry is warned of", || mesh.log("receiver").contains("CN=stolen expires in"));

    mesh.succeed("access issue renewed --dir pki --host 127.0.0.1", "");
    mesh.configure("receiver", |config| {
        let tls = config.endpoint.as_mut().unwrap().tls.as_mut().unwrap();
        (tls.certificate, tls.key) = ("../pki/renewed.crt".into(), "../pki/renewed.key".into());
        tls.revoked.push(serial.to_uppercase());
    });
    mesh.hang_up("receiver", "cut off the client CN=stolen");
    wait_until("it is turned away", || mesh.log("receiver").contains("refused a client"));
    let before = loot();
    load.flows();
    assert_eq!(loot(), before);

    mesh.configure("receiver", |config| config.endpoint.as_mut().unwrap().tls = None);
    mesh.hang_up("receiver", "it takes a restart");
    load.finish();
}

#[test]
fn ends_whose_lists_differ_both_say_so_and_neither_can_shut_anybody_out_of_the_other() {
    let mut mesh = guarded_mesh();
    let serial = mesh.succeed("access issue stolen --dir pki --watch", "")["serial ".len()..].trim().to_owned();
    let monitor = client(&mesh, "monitor", "--watch");
    let thief = monitor.replace("monitor", "stolen");
    let list = |mesh: &Mesh, end, revoked| {
        mesh.configure(end, |config| config.endpoint.as_mut().unwrap().tls.as_mut().unwrap().revoked = revoked)
    };
    list(&mesh, "receiver", vec![serial]);
    mesh.start_all();
    let status = |end, client: &str| mesh.run(&format!("status {} {client}", mesh.at(&[end])), "");
    for end in ["sender", "receiver"] {
        wait_until("it warns", || String::from_utf8_lossy(&status(end, &monitor).stdout).contains("`revoked` differs"));
    }
    assert_ne!(status("sender", &thief).status.code(), Some(3));

    list(&mesh, "receiver", Vec::new());
    mesh.hang_up("receiver", "reloaded");
    wait_until("it is admitted", || ["sender", "receiver"].iter().all(|end| status(end, &thief).status.success()));
}

#[test]
#[should_panic(expected = "it was let in")]
fn an_end_without_the_list_should_refuse_whom_the_other_has_revoked() {
    let mut mesh = guarded_mesh();
    let serial = mesh.succeed("access issue stolen --dir pki --watch", "")["serial ".len()..].trim().to_owned();
    mesh.configure("receiver", |config| config.endpoint.as_mut().unwrap().tls.as_mut().unwrap().revoked.push(serial));
    let monitor = client(&mesh, "monitor", "--watch");
    ["receiver", "sender"].into_iter().for_each(|end| mesh.start(end));
    let status = |client: &str| mesh.run(&format!("status {} {client}", mesh.at(&["sender"])), "").status.code();
    wait_until("it answers", || status(&monitor) == Some(2));
    assert_eq!(status(&monitor.replace("monitor", "stolen")), Some(3), "it was let in");
}

#[test]
fn a_named_pipe_in_place_of_a_file_holds_up_no_revocation_and_no_check() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    mesh.succeed(&format!("send {}", client(&mesh, "plant", "--submit *")), "open\n");
    let charter = mesh.config("receiver").charter;
    for (name, path) in [("one", mesh.path("pki/receiver.crt")), ("two", charter)] {
        let serial = mesh.succeed(&format!("access issue {name} --dir pki --read"), "");
        let read = format!("read --ca pki/ca.crt --cert pki/{name}.crt --key pki/{name}.key");
        assert_eq!(mesh.succeed(&read, ""), "open\n");
        fs::rename(&path, mesh.path("good")).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        mesh.configure("receiver", |config| {
            let tls = config.endpoint.as_mut().unwrap().tls.as_mut().unwrap();
            tls.revoked.push(serial["serial ".len()..].trim().to_owned());
        });
        mesh.hang_up("receiver", "it is not a regular file");
        mesh.fail(&read, "", "");
        mesh.fail("check --config receiver/config.toml", "", "it is not a regular file");
        fs::rename(mesh.path("good"), &path).unwrap();
    }
}

#[test]
fn a_refused_reader_cannot_hide_behind_a_star() {
    let mut mesh = guarded_mesh();
    mesh.start_all();
    let scada = client(&mesh, "scada", "--read --confirm sca*");
    mesh.succeed(&format!("send {}", client(&mesh, "plant", "--submit *")), "open\n");
    mesh.fail(&format!("confirm --as scada 2 {scada}"), "", "scree reset-reader");
    mesh.fail(&format!("read {scada}"), "", "scree reset-reader");
    for (name, rights) in [("archive", "--read --confirm arch*"), ("operator", "--read --confirm * --admin")] {
        assert_eq!(mesh.succeed(&format!("read {}", client(&mesh, name, rights)), ""), "open\n");
    }
}

#[test]
fn without_tls_the_admin_address_answers_to_no_web_sites_name() {
    let mut mesh = Mesh::init();
    mesh.start("sender");
    for (host, code) in [("localhost:1", 200), ("127.0.0.1", 200), ("[::1]:1", 200), ("localhost.example:1", 403)] {
        let (mut admin, mut line) =
            (TcpStream::connect(mesh.config("sender").endpoint.unwrap().admin).unwrap(), [0; 12]);
        admin.write_all(format!("GET /status HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes()).unwrap();
        admin.read_exact(&mut line).unwrap();
        assert_eq!(String::from_utf8_lossy(&line), format!("HTTP/1.1 {code}"), "{host}");
    }
}

#[test]
fn other_users_cannot_read_the_stream_from_its_files() {
    let (mut mesh, mode) = (Mesh::init(), |path: &Path| fs::metadata(path).unwrap().permissions().mode());
    let data = mesh.path("receiver/data");
    assert_eq!(mode(&data) & 0o077, 0);
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    mesh.start_all();
    mesh.succeed("send", "open\n");
    assert_eq!(mode(&data) & 0o007, 0);
    assert_eq!(mode(&data.join("checkpoint.0")) & 0o077, 0);
}
