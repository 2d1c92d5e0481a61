//! The scalar fuzzer takes its functions from docs/functions.md, so a function that is not there would go unchecked.

#[test]
fn every_function_is_documented_and_therefore_fuzzed() {
    let page = include_str!("../../../../docs/functions.md");
    let mut listed: Vec<_> = page
        .split("```")
        .skip(1)
        .step_by(2)
        .flat_map(|block| block.split(['\n', ';']))
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .collect();
    listed.sort_unstable();
    assert_eq!(listed, shardcount_sql::signatures());
}
