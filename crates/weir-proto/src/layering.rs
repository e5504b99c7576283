//! Checks that each top-level module refers only to modules before it in [`MODULE_ORDER`], so that none is in a cycle.

use std::{
    fs,
    path::{Path, PathBuf},
};

const MODULE_ORDER: &str = "time timeouts rate window round_quota small_queue key_sweep budget wire scheduler allowance \
    handshake_queue gossip onion handshake link node endpoint relay connector client diagnosis";

/// The items of `lib.rs`, each with the module that defines it.
const ROOT_ITEMS: [(&str, &str); 6] = [
    ("Instant", "time"),
    ("TokenBucket", "rate"),
    ("KeySweep", "key_sweep"),
    ("SWEEP_BATCH_SIZE", "key_sweep"),
    ("Node", "node"),
    ("create_property_config", "time"),
];

fn get_layer_index(name: &str) -> usize {
    let module = ROOT_ITEMS.iter().find(|(item, _)| *item == name).map_or(name, |(_, module)| module);
    let index = MODULE_ORDER.split_whitespace().position(|other| other == module);
    index.unwrap_or_else(|| panic!("{name} is in neither MODULE_ORDER nor ROOT_ITEMS"))
}

fn list_source_files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| list_source_files(entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().is_some_and(|it| it == "rs").then_some(path)),
    }
}

/// Returns the first segment of each path in the use tree at the start of `text`.
fn list_first_segments(text: &str) -> Vec<&str> {
    let mut starts = vec![0];
    if text.starts_with('{') {
        let mut depth = 0;
        for (index, character) in text.char_indices() {
            depth += i32::from(character == '{') - i32::from(character == '}');
            match (depth, character) {
                (0, _) => break,
                (1, '{' | ',') => starts.push(index + 1),
                _ => {}
            }
        }
    }
    let read_segment =
        |start: usize| text[start..].trim_start().split(|it: char| !it.is_alphanumeric() && it != '_').next();
    starts.into_iter().filter_map(read_segment).filter(|segment| !segment.is_empty()).collect()
}

#[test]
fn first_segments_skip_nested_groups() {
    assert_eq!(
        list_first_segments("{\n  Instant,\n  link::{A, B},\n  wire::C,\n};\nuse {D}"),
        ["Instant", "link", "wire"]
    );
    assert_eq!(list_first_segments("relay::{A, B};"), ["relay"]);
}

#[test]
fn modules_refer_only_to_lower_layers() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for path in list_source_files(root.clone()) {
        let top_level_path = Path::new(path.strip_prefix(&root).unwrap().iter().next().unwrap());
        let module = top_level_path.file_stem().unwrap().to_str().unwrap();
        if matches!(module, "lib" | "layering") {
            continue;
        }
        let source = fs::read_to_string(&path).unwrap();
        let code: String = source.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
        for name in code.split("crate::").skip(1).flat_map(list_first_segments) {
            assert!(get_layer_index(name) <= get_layer_index(module), "{} refers to the higher {name}", path.display());
        }
    }
}
