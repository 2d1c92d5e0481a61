//! The one binary: a peer, a cluster on this machine, and the clients that talk to either.
//!
//! Each subcommand lives in a file of its own, with its `Args` and a blocking `run`. Each builds the
//! runtime that suits it, since a peer must share a machine with hundreds of others and a client need not.

#![allow(clippy::disallowed_methods, reason = "commands, which no simulation replays")]

#[macro_use]
mod output;

mod access;
mod allocator;
mod batches;
mod benchmark;
mod certificate;
mod config;
mod connect;
mod daemon;
mod demo;
mod dev;
mod drag;
mod drain;
mod forget;
mod found;
mod huge_pages;
mod init;
mod inventory;
mod invitation;
mod load;
mod machine;
mod queries;
mod recover;
mod reissue;
mod restore;
mod schema;
mod shell;
mod status;
mod stopping;
mod supervisor;
mod upgrade;
mod zones;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Exact SQL aggregates over erasure-coded logs, computed where the fragments sit.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a cluster on this machine, a process for each peer
    Dev(dev::Args),
    /// Run this machine's share of a cluster that spans many, founding or joining it
    Host(machine::Args),
    /// Write the files of a new cluster that spans several machines
    Init(init::Args),
    /// Ask the running first peer of a new cluster from `init` to found it
    Found(found::Args),
    /// Run one peer
    Peer(daemon::Args),
    /// Show a cluster's health, and fail if any data is unreadable
    Status(status::Args),
    /// Put machines into zones, and show whether the cluster could do without each zone
    Zones(zones::Args),
    /// Print the batches in which peers may be restarted, one to a line
    Batches(batches::Args),
    /// Move a peer's fragments to others, and wait until it can be switched off
    Drain(drain::Args),
    /// Drain a peer, then take it out of the cluster
    Remove(drain::Target),
    /// Restart a catalog that has lost five or more of its voters for good
    Recover(recover::Args),
    /// Declare that a stopped peer's directory was put back to a backup, as all the others' were
    Restore(restore::Args),
    /// Make the files of peers again, if they were lost with their machines
    Reissue(reissue::Args),
    /// Move the cluster to a new version, or back, while it runs
    Upgrade(upgrade::Args),
    /// See it work: start a cluster, load logs, ask, freeze 4 peers, and ask again
    Demo(demo::Args),
    /// Create, list and revoke clients' tokens
    Token(access::TokenArgs),
    /// Print a token with which a new machine can join, once and for a while
    Invite(invitation::InviteArgs),
    /// Join a cluster and run this machine's peers
    Join(invitation::JoinArgs),
    /// Cut a stolen peer off for good
    Revoke(access::RevokeArgs),
    /// Run SQL: the statements given, those on standard input, or at a prompt
    Sql(shell::Args),
    /// List the statements that are running
    Queries(queries::ListArgs),
    /// Stop a running statement
    Kill(queries::KillArgs),
    /// Print the statements that create a listener's table and its rollups
    Schema(schema::Args),
    /// Append the rows of CSV, NDJSON, Arrow or Parquet files to a table
    Load(load::Args),
    /// Free the room of a table's producers that will never send again
    ForgetProducers(forget::Args),
    /// Load generated logs, time queries while appends run, and check every answer
    Bench(Box<benchmark::Args>),
    #[command(name = front::body::parquet::SUBCOMMAND, hide = true)]
    ParquetToArrow,
}

fn main() -> ExitCode {
    let Err(error) = run(Cli::parse().command) else { return ExitCode::SUCCESS };
    // An error may quote a stored value.
    eprintln!("Error: {}", shell::render::printable_lines(&format!("{error:?}")));
    ExitCode::FAILURE
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(args) => dev::run(args),
        Command::Host(args) => machine::run(args),
        Command::Init(args) => init::run(args),
        Command::Found(args) => found::run(args),
        Command::Peer(args) => daemon::run(args),
        Command::Status(args) => status::run(args),
        Command::Zones(args) => zones::run(args),
        Command::Batches(args) => batches::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Remove(target) => drain::remove(target),
        Command::Recover(args) => recover::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Reissue(args) => reissue::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::ParquetToArrow => front::body::parquet::convert_stdin(),
        Command::Demo(args) => demo::run(args),
        Command::Token(args) => access::token(args),
        Command::Invite(args) => invitation::invite(args),
        Command::Join(args) => invitation::join(args),
        Command::Revoke(args) => access::revoke(args),
        Command::Sql(args) => shell::run(args),
        Command::Queries(args) => queries::list(args),
        Command::Kill(args) => queries::kill(args),
        Command::Schema(args) => schema::run(args),
        Command::Load(args) => load::run(args),
        Command::ForgetProducers(args) => forget::run(args),
        Command::Bench(args) => benchmark::run(*args),
    }
}
