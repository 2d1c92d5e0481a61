//! A model of a real cell, or of 64, under the benchmark's load and faults, in simulated time.
//!
//! ```sh
//! target/release/model "" "hedges=0" "load=3" "cells=64 runs=1 slow=1.4 deaths=0.23"
//! ```
//!
//! Each argument is one experiment, and changes some of the [`Settings`]. Every round is run by [`schedule::Round`], as
//! among real peers. Machines, messages, scans and rebuilds are modelled. Their costs were fitted to a real cell's waits.
//! It leaves out branches, memory, admission, repair's traffic, cores that peers share, and mirrors that have left the page cache.

mod clock;
mod experiment;
mod machine;
mod member;
mod mix;
mod permits;
mod random;
mod relay;
mod root;
mod settings;
mod sharing;
mod task;
mod world;

use experiment::{HEADING, Outcome};
use settings::Settings;

fn main() -> Result<(), String> {
    println!("{HEADING}");
    for text in std::env::args().skip(1) {
        let settings = Settings::parse(&text)?;
        let outcome = Outcome::of(settings);
        println!("{} {text}", outcome.line());
        for (number, kind) in mix::KINDS.iter().enumerate().filter(|_| settings.kinds > 0.0) {
            let of_a_week = outcome.cell(|it| it.kind == number && it.span == 1.0);
            println!("    {:20}{}    a week:{of_a_week}", kind.name, outcome.cell(|it| it.kind == number));
        }
    }
    Ok(())
}
