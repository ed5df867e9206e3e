//! Every relative link in the repository's Markdown leads to a file, and to a heading if it names one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

#[derive(Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
}

impl Page {
    fn parse(markdown: &str) -> Page {
        let (mut page, mut heading) = (Page::default(), String::new());
        for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.to_string())
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(text) | Event::Code(text) => heading.push_str(&text),
                Event::End(TagEnd::Heading(_)) => page.add_anchor(&heading),
                _ => {}
            }
        }
        page
    }

    /// As GitHub does it: punctuation is dropped, spaces become hyphens, and a repeated heading gets a number.
    fn add_anchor(&mut self, heading: &str) {
        let mut name = heading.to_lowercase().replace(' ', "-");
        name.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
        let (mut anchor, mut repeats) = (name.clone(), 0);
        while !self.anchors.insert(anchor) {
            repeats += 1;
            anchor = format!("{name}-{repeats}");
        }
    }
}

/// Leaves out hidden folders, and those that builds make.
fn read_pages(folder: &Path, pages: &mut BTreeMap<PathBuf, Page>) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_ours = !name.starts_with('.') && !["target", "build", "node_modules"].contains(&name.as_str());
        if is_ours && entry.file_type().unwrap().is_dir() {
            read_pages(&entry.path(), pages);
        } else if is_ours && name.ends_with(".md") {
            pages.insert(entry.path(), Page::parse(&fs::read_to_string(entry.path()).unwrap()));
        }
    }
}

fn broken_links(root: &Path) -> Vec<String> {
    let (root, mut pages, mut broken) = (root.canonicalize().unwrap(), BTreeMap::new(), Vec::new());
    read_pages(&root, &mut pages);
    for (path, page) in &pages {
        for link in page.links.iter().filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor = |target| pages.get(&target).is_some_and(|page| page.anchors.contains(anchor));
            if !target.canonicalize().is_ok_and(|target| anchor.is_empty() || has_anchor(target)) {
                broken.push(format!("{}: {link}", path.strip_prefix(&root).unwrap().display()));
            }
        }
    }
    broken
}

#[test]
fn no_link_is_broken() {
    let broken = broken_links(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

#[test]
fn a_missing_file_or_heading_is_found() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("docs")).unwrap();
    fs::write(root.path().join("a.md"), "# What `init` writes?\n# Twice\n# Twice\n[sound](#twice-1) [sound](docs)")
        .unwrap();
    fs::write(root.path().join("docs/b.md"), "[sound](../a.md#what-init-writes) [no](../a.md#gone) ![no](gone.svg)")
        .unwrap();
    assert_eq!(broken_links(root.path()), ["docs/b.md: ../a.md#gone", "docs/b.md: gone.svg"]);
}
