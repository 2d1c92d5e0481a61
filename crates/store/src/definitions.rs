//! The definitions of the tables of which this peer has stored rows.
//!
//! If `recover` gives up a table, a column or a label, these are all that can still decode its symbols. So a definition
//! from after a recovery has a file of its own, and replaces none from before.

use std::sync::Arc;

use format::Kind;
use layout::{Snapshot, Table};
use serde::{Deserialize, Serialize};

use crate::notes::Notes;
use crate::{Store, StoreError};

pub(crate) const DEFINITIONS: Notes<Definition> =
    Notes { dir: "definitions", kind: Kind::first("definition", 1) };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Definition {
    /// Of the view that had it.
    pub snapshot: Snapshot,
    pub table: Arc<Table>,
}

impl Store {
    /// Keeps the definition, unless the disk has it or a later one. `recovered_at` is that of its view.
    pub async fn keep_definition(&self, new: Definition, recovered_at: Snapshot) -> Result<(), StoreError> {
        let (disk, name) = (self.0.host.disk().clone(), format!("{}-{recovered_at}", new.table.id));
        let keep = move || match DEFINITIONS.read(&*disk, &name) {
            // The catalog has gone back without a recovery, and lost columns or labels, or given their numbers to others.
            Ok(old)
                if !new.table.decodes(&old.table.edition())
                    && (old.snapshot <= new.snapshot || !old.table.decodes(&new.table.edition())) =>
            {
                DEFINITIONS.write(&*disk, &format!("{name}-{}", old.snapshot), &old)?;
                DEFINITIONS.write(&*disk, &name, &new)
            }
            Ok(old) if old.snapshot > new.snapshot || old.table == new.table => Ok(()),
            _ => DEFINITIONS.write(&*disk, &name, &new),
        };
        self.0.host.blocking(keep).await
    }

    pub async fn definitions(&self) -> Vec<Definition> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || DEFINITIONS.all(&*disk)).await
    }

    pub async fn obsolete_definitions(
        &self,
        needed: impl Fn(&Definition) -> bool + Send + 'static,
    ) -> Vec<String> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || DEFINITIONS.obsolete(&*disk, needed)).await
    }
}
