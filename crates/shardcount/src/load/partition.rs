//! Values that are in a file's path, as in `site=Oslo/part-0.parquet`.
//!
//! Spark, pyarrow and DuckDB split a table into such folders, and leave those columns out of the files. A folder fills the
//! column of its name in every row of a file that lacks that column. What a file has itself goes first.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, Scalar};
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use front::body::{self, BodyError, Flaw, Place, Reading};
use percent_encoding::percent_decode_str;
use serde::de::IgnoredAny;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
/// Some versions of DuckDB write this for NULL, and the other writers for that text.
const NULL_OR_TEXT: &str = "NULL";

#[derive(Clone)]
pub struct Folder {
    written: String,
    pub name: String,
    pub value: Option<String>,
}

/// The folders above a file that have a name and a value, from the outside in. Of two with one name, it has the inner.
#[derive(Clone, Default)]
pub struct Partition(Arc<[Folder]>);

/// The columns that one file gets from its folders: each one's place in the table, its value, and its folder.
#[derive(Clone, Default)]
pub struct Constants(Vec<(usize, ArrayRef, String)>);

impl Folder {
    fn of(written: &str) -> Option<Result<Self>> {
        let (name, value) = written.split_once('=').filter(|(name, _)| !name.is_empty())?;
        let decode = |text| {
            let decoded = percent_decode_str(text).decode_utf8();
            decoded.map(String::from).with_context(|| format!("the folder {written} is not UTF-8"))
        };
        let folder = || {
            let value = (value != NULL).then(|| decode(value)).transpose()?;
            Ok(Self { written: written.into(), name: decode(name)?, value })
        };
        Some(folder())
    }

    pub fn may_be_null(&self) -> bool {
        self.value.as_deref().is_none_or(str::is_empty) || self.is_null_or_text()
    }

    fn is_null_or_text(&self) -> bool {
        self.written.split_once('=').is_some_and(|(_, value)| value == NULL_OR_TEXT)
    }

    /// Its value is read as a peer reads any text.
    fn value_for(&self, column: &Field, reading: &Reading) -> Result<ArrayRef> {
        let is_text = column.data_type() == &DataType::Utf8;
        ensure!(
            !(is_text && self.is_null_or_text()),
            "it may stand for NULL or for that text; rename it to end in ={NULL} or in =%4EULL"
        );
        let value = self.value.as_deref().filter(|_| is_text || !self.may_be_null());
        let row = serde_json::to_vec(&serde_json::json!({column.name(): value}))?;
        let reading = Reading { schema: Arc::new(Schema::new(vec![column.clone()])), ..reading.clone() };
        match body::decode(body::Format::Ndjson, &row.into(), &reading) {
            Ok(rows) => Ok(rows.column(0).clone()),
            Err(BodyError::Value { flaw, .. }) => Err(anyhow!("{flaw}; rename it, or change the table")),
            Err(error) => Err(error.into()),
        }
    }
}

impl Partition {
    /// Where the load is run from makes no difference. A link has the folders of what it leads to, and its own go before
    /// those. A pipe has no folders.
    pub fn of(file: &Path) -> Result<Self> {
        if file == Path::new("-") {
            return Ok(Self::default());
        }
        let (file, mut path) = (std::path::absolute(file)?, PathBuf::new());
        for part in file.parent().into_iter().flat_map(Path::components) {
            if part == Component::ParentDir && path.is_symlink() {
                path = path.canonicalize()?;
            }
            if part == Component::ParentDir { _ = path.pop() } else { path.push(part) }
        }
        // A file that is missing is reported when it is opened.
        let real = file.canonicalize().unwrap_or_default();
        let parts = real.parent().into_iter().flatten().chain(&path);
        let mut folders = Vec::<Folder>::new();
        for folder in parts.filter_map(|part| Folder::of(part.to_str()?)) {
            let folder = folder?;
            folders.retain(|outer| !outer.name.eq_ignore_ascii_case(&folder.name));
            folders.push(folder);
        }
        Ok(Self(folders.into()))
    }

    /// Those whose names are not among a file's own.
    pub fn lacking_in<'a>(&'a self, names: &'a [String]) -> impl Iterator<Item = &'a Folder> {
        self.0.iter().filter(|folder| !names.iter().any(|name| name.eq_ignore_ascii_case(&folder.name)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For a file that has columns of these `names`.
    pub fn constants(&self, names: &[String], reading: &Reading) -> Result<Constants> {
        let wanted = self.lacking_in(names).filter(|folder| !reading.ignored.names(&folder.name));
        let constants = wanted
            .filter_map(|folder| Some((folder, place_in(&reading.schema, &folder.name)?)))
            .map(|(folder, at)| {
                let value = folder.value_for(reading.schema.field(at), reading);
                Ok((
                    at,
                    value.with_context(|| format!("the folder {}", folder.written))?,
                    folder.written.clone(),
                ))
            });
        constants.collect::<Result<_>>().map(Constants)
    }
}

/// Those of folders for which the table has no column, unless they are to be ignored.
pub fn unknown_names<'a>(
    partitions: impl Iterator<Item = &'a Partition>,
    reading: &Reading,
) -> BTreeSet<&'a str> {
    let is_unknown =
        |it: &&Folder| place_in(&reading.schema, &it.name).is_none() && !reading.ignored.names(&it.name);
    partitions.flat_map(|partition| &*partition.0).filter(is_unknown).map(|folder| &*folder.name).collect()
}

impl Constants {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn names<'a>(&'a self, table: &'a Schema) -> impl Iterator<Item = &'a String> {
        self.0.iter().map(|&(at, ..)| table.field(at).name())
    }

    /// A file in these folders gets the same.
    pub fn folders(&self) -> PathBuf {
        self.0.iter().map(|(.., folder)| folder).collect()
    }

    /// For the file itself, which may leave these columns out though they are `NOT NULL`.
    pub fn relax(&self, reading: &Reading) -> Reading {
        let mut columns = reading.schema.fields().to_vec();
        for &(at, ..) in &self.0 {
            Arc::make_mut(&mut columns[at]).set_nullable(true);
        }
        Reading { schema: Arc::new(Schema::new(columns)), ..reading.clone() }
    }

    /// Each row of NDJSON has keys of its own, so only those of its `lines` are filled that lack the key.
    pub fn fill(
        &self,
        rows: RecordBatch,
        lines: Option<&[u8]>,
        table: &SchemaRef,
    ) -> Result<RecordBatch, BodyError> {
        let mut columns = rows.columns().to_vec();
        for (at, value, _) in &self.0 {
            let (column, mut lacks) =
                (table.field(*at), Vec::from_iter((0..rows.num_rows()).map(|row| columns[*at].is_null(row))));
            let lines = (1..).zip(lines.into_iter().flat_map(|it| it.split(|&byte| byte == b'\n')));
            for (lacks, (number, line)) in
                lacks.iter_mut().zip(lines.filter(|it| !it.1.trim_ascii().is_empty()))
            {
                if *lacks && has_null_for(line, column, table) {
                    *lacks = false;
                    if !column.is_nullable() {
                        let (place, column) = (Place::Line(number), column.name().clone());
                        return Err(BodyError::Value { place, column, flaw: Flaw::Null });
                    }
                }
            }
            let filled = zip(&BooleanArray::from(lacks), &Scalar::new(value), &columns[*at]);
            columns[*at] = filled.expect("the value has its column's type");
        }
        Ok(RecordBatch::try_new(table.clone(), columns).expect("no constant of a NOT NULL column is NULL"))
    }
}

/// For an object that gives this column no other value.
fn has_null_for(line: &[u8], column: &Field, table: &Schema) -> bool {
    let keys =
        || serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(line).unwrap_or_default().into_keys();
    memchr::memmem::find(line, b"null").is_some()
        && keys().any(|key| place_in(table, &key).is_some_and(|at| table.field(at) == column))
}

/// An exact match comes first, as for a header.
fn place_in(table: &Schema, name: &str) -> Option<usize> {
    let folded = || table.fields().iter().position(|it| it.name().eq_ignore_ascii_case(name));
    table.index_of(name).ok().or_else(folded)
}
