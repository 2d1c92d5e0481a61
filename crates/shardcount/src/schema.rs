//! `shardcount schema`: a ready-made table, to be edited or piped straight to `shardcount sql`.

use std::io::Write;

#[derive(clap::Args)]
pub struct Args {
    table: Table,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Table {
    Syslog,
    /// For NetFlow, IPFIX and sFlow
    Flows,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let statements = match args.table {
        Table::Syslog => collector::SYSLOG_TABLE,
        Table::Flows => collector::FLOWS_TABLE,
    };
    Ok(std::io::stdout().write_all(statements.as_bytes())?)
}
