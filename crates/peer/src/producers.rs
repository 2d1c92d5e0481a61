//! Fencing a producer's earlier runs, and freeing the catalog's room for producers.

use catalog::{Command, Fenced, Outcome};
use layout::{Snapshot, Table, TableId};

use crate::append::{error_of, is_of_a_listener};
use crate::{Error, Peer, Permit, Role};

impl Peer {
    /// From now on no append of this producer commits under a lower generation. Returns what has been committed by then.
    pub async fn fence(
        &self,
        permit: Permit,
        (table, id): (&str, Option<TableId>),
        producer: String,
        generation: u64,
    ) -> Result<Fenced, Error> {
        permit.require(Role::Append)?;
        let table = self.table_now(table).await?;
        self.confirm(permit)?;
        if id.is_some_and(|id| id != table.id) {
            return Err(Error::UnknownTable(table.name.clone()));
        }
        if is_of_a_listener(&producer) {
            return Err(Error::ForeignProducer);
        }
        self.raise_generation(&table, producer, generation, Some(permit)).await
    }

    /// Fails unless the catalog still has the producer's fence of this `generation`, and its append of this `sequence`.
    /// A restore ends this process, so none can come between the check and the caller's commit. A recovery can, which
    /// the caller must rule out with [`crate::Envelope::last_recovery`].
    pub async fn check_kept(
        &self,
        permit: Permit,
        table: (&str, Option<TableId>),
        producer: String,
        (generation, sequence): (u64, Option<u64>),
    ) -> Result<(), Error> {
        let latest = self.fence(permit, table, producer, 0).await?;
        let kept = (latest.snapshot > Snapshot(0)).then_some(latest.sequence);
        if latest.generation.number >= generation && kept >= sequence {
            Ok(())
        } else {
            Err(Error::Recovered)
        }
    }

    /// With the generation 0, it only reads the producer's record.
    pub(crate) async fn raise_generation(
        &self,
        table: &Table,
        producer: String,
        generation: u64,
        permit: Option<Permit>,
    ) -> Result<Fenced, Error> {
        let fence = Command::Fence { table: table.id, producer, generation, author: self.author_of(permit) };
        match self.0.catalog.propose(fence).await? {
            (_, Outcome::Fenced(fenced)) => Ok(fenced),
            (_, Outcome::Refused(refusal)) => Err(error_of(refusal, table).unwrap_or(Error::NoQuorum)),
            (_, other) => unreachable!("a fence gave {other:?}"),
        }
    }

    /// Forgets the table's producers whose names begin with `prefix`, and says how many there were. A retry by one of
    /// them would be stored a second time, so only an administrator may ask for this, and must name a snapshot. Producers
    /// that have appended since `as_of` are spared. Those of the name's dropped tables are forgotten too.
    /// With no name it forgets those of all dropped tables, whose names nobody may remember.
    pub async fn forget_producers(
        &self,
        permit: Permit,
        table: Option<&str>,
        prefix: String,
        as_of: Option<u64>,
    ) -> Result<u64, Error> {
        let latest = self.latest_for_administrator(permit).await?;
        let view = self.0.catalog.view();
        let (is_for_all, table) = (table.is_none(), table.unwrap_or_default());
        let command = match view.table(table) {
            Some(table) => Command::ForgetProducers { table: table.id, prefix },
            None if view.gate().floor >= format::V4
                && (is_for_all || !table.is_empty() && view.may_have_had_table(table)) =>
            {
                Command::ForgetFormerProducers { table: table.into(), prefix }
            }
            None if is_for_all => {
                return Err(Error::BadRequest(
                    "until the upgrade is finalized, a purge frees the producers of dropped tables; run PURGE TRASH".into(),
                ));
            }
            None => return Err(Error::UnknownTable(table.into())),
        };
        let latest = view.number_of(latest);
        let asked = match as_of {
            None => {
                return Err(Error::NeedsDate {
                    why: crate::undated::FINAL,
                    latest,
                    how: "give the key as_of, with",
                });
            }
            Some(at) if at > latest => return Err(Error::UnknownSnapshot { asked: at, latest }),
            Some(at) => permit.asked_at(crate::numbers::numbered(&view, at)?),
        };
        match self.change(asked, command).await? {
            (_, Outcome::Forgot(count)) => Ok(count),
            _ => Err(Error::UnknownTable(table.into())),
        }
    }
}
