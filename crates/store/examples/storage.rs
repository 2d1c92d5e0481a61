//! Stores stripes of Larchmont's logs on this machine's disk, and compares column formats on them: `storage [SEED]`.
#![allow(clippy::disallowed_methods, reason = "a benchmark")]

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bench::logs::{self, Append, World};
use futures::{StreamExt, stream};
use host::Host;
use layout::*;
use pack::{Packed, Selection};
use shardcount_store::{Staged, Store, Whole};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The median of seven runs, in nanoseconds.
fn median(mut work: impl FnMut()) -> f64 {
    let mut runs = [(); 7].map(|()| {
        let started = Instant::now();
        work();
        started.elapsed()
    });
    runs.sort();
    runs[3].as_nanos() as f64
}

/// The table, with the labels that its peers would have admitted after these appends.
fn table_after(world: &World, appends: &[&Append]) -> Result<Table> {
    use Type::*;
    let types = [SmallInt, Int, BigInt, Varchar, Timestamp, Decimal { precision: 5, scale: 2 }];
    let fields = appends[0].table.schema().fields;
    let columns = fields.iter().filter_map(|field| {
        Some((
            field.name().clone(),
            types.into_iter().find(|ty| ty.arrow() == *field.data_type())?,
            field.is_nullable(),
        ))
    });
    let schema = Schema::new(columns.collect(), None, vec!["switch_id".into()])?;
    let mut table =
        Table { id: TableId(0), name: appends[0].table.name().into(), schema, labels: Labels::default() };
    let mut counter = LabelCounter::default();
    for append in appends {
        for (column, text) in counter.observe(&table, &world.record_batch(append)) {
            table.labels.admit(column, &text);
        }
    }
    Ok(table)
}

/// Takes one slot's pieces through the log, the open stripe and sealing.
async fn store_slot(pieces: Vec<Piece>, report: bool) -> Result<(Whole, u64)> {
    let dir = tempfile::tempdir()?;
    let store = Store::open(Host::real(dir.path())).await?;
    let entries: Vec<_> =
        (0..pieces.len() as u64).map(|n| Entry { append: AppendId(n), snapshot: Snapshot(n * 3) }).collect();
    let digest = entries.iter().fold(Digest::EMPTY, |digest, entry| digest.then(*entry));
    let name = StripeName { id: StripeId(1), appends: entries.len() as u32, digest };
    let (table, group, born) = Default::default();
    let puts = pieces.into_iter().zip(&entries).map(|(piece, entry)| {
        store.put(Staged { append: entry.append, table, group, born, provenance: None, piece })
    });
    let mut laps = vec![("", Instant::now())];
    stream::iter(puts).buffer_unordered(16).for_each(async |put| put.expect("the disk has room")).await;
    laps.push(("put, 16 at a time", Instant::now()));
    store.extend(name.id, |from| entries.iter().copied().skip(from));
    let column = ColumnId(8);
    black_box(store.fragment(&name)?.symbols(column)?);
    laps.push(("first read", Instant::now()));
    store.seal(&name).await?;
    laps.push(("seal", Instant::now()));
    black_box(store.fragment(&name)?.directory()?);
    laps.push(("first directory", Instant::now()));
    if report {
        laps.windows(2).for_each(|pair| print!("  {} {:.1?};", pair[1].0, pair[1].1 - pair[0].1));
        let fragment = store.fragment(&name)?;
        let naming = median(|| (0..1000).for_each(|_| drop(black_box(store.fragment(&name))))) / 1000.0;
        let reading = Duration::from_nanos(median(|| drop(black_box(fragment.symbols(column)))) as u64);
        println!(" fragment {naming:.0} ns; sealed column {reading:.1?}");
    }
    Ok((store.fragment(&name)?.whole()?, store.usage().sealed_bytes))
}

fn compare_formats(table: &Table, fragments: &[Whole], csv: f64, rows: f64) -> Result<()> {
    let lanes = || fragments.iter().flat_map(|whole| &whole.lanes);
    let plain: Vec<Vec<i64>> = lanes().map(|(_, symbols)| symbols.to_vec()).collect();
    let values = plain.iter().map(Vec::len).sum::<usize>() as f64;
    let (mut out, config) = (Vec::new(), pco::ChunkConfig::default());
    let pcos: Vec<_> = plain
        .iter()
        .map(|lane| pco::standalone::simple_compress(lane, &config))
        .collect::<std::result::Result<_, _>>()?;
    let bytes_of = |lane: &Vec<i64>| lane.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<u8>>();
    let zstds: Vec<_> =
        plain.iter().map(|lane| zstd::encode_all(&bytes_of(lane)[..], 3)).collect::<std::io::Result<_>>()?;

    for (format, pack) in [("frames", Packed::encode as fn(&[i64]) -> Packed), ("kept", Packed::compress)] {
        let mut packed = Vec::new();
        let packing = median(|| packed = plain.iter().map(|lane| pack(lane).to_bytes()).collect()) / values;
        let size = packed.iter().map(|bytes| bytes.len()).sum::<usize>() as f64 / csv;
        print!("  {format:10} {size:.3} of CSV; ns a value: pack {packing:.2}");
        // Heaps are read whole, so only the other lanes are scanned.
        let (packed, plain): (Vec<_>, Vec<_>) = packed
            .into_iter()
            .zip(&plain)
            .zip(lanes())
            .filter(|(_, (lane, _))| lane.part != Part::High)
            .map(|(pair, _)| pair)
            .unzip();
        let values = plain.iter().map(|lane| lane.len()).sum::<usize>() as f64;
        let every = |step| {
            plain.iter().map(move |lane| {
                let mut selection = Selection::none(lane.len());
                (0..lane.len())
                    .filter(|&line| Digest::EMPTY.mix(line as u64).0.is_multiple_of(step))
                    .for_each(|line| selection.set(line));
                selection
            })
        };
        for (scan, step) in
            [("decode", 1), ("sum", 1), ("between", 1), ("select", 2), ("select", 10), ("select", 100)]
        {
            let selections: Vec<_> = every(step).collect();
            let took = median(|| {
                for ((bytes, selection), lane) in packed.iter().zip(&selections).zip(&plain) {
                    let symbols = Packed::from_bytes(bytes.clone()).expect("it was just packed");
                    out.clear();
                    match scan {
                        "decode" => symbols.decode(0..lane.len(), &mut out),
                        "sum" => drop(black_box(symbols.sum(0..lane.len()))),
                        "between" => {
                            symbols.retain_between(lane[0], i64::MAX, black_box(&mut selection.clone()))
                        }
                        _ => symbols.select(selection, &mut out),
                    }
                }
            });
            print!(
                ", {scan}{} {:.2}",
                if step > 1 { format!(" 1/{step}") } else { String::new() },
                took / values
            );
        }
        println!();
    }
    let size = |lanes: &[Vec<u8>]| lanes.iter().map(Vec::len).sum::<usize>() as f64 / csv;
    let unpack = median(|| {
        pcos.iter().for_each(|lane| drop(black_box(pco::standalone::simple_decompress::<i64>(lane))))
    });
    println!("  pco        {:.3} of CSV; ns a value: decode {:.2}", size(&pcos), unpack / values);
    let unpack = median(|| zstds.iter().for_each(|lane| drop(black_box(zstd::decode_all(&lane[..])))));
    println!("  zstd       {:.3} of CSV; ns a value: decode {:.2}", size(&zstds), unpack / values);

    let mut by_lane = BTreeMap::<Lane, (usize, usize)>::new();
    for ((lane, symbols), pco) in lanes().zip(&pcos) {
        let sizes = by_lane.entry(*lane).or_default();
        *sizes = (sizes.0 + symbols.byte_len(), sizes.1 + pco.len());
    }
    print!("  bytes a row, ours/pco:");
    for (lane, (ours, pco)) in by_lane {
        print!(
            " {}.{:?} {:.2}/{:.2}",
            table.schema.column(lane.column).name,
            lane.part,
            ours as f64 / rows,
            pco as f64 / rows
        );
    }
    println!();
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let world = World::new(std::env::args().nth(1).map_or(Ok(1), |seed| seed.parse())?);
    let history = world.history(100_000_000, 10_000_000, 28);
    for (kind, appends) in
        logs::Table::ALL.into_iter().flat_map(|kind| [(kind, &history.bulk), (kind, &history.small)])
    {
        let mut rows = 0;
        let appends = appends.iter().filter(|append| append.table == kind);
        let stripe: Vec<_> = appends
            .take_while(|append| {
                rows += append.rows;
                rows - append.rows < 250_000
            })
            .collect();
        let table = table_after(&world, &stripe)?;
        let (mut pieces, mut csv) = (vec![Vec::new(); WIDTH], 0);
        for append in &stripe {
            csv += world.csv(append).len() - kind.header().len();
            pieces
                .iter_mut()
                .zip(encode(&table, world.record_batch(append))?.pieces)
                .for_each(|(slot, piece)| slot.push(piece));
        }
        let rows: u32 = stripe.iter().map(|append| append.rows).sum();
        println!(
            "{}: {rows} rows in {} appends, {} bytes of CSV a row",
            table.name,
            stripe.len(),
            csv / rows as usize
        );
        let (mut fragments, mut stored) = (Vec::new(), 0);
        for (slot, pieces) in pieces.into_iter().enumerate() {
            let (whole, bytes) = store_slot(pieces, slot == 0).await?;
            fragments.push(whole);
            stored += bytes;
        }
        println!("  sealed files {:.3} of CSV", stored as f64 / csv as f64);
        compare_formats(&table, &fragments, csv as f64, rows.into())?;
    }
    Ok(())
}
