use std::io::Write;
use std::sync::{Mutex, OnceLock};
static BUF: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static ON: OnceLock<bool> = OnceLock::new();
pub fn stamp(kind: &str, value: impl std::fmt::Debug) {
    let on = *ON.get_or_init(|| {
        let name = std::fs::read_to_string("/proc/self/comm").unwrap().trim().replace("scree ", "");
        let Ok(dir) = std::env::var("SCREE_PROBE") else { return false };
        let path = format!("{dir}/{name}-{}-{}", std::process::id(), env!("CARGO_PKG_NAME"));
        let mut file = std::fs::File::create(path).unwrap();
        std::thread::spawn(move || loop {
            std::thread::sleep(std::time::Duration::from_millis(100));
            let bytes = std::mem::replace(&mut *BUF.lock().unwrap(), Vec::with_capacity(1 << 17));
            file.write_all(&bytes).ok();
        });
        true
    });
    if on {
        let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
        writeln!(BUF.lock().unwrap(), "{t} {kind} {value:?}").ok();
    }
}
