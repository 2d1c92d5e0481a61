//! For tests: the shape of a stored type or a message as text, with every field and every variant in the order in which postcard
//! writes them, compared with the file that `shapes/` has for its kind and version.
//!
//! A shape is traced from the type's own `Deserialize`, so it follows private and third-party types too.
//! It says nothing of what is inside a string of bytes, or of what a value means: the golden files hold those.

mod growth;
mod trace;

use std::path::{Path, PathBuf};
use std::{env, fs};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Kind;

/// Panics unless `kind` converts every variant of every enum within `Old`, which is its type at `version`.
pub fn check_upgrade<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(version: u32, kind: Kind<T>) {
    for sample in trace::explore::<Old>().1 {
        if let Err(why) = kind.decode(version, &crate::encode(&sample)) {
            panic!(
                "Version {version} of `{}` no longer converts: {why}.\nA new field needs #[serde(default)]. A field or variant that \
                 is renamed, retyped or removed needs a conversion by hand. See crates/format/README.md.",
                kind.name
            );
        }
    }
}

fn path(folder: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("shapes/{folder}/{name}.txt"))
}

pub fn of<T: DeserializeOwned>() -> String {
    trace::explore::<T>().0
}

/// Panics, and says what to do, unless `T` has the shape that is recorded for the version that `kind` writes.
pub fn check<T: DeserializeOwned>(Kind { name, version, .. }: Kind<T>) {
    check_file(
        &format!("{}-{version}", name.replace('/', "-")),
        &of::<T>(),
        &format!("Version {version} of `{name}`"),
        "raise the kind's version, freeze the old types in crates/format, and convert them in the kind's `upgrade`",
    );
}

/// The same for a message, whose shape is that of its request and its reply.
pub fn check_message(name: &str, shape: &str) {
    check_file(
        &format!("messages/{name}"),
        shape,
        &format!("The message `{name}`"),
        "give the new shape another name, and serve both",
    );
}

/// The names of the messages that released programs send.
pub fn released_messages() -> Vec<String> {
    let files = fs::read_dir(path("released", "messages").with_extension("")).expect("messages are released");
    files.flatten().filter_map(|file| Some(file.path().file_stem()?.to_str()?.to_owned())).collect()
}

/// A draft has all of a shape that is not released, or the new variants of one that is.
fn check_file(file: &str, found: &str, subject: &str, remedy: &str) {
    let [released, draft] = ["released", "draft"].map(|folder| path(folder, file));
    let unreleased = match fs::read_to_string(&released) {
        Ok(released) => growth::new_variants(&released, found).unwrap_or_else(|change| {
            panic!("{subject} is released, but {change}.\nUndo that, or else {remedy}. See crates/format/README.md.")
        }),
        Err(_) => found.to_owned(),
    };
    if fs::read_to_string(&draft).unwrap_or_default() == unreleased {
        if env::var_os("RELEASE_SHAPES").is_some() && !unreleased.is_empty() {
            let moved = fs::write(released, found).and_then(|()| fs::remove_file(draft));
            moved.expect("the folders of shapes can be written");
        }
        return;
    }
    assert!(
        env::var_os("UPDATE_SHAPES").is_some(),
        "{subject} has this beyond what is released, and {} says otherwise:\n{unreleased}\
         See that nothing new is written or sent before the gate allows, and that the kind's `upgrade` still converts the released \
         versions. Then run this test with UPDATE_SHAPES=1. See crates/format/README.md.",
        draft.display(),
    );
    let written = match unreleased.is_empty() {
        true => fs::remove_file(draft),
        false => fs::create_dir_all(draft.with_file_name("")).and_then(|()| fs::write(draft, unreleased)),
    };
    written.expect("the folder of drafts can be written");
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::{rollup1, store2, v22};

    #[test]
    fn the_frozen_types_have_the_shapes_that_were_released() {
        check(Kind::<v22::Checkpoint>::first("checkpoint", v22::VERSION));
        check(Kind::<v22::LogRecord>::first("log", v22::VERSION));
        check(Kind::<Vec<v22::Proposal>>::first("proposals", v22::VERSION));
        check(Kind::<v22::Roster>::first("roster", v22::VERSION));
        check(Kind::<v22::Tokens>::first("tokens", v22::VERSION));
        check(Kind::<v22::Periods>::first("periods", v22::VERSION));
        check(Kind::<v22::Panels>::first("panels", v22::VERSION));
        check(Kind::<store2::Staged>::first("piece", store2::VERSION));
        check(Kind::<store2::Header>::first("fragment", store2::VERSION));
        check(Kind::<rollup1::Definition>::first("rollup", rollup1::VERSION));
    }

    #[test]
    #[should_panic(expected = "Version 22 of `roster` is released")]
    fn another_shape_under_a_released_version_is_refused() {
        check(Kind::<v22::Tokens>::first("roster", v22::VERSION));
    }

    #[test]
    fn every_variant_is_found_even_in_a_type_that_contains_itself() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum Sign {
            Plus,
            Minus,
        }
        #[derive(Debug, PartialEq, Deserialize)]
        enum Tree {
            Leaf(Option<Sign>),
            Fork { width: (u8, i64), children: Vec<Tree> },
        }
        let (shape, samples) = trace::explore::<Tree>();
        let lines = [
            "record: enum",
            "  Leaf: option",
            "    some: enum",
            "      Plus: unit",
            "      Minus: unit",
            "  Fork: struct",
            "    width: tuple",
            "      0: u8",
            "      1: i64",
            "    children: list",
            "      item: Tree again",
        ];
        assert_eq!(Vec::from_iter(shape.lines()), lines);
        assert_eq!(samples[..2], [Tree::Leaf(Some(Sign::Plus)), Tree::Leaf(Some(Sign::Minus))]);
        assert!(matches!(samples[2..], [Tree::Fork { .. }]));
    }
}
