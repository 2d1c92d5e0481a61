//! `shardcount bench`. The work is in the `bench` crate.

use anyhow::Context;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

pub use bench::Settings as Args;

/// Enough for a few thousand requests a second, and few enough to leave the machine to the peers.
const MOST_THREADS: usize = 4;
/// Beyond this, freed pages are given back at once. The check frees many, and the peers may need them.
const EASY_MEMORY: usize = 256 << 20;

pub fn run(args: Args) -> anyhow::Result<()> {
    // While a cluster stalls, each of 9,000 producers holds a connection or more.
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let _ = setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files);

    crate::allocator::limit_to(EASY_MEMORY);

    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let Some(report) = runtime.block_on(bench::run(&args))? else { return Ok(()) };
    println!("{report}");
    if let Some(path) = &args.json {
        let json = serde_json::to_vec_pretty(&report)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !report.is_clean() {
        // Without a message, so that the report's last line stays the last.
        std::process::exit(1);
    }
    Ok(())
}
