//! Lays the program out for many peers to a core, except in the profile `ship`. See journal/cold-code.md.
//!
//! At one fixed address, peers share what the processor has learnt of the code's branches, and 4 MiB of tables that each
//! would otherwise relocate for itself. The price is that an attacker knows where the code is. A switch runs one peer and
//! would gain no time, so `ship` keeps the random address.

use std::env::var;
use std::path::Path;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Cargo names a profile only in this path.
    let is_shipped = var("OUT_DIR").is_ok_and(|dir| Path::new(&dir).iter().any(|part| part == "ship"));
    if !is_shipped && var("TARGET").is_ok_and(|target| target == "x86_64-unknown-linux-gnu") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // See src/huge_pages.rs.
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={}", 2 << 20);
    }
}
