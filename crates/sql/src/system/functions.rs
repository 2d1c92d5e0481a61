//! The functions and casts of PostgreSQL's catalog, each as the plain expression that it amounts to here.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Select,
    SelectItem, Subscript, TableFactor, Value, visit_expressions_mut,
};
use itertools::Itertools;
use layout::SqlView;

use super::views::{TYPES, oid, written};
use super::{Rewriter, empty, quoted};
use crate::syntax::{folded, parameter_place};
use crate::{POSTGRES_VERSION, SqlError, TimeZone};

/// Names, and what a call of any of them means. `$1` is its first argument.
const PLAIN: [(&str, &str); 10] = [
    ("current_database current_catalog", "'shardcount'"),
    ("current_schema", "'public'"),
    ("current_user session_user current_role", "'admin'"),
    ("pg_get_userbyid", "CASE $1 WHEN 10 THEN 'admin' ELSE 'unknown (OID=' || $1 || ')' END"),
    ("pg_encoding_to_char", "CASE $1 WHEN 6 THEN 'UTF8' END"),
    ("pg_is_in_recovery", "false"),
    ("pg_my_temp_schema", "0"),
    (
        "quote_literal",
        r"CASE WHEN strpos($1::text, '\') > 0 THEN 'E''' ELSE '''' END || replace(replace($1::text, '\', '\\'), '''', '''''') || ''''",
    ),
    // There are no comments, defaults, constraints, partitions or locks.
    (
        "obj_description col_description shobj_description pg_get_expr pg_get_constraintdef pg_get_partkeydef \
         pg_advisory_unlock_all",
        "NULL::text",
    ),
    // The catalog knows none of these sizes.
    (
        "pg_database_size pg_indexes_size pg_relation_size pg_table_size pg_tablespace_size pg_total_relation_size",
        "NULL::bigint",
    ),
];
const COMPUTED: &str = "version current_setting current_snapshot format_type quote_ident to_regclass to_regtype regclass regtype \
    pg_get_viewdef set_config pg_table_is_visible pg_type_is_visible pg_backend_pid current_schemas regproc format \
    has_table_privilege has_any_column_privilege has_schema_privilege has_database_privilege";

/// The words that cannot name a column without quotes.
pub(super) const RESERVED: &str = "all|analyse|analyze|and|any|array|as|asc|asymmetric|authorization|between|bigint|binary|bit|\
    boolean|both|case|cast|char|character|check|coalesce|collate|collation|column|concurrently|constraint|create|cross|\
    current_[a-z]+|dec|decimal|default|deferrable|desc|distinct|do|else|end|except|exists|extract|false|fetch|float|for|\
    foreign|freeze|from|full|grant|greatest|group|grouping|having|ilike|in|initially|inner|int|integer|intersect|\
    interval|into|is|isnull|join|lateral|leading|least|left|like|limit|localtime|localtimestamp|natural|none|not|\
    notnull|null|nullif|numeric|offset|on|only|or|order|out|outer|overlaps|overlay|placing|position|precision|primary|\
    real|references|returning|right|row|select|session_user|similar|smallint|some|substring|symmetric|table|then|time|\
    timestamp|to|trailing|trim|true|union|unique|user|using|values|varchar|variadic|verbose|when|where|window|with";

/// A name as a statement must write it.
pub(crate) fn identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.chars().all(|it| matches!(it, 'a'..='z' | '0'..='9' | '_'))
        && !name.starts_with("current_")
        && !RESERVED.split('|').contains(&name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn plain(name: &str) -> Option<&'static str> {
    PLAIN.iter().find(|(names, _)| names.split(' ').any(|known| known == name)).map(|(_, sql)| *sql)
}

pub(super) fn exists(name: &str) -> bool {
    static NAMES: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
        PLAIN.iter().map(|(names, _)| *names).chain([COMPUTED]).flat_map(|names| names.split(' ')).collect()
    });
    NAMES.contains(name)
}

pub(super) fn null() -> Expr {
    Expr::value(Value::Null)
}

pub(super) fn name_of(call: &Expr) -> Option<String> {
    let Expr::Function(function) = call else { return None };
    let [name] = &function.name.0[..] else { return None };
    name.as_ident().map(folded)
}

fn arguments(call: &Expr) -> Vec<&Expr> {
    let Expr::Function(function) = call else { return Vec::new() };
    let FunctionArguments::List(list) = &function.args else { return Vec::new() };
    let plain = list.args.iter().map_while(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    plain.collect()
}

/// The value of a constant string, which may have been cast and concatenated.
fn constant(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => Some(text.clone()),
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(None), .. } | Expr::Nested(expr) => {
            constant(expr)
        }
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right }
            if !matches!(**left, Expr::BinaryOp { .. }) =>
        {
            Some(constant(left)? + &constant(right)?)
        }
        _ => None,
    }
}

/// Whether it is a parameter of a statement that is being described, which will be a [`constant`] once it has its value.
fn awaits_text(expr: &Expr) -> bool {
    match expr {
        Expr::Value(value) => matches!(value.value, Value::Placeholder(_)),
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(None), .. } | Expr::Nested(expr) => {
            awaits_text(expr)
        }
        _ => false,
    }
}

/// Only for its types: it takes text, and gives what a table's number is.
const NUMBER_OF_A_NAME: &str = "length($1::text)::bigint";

fn is_false(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(expr) | Expr::Cast { expr, .. } => is_false(expr),
        Expr::Value(value) if value.value == Value::Boolean(false) => true,
        _ => constant(expr).is_some_and(|text| {
            let text = text.trim().to_ascii_lowercase();
            "false".starts_with(&text) || ["n", "no", "of", "off", "0"].contains(&&*text)
        }),
    }
}

/// The parts of a name such as `public."My Table"`.
fn parts(name: &str) -> Vec<String> {
    let mut in_quotes = false;
    let parts = name.split(|character| {
        in_quotes ^= character == '"';
        character == '.' && !in_quotes
    });
    let read = |part: &str| match part.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(exact) => exact.replace("\"\"", "\""),
        None => part.trim().to_ascii_lowercase(),
    };
    parts.map(read).collect()
}

/// The elements of an array that is known now: the parts that `parse_ident` gives, or the schemas that are searched.
fn known_array(expr: &Expr) -> Option<Vec<String>> {
    if let Expr::Nested(inner) = expr {
        return known_array(inner);
    }
    match (&*name_of(expr)?, *arguments(expr).first()?) {
        ("parse_ident", name) => Some(parts(&constant(name)?)),
        ("current_schemas", implicit @ Expr::Value(_)) => {
            Some(["pg_catalog", "public"].map(String::from)[usize::from(is_false(implicit))..].to_vec())
        }
        _ => None,
    }
}

/// Whether it is a column that names a function. PostgreSQL compares those as numbers, of which 0 means none.
pub(super) fn is_regproc(expr: &Expr) -> bool {
    let name = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(path) => path.last(),
        _ => None,
    };
    name.is_some_and(|name| ["typinput", "typoutput", "typreceive", "typsend"].contains(&&*folded(name)))
}

fn quote_ident() -> String {
    format!(
        r#"CASE WHEN $1 ~ '^[a-z_][a-z0-9_]*$' AND $1 !~ '^({RESERVED})$' THEN $1 ELSE '"' || replace($1, '"', '""') || '"' END"#
    )
}

/// A call of `format` with this pattern, which is its `$1`.
fn formatted(pattern: &str) -> Result<String, SqlError> {
    let (mut pieces, mut rest, mut place) = (Vec::new(), pattern, 1);
    while let Some((before, after)) = rest.split_once('%') {
        expr::checkpoint(RESERVED.len())?;
        let mut after = after.chars();
        let piece = match after.next() {
            Some('%') => "'%'".into(),
            Some('s') => "$1".into(),
            Some('I') => quote_ident().replace("$1", "concat($1)"),
            _ => return Err(SqlError::unsupported("a format with more than %s, %I and %%")),
        };
        place += usize::from(piece.contains("$1"));
        pieces.extend([quoted(before), piece.replace("$1", &format!("${place}"))]);
        rest = after.as_str();
    }
    Ok(format!("concat({})", pieces.into_iter().chain([quoted(rest)]).format(",")))
}

fn type_name() -> String {
    let cases = TYPES.iter().map(|(oid, _, _, name)| format!("WHEN {oid} THEN '{name}'")).join(" ");
    format!("CASE $1 {cases} END")
}

/// All that exists is visible. Names and short numbers, which are those of PostgreSQL's own objects, are taken to exist.
fn is_visible(oids: impl Iterator<Item = u64>) -> String {
    let oids = oids.map(|oid| format!(",'{oid}'")).join("");
    format!("CASE WHEN $1::text !~ '^[0-9]{{5,}}$' OR $1::text IN ('0'{oids}) THEN true END")
}

/// What a cast to `ty`, or a call of `to_<ty>`, is given.
fn looked_up<'a>(expr: &'a Expr, ty: &str) -> Option<&'a Expr> {
    match expr {
        Expr::Nested(inner) => looked_up(inner, ty),
        Expr::Cast { expr, data_type, .. } => match data_type.to_string().to_ascii_lowercase() {
            target if target == ty => Some(looked_up(expr, ty).unwrap_or(expr)),
            target if target == "oid" => looked_up(expr, ty),
            _ => None,
        },
        call if name_of(call)?.strip_prefix("to_")? == ty => arguments(call).first().copied(),
        _ => None,
    }
}

fn type_oid(name: &str) -> String {
    let name = parts(name).pop().unwrap_or_default();
    let found = TYPES.iter().find(|(_, _, short, long)| name == *short || name == *long);
    found.map_or("NULL::bigint".into(), |(oid, ..)| oid.to_string())
}

/// The pattern with `\` as its escape.
fn with_backslash(pattern: &str, escape: &str) -> String {
    let mut is_escaped = false;
    let respell = |character: char| match (std::mem::take(&mut is_escaped), character) {
        (false, _) if escape.starts_with(character) => {
            is_escaped = true;
            "\\".into()
        }
        (false, '\\') => "\\\\".into(),
        _ => character.to_string(),
    };
    pattern.chars().map(respell).collect()
}

impl Rewriter<'_> {
    /// A cast to `regclass` or `regtype` can rewrite only some names, so visibility is asked of the name itself.
    /// Its operands have not been rewritten.
    pub(super) fn visibility_by_name(&mut self, call: &mut Expr) -> Result<(), SqlError> {
        let (Some(function), &[subject]) = (name_of(call), &arguments(call)[..]) else { return Ok(()) };
        let (sql, name) = match &*function {
            "pg_type_is_visible" if let Some(name) = looked_up(subject, "regtype") => {
                ("pg_type_is_visible($1)".into(), name)
            }
            // The cast of a constant fails if there is no such table, as it should.
            "pg_table_is_visible"
                if let Some(name) = looked_up(subject, "regclass")
                    && (constant(name).is_none() || name_of(subject).is_some()) =>
            {
                (format!("CASE WHEN {} THEN true END", self.is_a_relation()), name)
            }
            _ => return Ok(()),
        };
        *call = self.instantiate(&sql, &[name])?;
        Ok(())
    }

    /// Whether `$1` is the name or the number of a table or view.
    fn is_a_relation(&self) -> String {
        let bare = |name: &str| name.to_lowercase().replace('"', "").replace("public.", "");
        let known = self.relations().map(|(oid, name, _)| format!(",'{oid}',{}", bare(&name))).join("");
        format!(
            r#"$1::text ~* '^("?pg_|[0-9]{{1,4}}$)'
               OR replace(replace(lower($1::text), '"', ''), 'public.', '') IN ('0'{known})"#
        )
    }

    /// Its operands have been rewritten.
    pub(super) fn expr(&mut self, expr: &mut Expr) -> Result<(), SqlError> {
        let (sql, operands) = match &mut *expr {
            Expr::Subquery(query)
                if empty::is_empty(query) || empty::is_array_of_nothing(query, &self.empty_ctes) =>
            {
                (Some("NULL".into()), Vec::new())
            }
            Expr::Function(call) if matches!(&call.args, FunctionArguments::Subquery(rows) if empty::is_empty(rows)) => {
                (call.name.to_string().eq_ignore_ascii_case("array").then(|| "'{}'".into()), Vec::new())
            }
            Expr::Identifier(name) if name.quote_style.is_none() && folded(name) == "current_schema" => {
                (plain("current_schema").map(String::from), Vec::new())
            }
            Expr::AnyOp { right, .. } if is_null_array(right) => (Some("NULL::boolean".into()), Vec::new()),
            Expr::Like { pattern, escape_char, .. } => {
                if let (Some(text), Some(escape)) = (constant(pattern), escape_char.as_ref()) {
                    let text = with_backslash(&text, &escape.value.clone().into_string().unwrap_or_default());
                    (**pattern, *escape_char) = (Expr::value(Value::SingleQuotedString(text)), None);
                }
                return Ok(());
            }
            Expr::AnyOp { right, .. } if let Some(elements) = known_array(right) => {
                **right = self.instantiate(
                    &format!("ARRAY[{}]", elements.iter().map(|it| quoted(it)).format(",")),
                    &[],
                )?;
                return Ok(());
            }
            Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right }
                if is_regproc(left) && right.to_string() == "0" =>
            {
                **right = Expr::value(Value::SingleQuotedString("-".into()));
                return Ok(());
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                match (known_array(root), &access_chain[..]) {
                    (Some(elements), [AccessExpr::Subscript(Subscript::Index { index })]) => {
                        let cases = (1..)
                            .zip(elements)
                            .map(|(place, it)| format!("WHEN {place} THEN {}", quoted(&it)));
                        (Some(format!("CASE $1 {} END", cases.format(" "))), vec![index])
                    }
                    _ => return Ok(()),
                }
            }
            Expr::Cast { expr, data_type, .. } => (self.cast(expr, data_type)?, vec![&**expr]),
            call => match name_of(call) {
                Some(name) => (self.call(&name, &arguments(call))?, arguments(call)),
                None => return Ok(()),
            },
        };
        if let Some(sql) = sql {
            *expr = self.instantiate(&sql, &operands)?;
        }
        Ok(())
    }

    fn instantiate(&mut self, sql: &str, operands: &[&Expr]) -> Result<Expr, SqlError> {
        let mut expr = self.parse(sql, |parser| parser.parse_expr())?;
        let outcome = visit_expressions_mut(&mut expr, |node| {
            let Expr::Value(value) = node else { return ControlFlow::Continue(()) };
            let Value::Placeholder(name) = &value.value else { return ControlFlow::Continue(()) };
            let Some(&operand) = parameter_place(name).and_then(|place| operands.get(place)) else {
                return ControlFlow::Break(SqlError::BadSql("a function has too few arguments".into()));
            };
            super::flow(self.spend(operand.to_string().len()).map(|()| *node = operand.clone()))
        });
        outcome.break_value().map_or(Ok(expr), Err)
    }

    fn call(&self, name: &str, arguments: &[&Expr]) -> Result<Option<String>, SqlError> {
        Ok(Some(match (name, arguments.first().and_then(|first| constant(first))) {
            ("version", _) => {
                format!("'PostgreSQL {POSTGRES_VERSION}.0 (Shardcount {})'", env!("CARGO_PKG_VERSION"))
            }
            ("current_snapshot", _) => match self.tables.snapshot() {
                Some(snapshot) => snapshot.to_string(),
                None => "NULL::bigint".into(),
            },
            ("current_setting", Some(setting)) => match self.session.settings.get(&setting.to_lowercase()) {
                Some(value) => quoted(value),
                None if arguments.get(1).is_some_and(|missing_ok| !is_false(missing_ok)) => {
                    "NULL::text".into()
                }
                None => return Err(SqlError::BadSql(format!("there is no setting {setting:.60}"))),
            },
            ("current_setting", None) if arguments.first().is_some_and(|name| awaits_text(name)) => {
                "$1::text".into()
            }
            ("to_regclass", None) if arguments.first().is_some_and(|name| awaits_text(name)) => {
                NUMBER_OF_A_NAME.into()
            }
            // asyncpg turns off what is off already.
            ("set_config", setting) => {
                // The snapshot that is shown may only be the last answer's, and then setting it would pin it.
                let setting = setting.filter(|name| !name.eq_ignore_ascii_case("shardcount.snapshot"));
                let is_zone = setting.as_ref().is_some_and(|name| name.eq_ignore_ascii_case("timezone"));
                let now = setting.and_then(|setting| self.session.settings.get(&setting.to_lowercase()));
                let wanted = arguments.get(1).and_then(|value| constant(value));
                let zone = wanted.as_ref().filter(|_| is_zone).and_then(|name| name.parse::<TimeZone>().ok());
                let wanted = zone.map(|zone| zone.shown().to_owned()).or(wanted);
                match now.filter(|&now| Some(now) == wanted.as_ref()) {
                    Some(value) => quoted(value),
                    None => {
                        return Err(SqlError::Unsupported(
                            "set_config cannot change a setting; use SET".into(),
                        ));
                    }
                }
            }
            ("format_type", _) => format!(
                "{} || CASE WHEN $2::int >= 4 THEN '(' || ($2::int - 4) / 65536 || ',' || ($2::int - 4) % 65536 || ')' ELSE '' END",
                type_name()
            ),
            ("quote_ident", _) => quote_ident(),
            ("format", Some(pattern)) => formatted(&pattern)?,
            ("format", None) => return Err(SqlError::unsupported("a format that is not a constant")),
            (
                "has_table_privilege"
                | "has_any_column_privilege"
                | "has_schema_privilege"
                | "has_database_privilege",
                _,
            ) if let count @ (2 | 3) = arguments.len() => {
                let exists = match name {
                    "has_schema_privilege" => {
                        "$1::text IN ('public', 'pg_catalog', 'information_schema', '2200', '11', '13000')"
                            .into()
                    }
                    "has_database_privilege" => "$1::text IN ('shardcount', '1')".into(),
                    _ => self.is_a_relation(),
                };
                // The catalog is the same for every token, and so tells of the rights that all have.
                let subject = format!("${}::text", count - 1);
                format!(
                    "CASE WHEN {} THEN lower(${count}::text) ~ '(^|,) *(select|usage|connect) *(,|$)' END",
                    exists.replace("$1::text", &subject)
                )
            }
            ("to_regclass", Some(table)) => self.table_oid(&table).unwrap_or("NULL::bigint".into()),
            ("pg_get_viewdef", name) => {
                let listed = crate::syntax::Listed::new(self.tables);
                let case = |view: Arc<SqlView>| {
                    let text = listed.text_of(&view)?;
                    let zone =
                        crate::write::zone_of_view(crate::syntax::split_zone(&view.query).0, self.session);
                    let text = zone.into_iter().chain([text]).collect::<Vec<_>>().join(" ");
                    Ok(format!("WHEN {} THEN {} ", oid(view.id), quoted(&format!("{text};"))))
                };
                let cases =
                    self.tables.all_views().into_iter().map(case).collect::<Result<String, SqlError>>()?;
                let subject = name.and_then(|name| self.table_oid(&name)).unwrap_or("$1".into());
                format!("CASE {subject} WHEN 0 THEN NULL::text {cases}END")
            }
            ("pg_table_is_visible", _) => is_visible(self.relations().map(|(oid, ..)| oid)),
            ("pg_type_is_visible", _) => is_visible(std::iter::empty()),
            ("to_regtype", Some(ty)) => type_oid(&ty),
            ("pg_backend_pid", _) => self.session.pid.map_or("NULL::int".into(), |pid| format!("{pid}::int")),
            ("array_length" | "array_upper", _)
                if let [array, dimension] = arguments
                    && let Some(elements) = known_array(array).filter(|_| dimension.to_string() == "1") =>
            {
                elements.len().to_string()
            }
            ("array_length" | "array_remove" | "array_to_string", _)
                if arguments.first().is_some_and(|it| is_null_array(it)) =>
            {
                "NULL".into()
            }
            _ => return Ok(plain(name).map(String::from)),
        }))
    }

    fn table_oid(&self, name: &str) -> Option<String> {
        match &parts(name).iter().map(String::as_str).collect_vec()[..] {
            [digits] if digits.parse::<u32>().is_ok() => Some((*digits).into()),
            // Only ever compared with the columns of empty tables.
            ["pg_catalog", _] => Some("0".into()),
            [name] if written(name).is_some() && self.id_of(name).is_none() => Some("0".into()),
            [name] | ["public", name] => {
                let name = quoted(name);
                self.relations().find(|(_, listed, _)| *listed == name).map(|(oid, ..)| oid.to_string())
            }
            _ => None,
        }
    }

    /// A name becomes the number of what it names, and a number the name.
    fn cast(&self, value: &Expr, ty: &DataType) -> Result<Option<String>, SqlError> {
        Ok(Some(match (&*ty.to_string().to_ascii_lowercase(), constant(value)) {
            ("oid", _) => "$1::bigint".into(),
            ("name" | "\"char\"", _) => "$1::text".into(),
            ("regproc", Some(name)) => quoted(&parts(&name).pop().unwrap_or_default()),
            ("regtype", Some(name)) => type_oid(&name),
            ("regtype", None) => type_name(),
            ("regclass", Some(name)) => self.table_oid(&name).ok_or(SqlError::UnknownTable(name))?,
            ("regclass", None) if awaits_text(value) => NUMBER_OF_A_NAME.into(),
            ("regclass", None) => {
                let cases = self.relations().map(|(oid, name, _)| format!("WHEN {oid} THEN {name}"));
                format!("CASE $1 WHEN 0 THEN '-' {} END", cases.format(" "))
            }
            _ => return Ok(None),
        }))
    }

    /// Grafana lists the schemas of the search path by splitting the setting into an array. There is only one.
    pub(super) fn search_path(&self, select: &mut Select) {
        let Some(path) = self.session.settings.get("search_path") else { return };
        let splits_path = |factor: &TableFactor| {
            matches!(factor, TableFactor::Table { name, args: Some(list), .. }
                if name.to_string().eq_ignore_ascii_case("string_to_array")
                    && matches!(list.args.first(), Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first)))
                        if constant(first).as_ref() == Some(path)))
        };
        if select.from.len() == 2
            && splits_path(&select.from[1].relation)
            && let [SelectItem::ExprWithAlias { expr: schema @ Expr::Case { .. }, .. }] =
                &mut select.projection[..]
        {
            *schema = Expr::value(Value::SingleQuotedString("public".into()));
            select.from.clear();
        }
    }
}

/// The catalog's only arrays are lists of options and of privileges, and they are all NULL.
fn is_null_array(expr: &Expr) -> bool {
    let first = if let Expr::BinaryOp { left, .. } = expr { left } else { expr };
    let Expr::CompoundIdentifier(path) = first else { return *first == null() };
    path.last().is_some_and(|name| name.value.ends_with("acl") || name.value == "reloptions")
}
