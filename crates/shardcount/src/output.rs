//! The commands' own `print!` and its kin, which hide those of the standard library from all later modules.
//!
//! Those panic when their reader has left, as `head` and `grep -q` do. With these the command finishes its work, and its exit
//! status says how that went. SIGPIPE stays ignored, since it would end a command at a closed socket too.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};

macro_rules! print {
    ($($text:tt)+) => { $crate::output::print(format_args!($($text)+)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)+) => { print!("{}\n", format_args!($($text)+)) };
}

macro_rules! eprint {
    ($($text:tt)+) => { $crate::output::remark(format_args!($($text)+)) };
}

macro_rules! eprintln {
    () => { eprint!("\n") };
    ($($text:tt)+) => { eprint!("{}\n", format_args!($($text)+)) };
}

/// Any other failure, such as a full disk, ends the command, since its output would pass for whole.
pub fn print(text: Arguments) {
    if let Err(error) = io::stdout().write_fmt(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        eprintln!("Error: cannot write the output: {error}");
        std::process::exit(1);
    }
}

pub fn remark(text: Arguments) {
    _ = io::stderr().write_fmt(text);
}

/// For a token that is shown only once, so that the command fails if nobody reads it.
pub fn hand_over(token: &str) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{token}")
        .map_err(|error| anyhow::anyhow!("the token was made, but not shown: {error}"))
}
