//! The system tables: views in `views.sql`, over lists that are written out from the catalog.

use std::ops::ControlFlow::{Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Ident, JoinConstraint, JoinOperator, Select, TableAlias, TableFactor, visit_expressions,
};
use itertools::Itertools;
use layout::{SqlView, Table, TableId, Type};

use super::functions::{RESERVED, is_regproc};
use super::{Rewriter, quoted};
use crate::SqlError;
use crate::syntax::folded;

/// Where PostgreSQL's numbers for a user's objects begin.
const FIRST_OID: u64 = 16_384;

/// The number of each type that a client can meet, its array's, and its short and long name.
pub(super) const TYPES: [(u32, u32, &str, &str); 19] = [
    (16, 1000, "bool", "boolean"),
    (19, 1003, "name", "name"),
    (20, 1016, "int8", "bigint"),
    (21, 1005, "int2", "smallint"),
    (23, 1007, "int4", "integer"),
    (25, 1009, "text", "text"),
    (26, 1028, "oid", "oid"),
    (650, 651, "cidr", "cidr"),
    (700, 1021, "float4", "real"),
    (701, 1022, "float8", "double precision"),
    (869, 1041, "inet", "inet"),
    (1042, 1014, "bpchar", "character"),
    (1043, 1015, "varchar", "character varying"),
    (1082, 1182, "date", "date"),
    (1083, 1183, "time", "time without time zone"),
    (1114, 1115, "timestamp", "timestamp without time zone"),
    (1184, 1185, "timestamptz", "timestamp with time zone"),
    (1186, 1187, "interval", "interval"),
    (1700, 1231, "numeric", "numeric"),
];

/// The bytes of a type's values, or -1 if they vary.
fn length(ty: u32) -> i32 {
    match TYPES.iter().find(|(oid, ..)| *oid == ty).map_or("", |(_, _, name, _)| name) {
        "bool" => 1,
        "int2" => 2,
        "int4" | "oid" | "float4" | "date" => 4,
        "int8" | "float8" | "time" | "timestamp" | "timestamptz" => 8,
        "interval" => 16,
        "name" => 64,
        _ => -1,
    }
}

/// With its category, and how the names of its functions of input and output begin. Drivers know a type by those.
/// Its array's row follows.
fn rows_of_type(&(oid, array, name, _): &(u32, u32, &str, &str)) -> [String; 2] {
    let (category, joint) = match name {
        "bool" => ('B', ""),
        "date" | "time" | "timestamp" | "timestamptz" => ('D', "_"),
        "interval" => ('T', "_"),
        "cidr" | "inet" => ('I', "_"),
        "name" | "text" | "bpchar" | "varchar" => ('S', ""),
        "numeric" => ('N', "_"),
        _ => ('N', ""),
    };
    [
        format!("{oid},{array},0,'{name}',{},'{category}','{name}{joint}'", length(oid)),
        format!("{array},0,{oid},'_{name}',-1,'A','array_'"),
    ]
}

/// Clients keep it in a signed integer of 32 bits. The divisor is a prime, since a `recover` adds powers of two to the ids.
pub(super) fn oid(id: TableId) -> u64 {
    FIRST_OID + id.0 % 2_000_000_011
}

/// Its number in [`TYPES`], and PostgreSQL's modifier.
fn postgres_type(ty: Type) -> (u32, i32) {
    let oid = match ty {
        Type::Decimal { precision, scale } => {
            return (1700, (i32::from(precision) << 16 | i32::from(scale)) + 4);
        }
        Type::Boolean => 16,
        Type::SmallInt => 21,
        Type::Int => 23,
        Type::BigInt => 20,
        Type::Double => 701,
        Type::Varchar => 1043,
        Type::Date => 1082,
        Type::Timestamp => 1114,
        Type::TimestampTz => 1184,
    };
    (oid, -1)
}

/// The first row gives the types, also where there is no other, and is left out.
fn list(columns: &str, example: &str, rows: impl Iterator<Item = String>) -> String {
    let rows = rows.map(|row| format!(",({row})")).join("");
    format!("SELECT * FROM (VALUES ({example}){rows}) AS list ({columns}) WHERE oid > 0")
}

fn columns_of(table: &Table, width: usize) -> impl Iterator<Item = String> {
    (1..=width).zip(table.schema.columns()).map(|(place, column)| {
        let (ty, modifier) = postgres_type(column.ty);
        format!(
            "{},{place},{},{ty},{modifier},{},{}",
            oid(table.id),
            quoted(&column.name),
            column.nullable,
            length(ty)
        )
    })
}

/// The same for the type of a view's column, which may be one that no table has.
fn postgres_type_named(name: &str) -> (u32, i32) {
    const NUMERIC: (u32, i32) = (1700, -1);
    let named = || TYPES.iter().find(|(_, _, short, _)| name.eq_ignore_ascii_case(short));
    match Type::named(&name.replace(' ', "")) {
        Some(Type::Decimal { precision: 37.., .. }) => NUMERIC,
        Some(ty) => postgres_type(ty),
        None => named().map_or(NUMERIC, |&(oid, ..)| (oid, -1)),
    }
}

fn columns_of_view(view: &SqlView) -> impl Iterator<Item = String> {
    (1..).zip(&view.columns).map(|(place, (name, ty))| {
        let (ty, modifier) = postgres_type_named(ty);
        format!("{},{place},{},{ty},{modifier},true,{}", oid(view.id), quoted(name), length(ty))
    })
}

fn alias_of(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: Ident::with_quote('"', name), columns: Vec::new(), at: None }
}

pub(super) fn written(name: &str) -> Option<&'static str> {
    let (_, rest) = include_str!("views.sql").split_once(&format!("\nCREATE VIEW {name} AS"))?;
    Some(rest.split_once(';')?.0)
}

/// Once such a table or view was dropped, its name would stand for the system table, also at the snapshots that had it.
pub(crate) fn check_new_name(name: &str) -> Result<(), SqlError> {
    if name.starts_with("pg_shardcount_") || written(name).is_some() {
        return Err(SqlError::BadSql(format!("{name} is the name of a system table; choose another")));
    }
    Ok(())
}

impl Rewriter<'_> {
    /// The number and the name of each table and view, and its kind as `pg_class` has it.
    pub(super) fn relations(&self) -> impl Iterator<Item = (u64, String, char)> {
        let tables =
            self.tables.all().into_iter().map(|(table, _)| (oid(table.id), quoted(&table.name), 'r'));
        tables.chain(self.tables.all_views().into_iter().map(|view| (oid(view.id), quoted(&view.name), 'v')))
    }

    pub(super) fn id_of(&self, name: &str) -> Option<TableId> {
        self.tables.table(name).map(|table| table.id).or_else(|| self.tables.view(name).map(|view| view.id))
    }

    fn definition(&self, name: &str) -> Option<String> {
        Some(match name {
            "pg_shardcount_tables" => {
                let rows = self.relations().map(|(oid, name, kind)| format!("{oid},{name},'{kind}'"));
                list("oid, name, kind", "0,'',''", rows)
            }
            "pg_shardcount_columns" => {
                let (tables, views) = (self.tables.all(), self.tables.all_views());
                let rows = tables.iter().flat_map(|(table, width)| columns_of(table, *width));
                let rows = rows.chain(views.iter().flat_map(|view| columns_of_view(view)));
                list("oid, place, name, type, modifier, nullable, length", "0,0,'',0,0,true,0", rows)
            }
            "pg_shardcount_types" => list(
                "oid, array_oid, element, name, length, category, stem",
                "0,0,0,'',0,'',''",
                TYPES.iter().flat_map(rows_of_type),
            ),
            "pg_shardcount_settings" => {
                let row = |(name, value): (&String, &String)| {
                    let mut capitalised = ["DateStyle", "IntervalStyle", "TimeZone"].into_iter();
                    let name = capitalised.find(|it| it.eq_ignore_ascii_case(name)).unwrap_or(name);
                    format!("1,{},{}", quoted(name), quoted(value))
                };
                list("oid, name, setting", "0,'',''", self.session.settings.iter().map(row))
            }
            "pg_shardcount_cursors" => list(
                "oid, name",
                "0,''",
                self.session.cursors.iter().map(|name| format!("1,{}", quoted(name))),
            ),
            "pg_get_keywords()" => {
                let words = RESERVED
                    .split('|')
                    .filter(|word| !word.contains('['))
                    .map(|word| format!("('{word}','R')"));
                format!("SELECT * FROM (VALUES {}) AS list (word, catcode)", words.format(","))
            }
            _ => written(name)?.to_owned(),
        })
    }

    /// Npgsql tells an array by joining `pg_proc` to the column of `pg_type` that names its function of input. Such a join reads
    /// the list of those functions, since `pg_proc` itself must stay empty: see [`super::empty`].
    pub(super) fn functions_of_types(&self, select: &mut Select) {
        const PG_PROC: &str = "pg_proc";
        for join in select.from.iter_mut().flat_map(|item| &mut item.joins) {
            if let JoinOperator::Join(on)
            | JoinOperator::Inner(on)
            | JoinOperator::Left(on)
            | JoinOperator::LeftOuter(on) = &join.join_operator
                && let JoinConstraint::On(on) = on
                && let TableFactor::Table { name, alias, .. } = &mut join.relation
                && matches!(&name.0[..], [only] if only.as_ident().is_some_and(|it| folded(it) == PG_PROC))
                && !self.ctes.contains(PG_PROC)
                && self.id_of(PG_PROC).is_none()
                && visit_expressions(on, |it| if is_regproc(it) { Break(()) } else { Continue(()) })
                    .is_break()
            {
                alias.get_or_insert_with(|| alias_of(PG_PROC));
                *name = Ident::new("pg_shardcount_receivers").into();
            }
        }
    }

    /// Writes a system table's definition in its place.
    pub(super) fn view(&mut self, factor: &mut TableFactor) -> Result<(), SqlError> {
        let TableFactor::Table { name, alias, args, sample, .. } = factor else { return Ok(()) };
        let path: Vec<_> = name.0.iter().filter_map(|part| part.as_ident().map(folded)).collect();
        let call =
            args.as_ref().map(|list| format!("({})", list.args.iter().format(","))).unwrap_or_default();
        let (whole, Some(last)) = (path.join(".") + &call, path.last()) else { return Ok(()) };
        if self.ctes.contains(&whole) || self.id_of(&whole).is_some() {
            return Ok(());
        }
        let Some(sql) = self.definition(&whole) else { return Ok(()) };
        let alias = alias.take().unwrap_or_else(|| alias_of(last));
        let subquery = self.parse(&sql, |parser| parser.parse_query())?;
        *factor =
            TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: sample.take() };
        Ok(())
    }
}
