//! The data path builds and tests without DataFusion, which takes most of a cold build.

use std::process::Command;

/// The crates of DataFusion and its parser that building and testing `package` compiles.
fn sql_crates_under(package: &str) -> Vec<String> {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--frozen", "--edges=normal,build,dev", "--prefix=none", "--package", package])
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let is_sql = |line: &&str| line.starts_with("datafusion") || line.starts_with("sqlparser");
    String::from_utf8(tree.stdout).unwrap().lines().filter(is_sql).map(str::to_owned).collect()
}

#[test]
fn the_data_path_depends_on_no_sql_crate() {
    for package in ["shardcount-expr", "shardcount-aggregate", "shardcount-rollup", "shardcount-query"] {
        assert_eq!(sql_crates_under(package), [""; 0], "under {package}");
    }
    assert!(!sql_crates_under("shardcount-sql").is_empty(), "the check would notice nothing");
}
