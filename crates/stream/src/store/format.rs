//! The marks by which a data folder says its format.

/// The empty file that marks a data folder as upgraded.
pub const FORMAT: &str = "format-7";
/// The formats that need none of the files of formats 1 to 3. Each only adds to the one before.
pub const ANCHORED_FORMATS: [&str; 4] = ["format-4", "format-5", "format-6", FORMAT];

/// Whether the programs of formats 1 to 3 refuse a folder with these files.
pub fn is_upgraded(names: &[String]) -> bool {
    names.iter().any(|name| ANCHORED_FORMATS.contains(&name.as_str()))
}
