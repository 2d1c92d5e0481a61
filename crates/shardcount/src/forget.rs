//! `shardcount forget-producers`: the administrator's word that some producers will never retry.

use crate::connect::{Connect, block_on};

#[derive(clap::Args)]
pub struct Args {
    /// Its producers are forgotten, and those of the dropped tables that had its name
    #[arg(required_unless_present = "dropped")]
    table: Option<String>,
    /// Forget those of all dropped tables, in place of one table's
    // Off by default, since a late copy of their appends can then enter the next table of a name. Turn it on when
    // dropped tables of many names have taken the producers' room. There is nothing to measure.
    // See journal/bugs/1807-producers-of-forgotten-names.md.
    #[arg(long, conflicts_with = "table")]
    dropped: bool,
    /// How their names begin: `load-` for those of all loads, or '' for all. An append that one of them sends again
    /// will be stored twice
    #[arg(long)]
    prefix: String,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { table, dropped, prefix, connect }: Args) -> anyhow::Result<()> {
    let table = table.as_deref().filter(|_| !dropped);
    let count = block_on(async { Ok(connect.client()?.forget_producers(table, &prefix).await?) })?;
    println!("{count} producers of {} are forgotten", table.unwrap_or("dropped tables"));
    Ok(())
}
