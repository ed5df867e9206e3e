//! Finds out which source files import which, for the tests that keep the workspace's layout.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use petgraph::graphmap::DiGraphMap;
use syn::visit::{self, Visit};

/// A path such as `crate::wire::Frame`, cut at each `::`.
type Name = Vec<String>;

/// The modules of one crate, without those that only its unit tests use.
pub struct Modules(BTreeMap<Name, Module>);

#[derive(Default)]
struct Module {
    file: PathBuf,
    children: Vec<String>,
    /// What each word that a `use` brings in stands for.
    aliases: BTreeMap<String, Name>,
    mentions: BTreeSet<Name>,
}

impl Modules {
    /// Reads the crate that begins at `root`, which is a `lib.rs` or a `main.rs`.
    pub fn read(root: &Path) -> Result<Self> {
        let mut modules = BTreeMap::new();
        let mut unread = vec![(Name::new(), root.to_owned())];
        while let Some((name, file)) = unread.pop() {
            let text = std::fs::read_to_string(&file).with_context(|| format!("reading {}", file.display()))?;
            let syntax = syn::parse_file(&text).with_context(|| format!("parsing {}", file.display()))?;
            let mut module = Module { file, ..Module::default() };
            module.visit_file(&syntax);
            for child in &module.children {
                let child = [&name[..], std::slice::from_ref(child)].concat();
                let stem = root.with_file_name(child.join("/"));
                let flat = stem.with_extension("rs");
                unread.push((child, if flat.exists() { flat } else { stem.join("mod.rs") }));
            }
            modules.insert(name, module);
        }
        Ok(Self(modules))
    }

    /// Each file with each other file that defines or re-exports something that it names.
    ///
    /// The modules that enclose a file are left out, since a large type has its methods in the files below its own.
    pub fn imports(&self) -> BTreeSet<(&Path, &Path)> {
        let mut imports = BTreeSet::new();
        for (name, module) in &self.0 {
            let homes = module.mentions.iter().flat_map(|mention| self.homes(name.clone(), mention));
            let others = homes.filter(|home| !name.starts_with(home));
            imports.extend(others.map(|home| (&*module.file, &*self.0[&home].file)));
        }
        imports
    }

    /// The imports of each group of files that all reach one another.
    pub fn circles(&self) -> Vec<Vec<(&Path, &Path)>> {
        let imports = self.imports();
        let groups = petgraph::algo::tarjan_scc(&DiGraphMap::<_, ()>::from_edges(&imports));
        let within = |group: Vec<&Path>| {
            imports.iter().copied().filter(|(from, to)| group.contains(from) && group.contains(to)).collect()
        };
        groups.into_iter().filter(|group| group.len() > 1).map(within).collect()
    }

    /// The modules that re-export what `path` means in the module `at`, and the one that defines it. What is foreign
    /// counts as that module's own.
    fn homes(&self, mut at: Name, path: &[String]) -> Vec<Name> {
        let Some((first, rest)) = path.split_first() else { return vec![at] };
        let module = &self.0[&at];
        match first.as_str() {
            "crate" => at.clear(),
            "super" => drop(at.pop()),
            "self" => {}
            _ if module.children.contains(first) => at.push(first.clone()),
            _ => {
                let alias = module.aliases.get(first).filter(|alias| alias[0] != *first);
                let further = alias.map(|alias| self.homes(at.clone(), &[alias, rest].concat()));
                return [vec![at], further.unwrap_or_default()].concat();
            }
        }
        self.homes(at, rest)
    }
}

impl Module {
    fn note_use(&mut self, prefix: &[String], tree: &syn::UseTree) {
        let with = |word: &syn::Ident| [prefix, &[word.to_string()]].concat();
        let (path, alias) = match tree {
            syn::UseTree::Path(step) => return self.note_use(&with(&step.ident), &step.tree),
            syn::UseTree::Group(group) => return group.items.iter().for_each(|item| self.note_use(prefix, item)),
            syn::UseTree::Name(name) if name.ident == "self" => (prefix.to_vec(), prefix.last().cloned()),
            syn::UseTree::Name(name) => (with(&name.ident), Some(name.ident.to_string())),
            syn::UseTree::Rename(name) => (with(&name.ident), Some(name.rename.to_string())),
            syn::UseTree::Glob(_) => (prefix.to_vec(), None),
        };
        self.aliases.extend(alias.map(|alias| (alias, path.clone())));
        self.mentions.insert(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        let for_tests = |attribute: &syn::Attribute| {
            attribute.path().is_ident("cfg") && attribute.parse_args().is_ok_and(|word: syn::Ident| word == "test")
        };
        if item.content.is_none() && !item.attrs.iter().any(for_tests) {
            self.children.push(item.ident.to_string());
        }
    }

    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.note_use(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        // A single word is local, or a `use` has brought it in.
        if path.segments.len() > 1 {
            self.mentions.insert(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }
}
