//! Default families, for a table of which only names and types are known.
//!
//! Most questions put to logs group wide numbers by labels and small integers, so those share the
//! first family, and meet without traffic. Columns that look as if they identify someone are dealt
//! over the other families, so that neighbours (a source and a destination) part. A wrong guess
//! costs time or some discretion, but never invariant 1.

use crate::{ColumnId, Family, Schema, SchemaError, Type};

/// The fewest with which any two families have five slots that may see both.
const FAMILIES: usize = 4;

#[rustfmt::skip]
const IDENTIFYING: &[&str] = &[
    "account", "addr", "address", "client", "customer", "email", "imei", "imsi", "ip", "login", "mac",
    "msisdn", "phone", "session", "ssn", "subscriber", "uid", "uri", "url", "user", "username", "uuid",
];
const QUANTITY: &[&str] = &["bytes", "count", "duration", "latency", "ms", "seconds", "size", "total", "us"];
const PROSE: &[&str] = &["agent", "body", "comment", "description", "detail", "message", "msg", "text"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Measure,
    Label,
    /// A small integer, which may be a key or a measure.
    Number,
    /// Seldom read beside the measures: prose, and times, for which zones mostly answer.
    Aside,
    Identity,
}

fn role(name: &str, ty: Type) -> Role {
    let name = name.to_ascii_lowercase();
    let mentions =
        |words: &[&str]| name.split(|c: char| !c.is_alphabetic()).any(|word| words.contains(&word));
    match ty {
        Type::Timestamp | Type::TimestampTz => Role::Aside,
        Type::Varchar if mentions(PROSE) => Role::Aside,
        Type::Varchar | Type::Int | Type::BigInt if mentions(IDENTIFYING) => Role::Identity,
        Type::BigInt if mentions(&["id"]) => Role::Identity,
        Type::BigInt | Type::Decimal { .. } | Type::Double => Role::Measure,
        Type::SmallInt | Type::Int if mentions(QUANTITY) => Role::Measure,
        Type::Boolean | Type::Varchar | Type::Date => Role::Label,
        Type::SmallInt | Type::Int => Role::Number,
    }
}

/// For a column that is added. What is grouped or measured joins the most of its like, and anything else the fewest.
pub(crate) fn choose_one(schema: &Schema, name: &str, ty: Type) -> Family {
    let is_queried = |name: &str, ty| role(name, ty) <= Role::Number;
    let queried = is_queried(name, ty);
    let score = |&family: &Family| {
        let columns = schema.columns().iter().filter(|column| column.family == family);
        let (near, aside): (Vec<_>, Vec<_>) = columns.partition(|it| is_queried(&it.name, it.ty));
        if queried { (-(near.len() as isize), aside.len()) } else { (aside.len() as isize, near.len()) }
    };
    let open = schema.diagonal().all().iter().filter(|&family| schema.has_room_in(family));
    open.min_by_key(score).expect("two halves hold all")
}

pub(crate) fn choose(schema: &Schema) -> Result<Vec<Vec<ColumnId>>, SchemaError> {
    let role_of = |id: &ColumnId| role(&schema.column(*id).name, schema.column(*id).ty);
    let mut private: Vec<ColumnId> = schema.ids().filter(|id| !schema.index().contains(id)).collect();
    let count = private.len().min(FAMILIES);
    if count < schema.fewest_families() {
        return Err(SchemaError::FamilyExposed);
    }
    private.sort_by_key(role_of);

    let most = schema.largest_family();
    let wanted = private.iter().filter(|id| role_of(id) <= Role::Number).count();
    // Index columns were declared because they are asked about, so room is kept for them.
    let room = most.saturating_sub(schema.index().len()).min(private.len() - (count - 1));
    let mut rest = private.split_off(wanted.min(room).max(1));
    let mut families = vec![private];
    families.resize(count, Vec::new());

    // Identities first, so that they part as far as they can. What the first family had no room for
    // stays together, once no family is empty.
    rest.sort_by_key(|id| role_of(id) != Role::Identity);
    for id in rest {
        let open = (1..count).filter(|&family| families[family].len() < most);
        let apart = role_of(&id) > Role::Number || families.iter().any(Vec::is_empty);
        let family = open.min_by_key(|&family| if apart { families[family].len() } else { family });
        families[family.unwrap_or(0)].push(id);
    }
    for &id in schema.index() {
        families.iter_mut().find(|family| family.len() < most).expect("two halves hold all").push(id);
    }
    Ok(families)
}
