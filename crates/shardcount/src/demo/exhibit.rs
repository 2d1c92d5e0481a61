//! What one peer really holds of a record, read from a copy of its directory.
//!
//! Ten records make exactly one line, so each peer's piece has one symbol for each column: a value of one of
//! the ten, or parity.

use std::fs;
use std::path::Path;

use anyhow::{Context, bail};
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use arrow::record_batch::RecordBatch;
use arrow::util::display::array_value_to_string;
use bench::cluster::Cluster;
use bench::logs::{self, Append, Switches, World};
use client::Batch;
use host::Host;
use layout::{ColumnId, DATA, HOUR, Labels, Lane, Piece, Slice, Symbols, Table, TableId, Values};
use pack::{Packed, Selection};
use sql::{Planner, Statement};
use store::Store;

use super::indent;
use crate::shell::render::grid;

/// Larchmont's traffic under another name. Being new, it has no labels, whose texts only the catalog knows.
const TABLE: &str = "exhibit";
/// Two of each family. The first two tell the ten records apart.
const SHOWN: [&str; 6] = ["subscriber_id", "bytes", "dst_ip", "dst_asn", "src_ip", "src_port"];

pub async fn show(cluster: &Cluster, world: &World, scratch: &Path) -> anyhow::Result<()> {
    let ddl = script::trimmed_statements(bench::mix::SCHEMA).next().unwrap_or_default();
    let ddl = ddl.replacen("traffic", TABLE, 1);
    let client = cluster.client();
    client.sql(&ddl).await?;
    let table = table(&ddl)?;
    let ten = |at| Append {
        table: logs::Table::Traffic,
        switches: Switches::ALL,
        arrival: at..at,
        rows: DATA as u32,
    };
    let append = world.week().rev().map(ten).find(|append| is_one_zone(&world.record_batch(append)));
    let append = append.context("every append has a late record")?;
    let body = world.csv(&append).into();
    client
        .append(Batch {
            table: TABLE,
            table_id: None,
            recovered_at: None,
            parameters: &[],
            content_type: "text/csv",
            body,
            producer: TABLE,
            sequence: 1,
        })
        .await
        .0?;

    // The peer worth showing has some record's subscriber, another's far end, and parity.
    for (index, peer) in cluster.peers().iter().enumerate() {
        let copy = scratch.join(&peer.id);
        let frozen = cluster.freeze(index);
        copy_directory(&peer.dir, &copy)?;
        drop(frozen);
        let store = Store::open(Host::real(&copy)).await?;
        let newest = store.staged().max_by_key(|staged| staged.table);
        let piece = newest.filter(|staged| staged.piece.directory.lines() == 1).map(|staged| staged.piece);
        let piece = piece.with_context(|| format!("{} does not have its piece of the append", peer.id))?;
        let held: Vec<Held> =
            SHOWN.iter().map(|name| held(&table, &piece, name)).collect::<Result<_, _>>()?;
        if let [Held::Value(slice, _), _, Held::Value(..), _, Held::Parity(_), _] = held[..] {
            return describe(&peer.id, &world.record_batch(&append), slice, &held);
        }
        drop(store);
        fs::remove_dir_all(&copy)?;
    }
    bail!("no peer has the expected mix of data and parity")
}

/// A late record would get a line of its own.
fn is_one_zone(records: &RecordBatch) -> bool {
    let times = records["ts"].as_primitive::<TimestampMicrosecondType>().values();
    times.iter().all(|time| time.div_euclid(HOUR) == times[0].div_euclid(HOUR))
}

enum Held {
    /// Of the record in this slice.
    Value(Slice, String),
    Parity(i64),
}

fn held(table: &Table, piece: &Piece, name: &str) -> anyhow::Result<Held> {
    let column: ColumnId = table.schema.find(name).context("the table has this column")?;
    let lanes = piece.lanes.unpack()?;
    let lane = |wanted: Lane| match lanes.iter().find(|(lane, _)| *lane == wanted) {
        Some((_, symbols)) => symbols.clone(),
        None => Packed::zeros(piece.directory.lane_len(wanted)),
    };
    let [low, high, null] = Lane::of(column).map(lane);
    let position = table.schema.diagonal().position(table.schema.column(column).family, piece.slot);
    let Some(slice) = position.slice() else { return Ok(Held::Parity(low.to_vec()[0])) };
    let values =
        Values::read(table, column, &Symbols { low, high, null }, &piece.directory, &Selection::all(1))?;
    Ok(Held::Value(slice, array_value_to_string(&values.to_arrow(table, column)?, 0)?))
}

fn describe(peer: &str, records: &RecordBatch, own: Slice, held: &[Held]) -> anyhow::Result<()> {
    let value = |name: &str, row| array_value_to_string(&records[name], row).unwrap_or_default();
    let is_of = |row, column: usize| matches!(&held[column], Held::Value(_, text) if *text == value(SHOWN[column], row));
    let record = (0..records.num_rows()).find(|&row| is_of(row, 0) && is_of(row, 1));
    let record = record.context("the peer holds a subscriber that was not appended")?;

    let mut rows =
        vec![["column".into(), "the record".into(), format!("on {peer}'s disk"), "which is".into()].into()];
    for (column, name) in SHOWN.into_iter().enumerate() {
        let (found, meaning) = match &held[column] {
            Held::Value(slice, text) if *slice == own => (text.clone(), "this record's"),
            Held::Value(_, text) => (text.clone(), "another record's"),
            Held::Parity(symbol) => (symbol.to_string(), "parity: a weighted sum of ten records'"),
        };
        rows.push(vec![name.into(), value(name, record), found, meaning.into()]);
    }
    println!("{}\n", indent(&grid(&rows, &[false; 4])));
    println!(
        "  {peer} knows how much this subscriber moved, and not with whom. No peer holds a whole record."
    );
    Ok(())
}

fn table(ddl: &str) -> anyhow::Result<Table> {
    match Planner::shared().plan(ddl, &|_: &str| None, std::time::SystemTime::now())? {
        Statement::CreateTable { name, schema, .. } => {
            Ok(Table { id: TableId(0), name, schema, labels: Labels::default() })
        }
        _ => bail!("Larchmont's schema starts with the traffic table"),
    }
}

fn copy_directory(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
