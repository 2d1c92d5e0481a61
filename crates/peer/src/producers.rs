//! Freeing the catalog's room for producers.

use catalog::{Command, Outcome};

use crate::{Error, Order, Peer};

impl Peer {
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
