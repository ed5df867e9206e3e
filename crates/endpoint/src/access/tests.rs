use std::task::{Wake, Waker};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SignatureAlgorithm};
use tempfile::TempDir;
use tokio_rustls::rustls::pki_types::CertificateDer;

use super::*;

fn chain() -> (TempDir, TlsConfig, Credential) {
    let (dir, config, certificates) = chain_of(&rcgen::PKCS_ECDSA_P256_SHA256);
    (dir, config, Credential::new(&certificates).unwrap())
}

/// A client with serial number 3, under an intermediate authority with 2, under a root with 1.
fn chain_of(algorithm: &'static SignatureAlgorithm) -> (TempDir, TlsConfig, [CertificateDer<'static>; 2]) {
    let params = |serial: u8| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, serial.to_string());
        params.serial_number = Some(vec![serial].into());
        params.is_ca = if serial < 3 { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::NoCa };
        params
    };
    let (dir, key) = (tempfile::tempdir().unwrap(), || KeyPair::generate_for(algorithm).unwrap());
    let root = CertifiedIssuer::self_signed(params(1), key()).unwrap();
    let branch = CertifiedIssuer::signed_by(params(2), key(), &root).unwrap();
    let client = params(3).signed_by(&key(), &branch).unwrap();
    mint::found(dir.path()).unwrap();
    let [certificate, key, client_ca] = ["ca.crt", "ca.key", "root.crt"].map(|name| dir.path().join(name));
    std::fs::write(&client_ca, root.pem()).unwrap();
    std::fs::write(dir.path().join("both.crt"), root.pem() + &branch.pem()).unwrap();
    (dir, TlsConfig { certificate, key, client_ca, revoked: Vec::new() }, [client.der().clone(), branch.der().clone()])
}

#[test]
fn a_client_is_refused_once_any_certificate_of_its_chain_is_revoked() {
    let (dir, config, credential) = chain();
    let admits = |serial: &&str| {
        let policy = Policy::load(&TlsConfig { revoked: vec![serial.to_string()], ..config.clone() });
        policy.unwrap().check(&credential).is_ok()
    };
    assert!(["01", "02", "03", "04"].into_iter().filter(admits).eq(["04"]));
    std::fs::rename(dir.path().join("both.crt"), &config.client_ca).unwrap();
    assert!(["01", "02", "03", "04"].into_iter().filter(admits).eq(["04"]));
}

#[test]
fn an_authority_that_has_expired_admits_nobody_new_whatever_client_ca_lists() {
    let params = |name: &str, last_year| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = if name == "client" { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        params
    };
    let (_dir, config, _) = chain();
    let [root_key, branch_key, client_key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let [old_root, root] = [2000, 4000].map(|it| CertifiedIssuer::self_signed(params("root", it), &root_key).unwrap());
    let [old_branch, branch] =
        [2000, 4000].map(|it| CertifiedIssuer::signed_by(params("branch", it), &branch_key, &root).unwrap());
    let client = params("client", 4000).signed_by(&client_key, &branch).unwrap();
    let admits = |listed: &[&CertifiedIssuer<&KeyPair>], shown: &CertifiedIssuer<&KeyPair>| {
        std::fs::write(&config.client_ca, String::from_iter(listed.iter().map(|it| it.pem()))).unwrap();
        let credential = Credential::new(&[client.der().clone(), shown.der().clone()]).unwrap();
        Policy::load(&config).unwrap().check(&credential).is_ok()
    };
    assert!(!admits(&[&root, &old_branch], &old_branch) && !admits(&[&old_branch], &old_branch));
    assert!(!admits(&[&old_root, &branch], &branch) && !admits(&[&old_root], &branch));
    assert!(admits(&[&old_root, &root, &old_branch, &branch], &old_branch) && admits(&[&root], &branch));
}

#[test]
fn a_root_that_is_revoked_or_has_expired_takes_its_own_branch_along_and_not_its_namesakes() {
    let params = |name: &str, last_year| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = if name == "client" { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        params
    };
    let line = |last_year, algorithm| {
        let key = || KeyPair::generate_for(algorithm).unwrap();
        let root = CertifiedIssuer::self_signed(params("root", last_year), key()).unwrap();
        let branch = CertifiedIssuer::signed_by(params("branch", 4000), key(), &root).unwrap();
        let client = params("client", 4000).signed_by(&key(), &branch).unwrap();
        let credential = Credential::new(&[client.der().clone(), branch.der().clone()]).unwrap();
        (root.pem() + &branch.pem(), policy::fingerprint(root.der()), credential)
    };
    let (_dir, config, _) = chain();
    let (new, revoked, expired) = (
        line(4000, &rcgen::PKCS_ECDSA_P256_SHA256),
        line(4000, &rcgen::PKCS_ED25519),
        line(2000, &rcgen::PKCS_ECDSA_P256_SHA256),
    );
    for listed in [[&new, &revoked, &expired], [&revoked, &expired, &new]] {
        std::fs::write(&config.client_ca, String::from_iter(listed.map(|it| &*it.0))).unwrap();
        let policy = Policy::load(&TlsConfig { revoked: vec![revoked.1.clone()], ..config.clone() }).unwrap();
        assert_eq!([&new, &revoked, &expired].map(|it| policy.check(&it.2).is_ok()), [true, false, false]);
    }
}

/// Some true signatures cannot be checked here, such as RSA-PSS with OpenSSL's salt.
#[test]
fn a_revoked_root_takes_its_branch_along_although_the_signature_does_not_verify() {
    let (_dir, config, [client, branch]) = chain_of(&rcgen::PKCS_ECDSA_P256_SHA256);
    let (other_dir, ..) = chain();
    let both = std::fs::read_to_string(config.client_ca.with_file_name("both.crt")).unwrap();
    let listed_branch = &both[both.rfind("-----BEGIN").unwrap()..];
    let root = std::fs::read_to_string(other_dir.path().join("root.crt")).unwrap();
    std::fs::write(&config.client_ca, root + listed_branch).unwrap();
    let credential = Credential::new(&[client, branch]).unwrap();
    let admits = |revoked| Policy::load(&TlsConfig { revoked, ..config.clone() }).unwrap().check(&credential).is_ok();
    assert!(admits(Vec::new()) && !admits(vec!["01".to_owned()]));
}

#[test]
fn a_fingerprint_revokes_a_certificate_in_both_forms_of_its_signature() {
    for algorithm in [&rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384] {
        let (_dir, config, chain) = chain_of(algorithm);
        for (place, certificate) in chain.iter().enumerate() {
            let admits = |form: &Vec<u8>, revoked| {
                let mut shown = chain.clone();
                shown[place] = form.clone().into();
                let policy = Policy::load(&TlsConfig { revoked, ..config.clone() }).unwrap();
                policy.check(&Credential::new(&shown).unwrap()).is_ok()
            };
            let valid = Vec::from_iter(forms::of(certificate).filter(|form| admits(form, Vec::new())));
            assert!(valid.len() == 2 && valid[0] != valid[1]);
            for listed in &valid {
                assert!(!valid.iter().any(|shown| admits(shown, vec![policy::fingerprint(listed)])));
            }
        }
    }
}

#[test]
fn a_review_finds_an_unusable_authority_and_a_revoked_number_that_is_the_endpoints_issuers() {
    let (dir, config, _) = chain();
    let review = |config: &TlsConfig| Policy::load(config).unwrap().review(config).map_err(|it| it.to_string());
    let read = |path| std::fs::read_to_string(path).unwrap();
    std::fs::write(&config.certificate, read(&config.certificate) + &read(&config.client_ca)).unwrap();
    assert_eq!(review(&config), Ok(()));
    assert!(review(&TlsConfig { revoked: vec!["01".into()], ..config.clone() }).unwrap_err().contains("fingerprint"));

    let client_ca = dir.path().join("p521.crt");
    std::fs::write(&client_ca, include_str!("p521.crt")).unwrap();
    assert!(review(&TlsConfig { client_ca, ..config }).unwrap_err().contains("cannot be verified"));
}

#[test]
fn a_withdrawn_pass_wakes_each_of_its_connections() {
    #[derive(Default)]
    struct Sleeper(AtomicBool);
    impl Wake for Sleeper {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let pass = Pass { credential: chain().2, withdrawn: false.into(), tasks: Mutex::default() };
    let connections = [(); 2].map(|()| (pass.add_task(), Arc::new(Sleeper::default())));
    connections.iter().for_each(|(task, sleeper)| task.register(&Waker::from(sleeper.clone())));
    pass.withdraw();
    assert!(connections.iter().all(|(_, sleeper)| sleeper.0.load(Ordering::Relaxed)));
}
