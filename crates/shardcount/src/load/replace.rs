//! `load --replace`: the files are loaded into a look-up table's draft, which then takes the table's place.

use anyhow::{Context, ensure};
use client::Client;
use indicatif::HumanCount;

use super::{Args, append_all};

/// Gives the number of rows, and the first snapshot at which the table has them.
pub async fn replace(args: &Args, client: Client) -> anyhow::Result<(u64, u64)> {
    let table = &args.table;
    let (name, draft) = client.begin_draft(table).await?;
    let filling = async {
        let (rows, _) = append_all(args, client.clone(), (&name, Some(draft))).await?;
        // A download that has failed often leaves an empty file.
        ensure!(rows > 0, "the input has no rows");
        Ok(rows)
    };
    let rows = filling.await.with_context(|| format!("{table} is unchanged"))?;
    let snapshot = client.replace(table, draft, rows).await;
    Ok((rows, snapshot.with_context(|| format!("after loading {} rows for {table}", HumanCount(rows)))?))
}
