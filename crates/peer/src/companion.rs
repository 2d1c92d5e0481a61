//! A table of flows' companion, which has the reported counts that the table had no column for.
//!
//! It has no `bytes` or `packets`, so no sum can count a flow in both tables, and it gets no companion itself. Like the
//! [reported columns](crate::reported), the leader makes it for any peer, and defines it itself (`guard`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Command, Outcome, Refusal, View};
use layout::{Schema, Table, Type};

use crate::reported::{self, COLUMNS, STARTED};
use crate::{Error, Peer};

const SUFFIX: &str = "_reported";
/// What tells flows apart. A companion has only those that the operator has chosen to store in its table.
const KEYS: [&str; 17] = [
    "ts",
    "exporter",
    "in_interface",
    "out_interface",
    "vlan",
    "protocol",
    "src_ip",
    "src_port",
    "src_asn",
    "dst_ip",
    "dst_port",
    "dst_asn",
    "tcp_flags",
    "duration_ms",
    "direction",
    "tos",
    "next_hop",
];
const SAMPLING: (&str, Type, &[&str]) = ("sampling", Type::BigInt, &["sampling"]);

/// `None` unless the table takes flows. Columns keep their families, unless that would leave those too unequal.
pub fn companion_schema(table: &Table) -> Option<Schema> {
    let find = |name: &str| table.schema.find(name).map(|id| table.schema.column(id));
    let counts = find("bytes").or(find("packets")).filter(|_| reported::takes_flows(table))?;
    let keys = KEYS.into_iter().filter_map(|name| find(name).map(|it| (name, it.ty, it.family)));
    let own = [SAMPLING].into_iter().chain(COLUMNS).filter(|it| it.0 != STARTED || find("ts").is_some());
    let own = own.map(|(name, ty, beside)| {
        (name, ty, beside.iter().find_map(|name| find(name)).unwrap_or(counts).family)
    });
    let (mut columns, mut families) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (name, ty, family) in keys.chain(own) {
        columns.push((name.to_owned(), ty, true));
        families.entry(family.0).or_default().push(name.to_owned());
    }
    let alike = Schema::new(columns.clone(), Some(families.into_values().collect()), Vec::new());
    alike.or_else(|_| Schema::new(columns, None, Vec::new())).ok()
}

/// `None` unless `name` is that of a companion, and its table is there.
pub(crate) fn creation(view: &View, name: &str) -> Option<Command> {
    let schema = companion_schema(view.table(name.strip_suffix(SUFFIX)?)?)?;
    Some(Command::CreateTable { name: name.into(), schema: Box::new(schema) })
}

fn is_a_companion(table: &Table) -> bool {
    let has_them_all = COLUMNS.iter().all(|it| it.0 == STARTED || table.schema.find(it.0).is_some());
    has_them_all && !table.schema.is_lookup() && !reported::takes_flows(table)
}

/// The companions that may have records which their tables have let go. One that is older than its table was an earlier one's.
pub(crate) fn outliving(view: &View) -> Vec<String> {
    let period = |table: &Table| view.retention(table.id).and_then(|it| it.period).unwrap_or(Duration::MAX);
    let outlives = |companion: &Table| {
        let table = view.table(companion.name.strip_suffix(SUFFIX)?);
        Some(table.is_none_or(|table| table.id > companion.id || period(table) < period(companion)))
    };
    let found = view.tables().filter(|it| is_a_companion(it) && outlives(it) == Some(true));
    found.map(|it| it.name.clone()).collect()
}

impl Peer {
    /// Has it made if there is none. That is [`Error::Forbidden`] while a binary before version 5 leads the catalog.
    pub async fn companion_of(&self, table: &str) -> Result<Arc<Table>, Error> {
        let (name, mut view) = (format!("{table}{SUFFIX}"), self.fresh_view().await?);
        if view.table(&name).is_none() {
            let command = creation(&view, &name).ok_or_else(|| Error::UnknownTable(table.into()))?;
            match self.0.catalog.propose(command).await?.1 {
                Outcome::Refused(Refusal::Forbidden) => return Err(Error::Forbidden),
                Outcome::Refused(refusal) if refusal != Refusal::TableExists => {
                    return Err(Error::BadSql(format!("cannot create {name}: {refusal}")));
                }
                Outcome::Table(_) => tracing::warn!(
                    "made the table {name}, with no retention, for counts that {table} has had no column for"
                ),
                _ => {}
            }
            view = self.fresh_view().await?;
        }
        let companion = view.table(&name).filter(|it| is_a_companion(it)).cloned();
        companion.ok_or_else(|| Error::BadSql(format!("another table or view has the name {name}")))
    }
}
