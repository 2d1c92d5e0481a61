//! The one way in which a released shape may change: an enum gains variants at its end. Every released value then keeps
//! its bytes.

/// A line of a shape, with the lines that are indented under it.
struct Part<'a> {
    line: &'a str,
    within: &'a [&'a str],
}

fn parts<'a>(lines: &'a [&'a str]) -> impl Iterator<Item = Part<'a>> {
    let depth = |line: &str| line.len() - line.trim_start().len();
    let parts = lines.chunk_by(move |_, next| depth(next) > depth(lines[0]));
    parts.map(|part| Part { line: part[0].trim(), within: &part[1..] })
}

/// The variants that `found` has beyond `released`, each under its path. Any other difference is the error.
pub fn new_variants(released: &str, found: &str) -> Result<String, String> {
    let ([released, found], mut new) =
        ([released, found].map(|it| Vec::from_iter(it.lines())), String::new());
    compare(&Part { line: "", within: &released }, &Part { line: "", within: &found }, "", &mut new)?;
    Ok(new)
}

fn compare(released: &Part, found: &Part, path: &str, new: &mut String) -> Result<(), String> {
    if released.line != found.line {
        return Err(format!("{path} had `{}`, and now has `{}`", released.line, found.line));
    }
    let (name, what) = released.line.split_once(": ").unwrap_or_default();
    let (path, mut others) = (format!("{path}{name}/"), parts(found.within));
    for part in parts(released.within) {
        let other = others.next().ok_or_else(|| format!("{path} has lost `{}`", part.line))?;
        compare(&part, &other, &path, new)?;
    }
    for Part { line, within } in others {
        if what != "enum" {
            return Err(format!("{path} has gained `{line}`"));
        }
        new.extend([&path, line, "\n"]);
        new.extend(within.iter().flat_map(|line| [line, "\n"]));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASED: &str = "record: enum\n  Drop: struct\n    table: u64\n  Tick: unit\n";

    #[test]
    fn only_a_variant_at_the_end_is_growth() {
        assert_eq!(new_variants(RELEASED, RELEASED).as_deref(), Ok(""));
        let grown = format!("{RELEASED}  Purge: option\n    some: u64\n");
        assert_eq!(new_variants(RELEASED, &grown).as_deref(), Ok("/record/Purge: option\n    some: u64\n"));
        for (old, new) in [
            ("  Tick", "  Purge: unit\n  Tick"),
            ("  Tick", "    cascade: bool\n  Tick"),
            ("  Tick: unit\n", ""),
            ("u64", "u32"),
        ] {
            assert!(new_variants(RELEASED, &RELEASED.replace(old, new)).is_err(), "{new}");
        }
    }
}
