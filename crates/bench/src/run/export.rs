//! The same rows as Parquet files, for other engines to load.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;

use crate::error::{At, Error};
use crate::ledger::Entry;
use crate::logs::{Append, Table, World};
use crate::oracle::runs;

const ROWS_IN_A_FILE: u32 = 500_000;

/// Writes the rows of `snapshot` to `dir/TABLE-N.parquet`, in order of arrival.
pub fn export(world: &World, entries: &[Entry], snapshot: u64, dir: &Path) -> Result<(), Error> {
    fs::create_dir_all(dir).at(dir)?;
    for table in Table::ALL {
        let seen = entries.iter().filter(|entry| entry.snapshot <= snapshot && entry.append.table == table);
        let mut appends: Vec<&Append> = seen.map(|entry| &entry.append).collect();
        appends.sort_by_key(|append| append.arrival.end);
        let files: Vec<&[&Append]> = runs(&appends, ROWS_IN_A_FILE, |append| append.rows).collect();
        files.par_iter().enumerate().try_for_each(|(number, appends)| {
            let path = dir.join(format!("{}-{number:05}.parquet", table.name()));
            // Never over an earlier export, whose later files would then be taken for this one's.
            write(world, table, appends, File::create_new(&path).at(&path)?).at(&path)
        })?;
    }
    Ok(())
}

fn write(world: &World, table: Table, appends: &[&Append], file: File) -> Result<(), ParquetError> {
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    let mut writer = ArrowWriter::try_new(file, Arc::new(table.schema()), Some(properties.build()))?;
    appends.iter().try_for_each(|append| writer.write(&world.record_batch(append)))?;
    writer.close().map(drop)
}
