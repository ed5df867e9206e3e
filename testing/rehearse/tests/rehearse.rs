//! The program, as a buyer runs it.

use std::process::Command;

const INVENTORY: &str = "\
name,role,address,region,provider
plant,sender,192.0.2.1,west,
scada,receiver,192.0.2.2,east,
ams-1,relay,192.0.2.3,west,Acme
ams-2,relay,192.0.2.4,west,Birch Hosting
ams-3,relay,192.0.2.5,west,Cedar
waw-1,relay,192.0.2.6,east,Acme
waw-2,relay,192.0.2.7,east,Birch Hosting
waw-3,relay,192.0.2.8,east,Cedar
";

/// Returns the exit code, and all that it has said.
fn rehearse(words: &[&str]) -> (i32, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, INVENTORY).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_scree-rehearse"));
    let done = command.arg(file.path()).args(["--route", "west,east"]).args(words).output().unwrap();
    (done.status.code().unwrap(), String::from_utf8([done.stdout, done.stderr].concat()).unwrap())
}

/// Of each scene whose name begins so: the rate, the median, the p99, the longest wait and the unsaved messages.
fn figures(said: &str, scene: &str) -> Vec<[f64; 5]> {
    let numbers = |line: &str| Vec::from_iter(line[44..].split_whitespace().filter_map(|word| word.parse().ok()));
    said.lines().filter(|line| line.starts_with(scene)).map(|line| numbers(line).try_into().unwrap()).collect()
}

#[test]
fn one_honest_provider_carries_the_stream_and_the_delays_show_in_the_waits() {
    let faults = ["--dark", "acme", "--corrupt", "birchhosting", "--between", "east,west,30"];
    let (code, said) = rehearse(&[&faults[..], &["--rate", "500", "--seconds", "4"]].concat());
    assert_eq!(code, 0, "{said}");
    assert!(said.contains("6, of which 2 dark and 2 corrupt\nhonest paths with no relay in common: 1\n"), "{said}");
    let [[rate, median, .., unsaved]] = figures(&said, "calm")[..] else { panic!("{said}") };
    assert!((490.0..510.0).contains(&rate) && (64.0..90.0).contains(&median) && unsaved == 0.0, "{said}");
    assert_eq!([figures(&said, "dark").len(), figures(&said, "corrupt").len()], [1, 5]);
}

#[test]
fn a_whole_region_stops_the_stream_whether_dark_or_corrupt() {
    for (fault, scene) in [("--dark", "dark"), ("--corrupt", "corrupt: swallow")] {
        let (code, said) = rehearse(&[fault, "east", "--rate", "500", "--seconds", "2"]);
        assert!(code == 1 && said.contains("in common: 0\n") && said.contains("did not keep up"), "{said}");
        assert!(figures(&said, scene)[0][4] > 990.0 && figures(&said, "calm")[0][4] == 0.0, "{said}");
    }
}

#[test]
fn narrow_lines_do_not_keep_up() {
    let (code, said) = rehearse(&["--line-mbit-s", "1", "--rate", "2000", "--seconds", "2"]);
    assert!(code == 1 && figures(&said, "calm")[0][0] < 400.0, "{said}");
}

#[test]
fn bad_input_gets_a_clear_error() {
    let cases: [(&[&str], &str); 8] = [
        (&["--dark", "Birch\u{1b}"], "providers: \"Acme\", \"Birch Hosting\", \"Cedar\""),
        (&["--corrupt", ""], "no provider, region or relay \"\""),
        (&["--corrupt", "plant"], "no provider, region or relay \"plant\""),
        (&["--between", "west,north,3"], "no region \"north\""),
        (&["--between", "west,3"], "two regions and a delay"),
        (&["--delay-ms", "NaN"], "milliseconds from 0"),
        (&["--rate", "0"], "--rate"),
        (&["--bytes", "65536"], "Mbit/s"),
    ];
    for (words, complaint) in cases {
        let (code, said) = rehearse(words);
        assert!(code == 2 && said.contains(complaint) && !said.contains('\u{1b}'), "{said}");
    }
}
