//! Lays the program out for many peers to a core (journal/cold-code.md), and warns of a slow build (journal/installing.md).

use std::env::var;
use std::path::Path;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if var("TARGET").is_ok_and(|target| target != "x86_64-unknown-linux-gnu") {
        return;
    }
    // `cargo install --git` does not read .cargo/config.toml, and any RUSTFLAGS take its place.
    if var("CARGO_CFG_TARGET_FEATURE").is_ok_and(|features| !features.contains("avx2")) {
        println!(
            "cargo::warning=this build lacks AVX2, so its scans are slower; \
             if your processors have it, set RUSTFLAGS='-C target-cpu=x86-64-v3'"
        );
    }
    // See Cargo.toml.
    let is_fixed = var("CARGO_FEATURE_FIXED_ADDRESS").is_ok();
    if is_fixed {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
    // For src/huge_pages.rs. It takes 9 bits from the randomness of the program's address, and a switch runs one peer and
    // would gain nothing. Cargo names a profile only in this path.
    let is_shipped = var("OUT_DIR").is_ok_and(|dir| Path::new(&dir).iter().any(|part| part == "ship"));
    if is_fixed || !is_shipped {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={}", 2 << 20);
    }
}
