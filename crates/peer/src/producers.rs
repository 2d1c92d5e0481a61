//! Fencing a producer's earlier runs, and freeing the catalog's room for producers.

use catalog::{Command, Fenced, Outcome};
use layout::TableId;

use crate::append::{error_of, is_of_a_listener};
use crate::{Error, Order, Peer, Permit, Role};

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
        let fence =
            Command::Fence { table: table.id, producer, generation, author: self.author_of(Some(permit)) };
        match self.0.catalog.propose(fence).await? {
            (_, Outcome::Fenced(fenced)) => Ok(fenced),
            (_, Outcome::Refused(refusal)) => Err(error_of(refusal, &table).unwrap_or(Error::NoQuorum)),
            (_, other) => unreachable!("a fence gave {other:?}"),
        }
    }

    /// Forgets the table's producers whose names begin with `prefix`, and says how many there were. A retry by one of
    /// them would be stored a second time, so only an administrator may ask for this.
    pub async fn forget_producers(&self, order: Order, table: &str, prefix: String) -> Result<u64, Error> {
        let asked = self.begin_change(order).await?;
        let id = self.table(table).await?.id;
        match self.change(asked, Command::ForgetProducers { table: id, prefix }).await? {
            (_, Outcome::Forgot(count)) => Ok(count),
            _ => Err(Error::UnknownTable(table.into())),
        }
    }
}
