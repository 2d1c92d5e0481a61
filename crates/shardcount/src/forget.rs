//! `shardcount forget-producers`: the administrator's word that some producers will never retry.

use crate::connect::{Connect, block_on};

#[derive(clap::Args)]
pub struct Args {
    table: String,
    /// How their names begin: `load-` for those of all loads, or '' for all. An append that one of them sends again
    /// will be stored twice
    #[arg(long)]
    prefix: String,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { table, prefix, connect }: Args) -> anyhow::Result<()> {
    let count = block_on(async { Ok(connect.client()?.forget_producers(&table, &prefix).await?) })?;
    println!("{count} producers of {table} are forgotten");
    Ok(())
}
