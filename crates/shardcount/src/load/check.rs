//! Reads a chunk as a peer would, before it is sent. So a load ends at its first bad row with nothing after it stored,
//! and that row can be corrected or deleted without moving any row that is.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use arrow::datatypes::{Field, Schema, SchemaRef};
use client::TableColumn;
use front::body::{self, BodyError, Place};
use layout::Type;
use ring::digest::{Digest, SHA256, digest};

use super::bad_rows::{BadRows, sift};
use super::cut::Chunk;

/// A chunk whose rows all fit the table.
pub struct Checked {
    pub chunk: Chunk,
    pub rows: u64,
    /// Of what is sent, so without the bad rows.
    pub digest: Digest,
    pub bad_rows: Option<BadRows>,
}

pub fn schema(columns: Vec<TableColumn>) -> anyhow::Result<SchemaRef> {
    let field = |TableColumn { name, ty, nullable }| {
        let ty = Type::named(&ty).with_context(|| format!("this version does not know the type {ty}"))?;
        anyhow::Ok(Field::new(name, ty.arrow(), nullable))
    };
    Ok(Arc::new(Schema::new(columns.into_iter().map(field).collect::<anyhow::Result<Vec<_>>>()?)))
}

/// With `set_aside`, a chunk of text loses its bad rows instead.
pub fn check(chunk: Chunk, schema: &SchemaRef, set_aside: bool) -> anyhow::Result<Checked> {
    match body::decode(chunk.format, &chunk.body, schema) {
        Ok(rows) => {
            let (rows, digest) = (rows.num_rows() as u64, digest(&SHA256, &chunk.body));
            Ok(Checked { chunk, rows, digest, bad_rows: None })
        }
        // A bad header is not a bad row.
        Err(BodyError::Value { place: Place::Line(line), .. }) if set_aside && line > chunk.header_lines => {
            let (body, bad_rows) = sift(&chunk, schema)?;
            Ok(Checked { bad_rows: Some(bad_rows), ..check(Chunk { body, ..chunk }, schema, false)? })
        }
        Err(BodyError::Value { place, column, flaw }) => {
            let place = match place {
                Place::Line(line) if line > chunk.header_lines => {
                    Place::Line(line + chunk.skipped).to_string()
                }
                Place::Line(_) => place.to_string(),
                Place::Row(row) => Place::Row(row + chunk.skipped).to_string(),
                Place::Schema => "its schema".into(),
            };
            Err(anyhow!(
                "bad_rows: {}, {place}, column {column}: {flaw}; correct or delete that row",
                chunk.file
            ))
        }
        Err(error) => Err(error).context(chunk.start()),
    }
}
