//! Creating and dropping tables, views and rollups. Each returns the first snapshot that has the change.

use aggregate::Job;
use catalog::{Command, Outcome, Refusal, View};
use futures::future::join_all;
use host::Priority;
use layout::{Schema, Snapshot, SqlView, TableId};
use rollup::Definition;
use sql::{Alteration, Statement, Store, Target};

use crate::access::Asked;
use crate::{Error, Peer};

pub(crate) fn too_many_columns() -> Error {
    Error::TooLarge(
        "the tables would have too many columns together, and those in the trash count too; run PURGE TRASH, or DROP TABLE name PURGE"
            .into(),
    )
}

pub(crate) fn name_taken(name: &str) -> Error {
    Error::Mistaken(sql::Mistake::NameTaken, format!("cannot create {name}: {}", Refusal::TableExists))
}

/// Whether the statement makes something only if that does not exist, and it does.
pub(crate) fn is_in_place(statement: &Statement, view: &View) -> bool {
    match statement {
        Statement::CreateTable { name, if_not_exists: true, .. }
        | Statement::Store(Store { target: Target::New { name, if_not_exists: true, .. }, .. }) => {
            view.table(name).is_some() || view.sql_view(name).is_some()
        }
        Statement::CreateRollup { name, if_not_exists: true, .. } => {
            view.rollups().any(|it| it.name == *name)
        }
        Statement::AlterTable { name, change: Alteration::AddColumn { column, .. }, .. } => {
            view.table(name).is_none_or(|table| table.schema.find(&column.name).is_some())
        }
        _ => false,
    }
}

/// When a dropped table is deleted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Disposal {
    AtOnce,
    AgeOut,
    AwaitPurge,
}

impl Disposal {
    pub fn of(purges: bool, is_dated: bool) -> Disposal {
        match (purges, is_dated) {
            (true, true) => Disposal::AtOnce,
            (false, true) => Disposal::AgeOut,
            (_, false) => Disposal::AwaitPurge,
        }
    }
}

/// What becomes of the text of a view or a rollup.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ending {
    Discard,
    Keep,
    /// The floor is under 5, so the catalog has no trash for texts.
    AsInVersion4,
}

impl Ending {
    pub fn of(is_dated: bool, view: &View) -> Ending {
        match is_dated {
            _ if view.gate().floor < format::V5 => Ending::AsInVersion4,
            true => Ending::Discard,
            false => Ending::Keep,
        }
    }
}

impl Peer {
    /// Makes an operator's change.
    pub(crate) async fn change(&self, asked: Asked, command: Command) -> Result<(Snapshot, Outcome), Error> {
        match self.0.catalog.propose_as_of(asked.at, command, self.warrant_for(asked).await).await? {
            (_, Outcome::Refused(Refusal::Forbidden)) => Err(Error::Unauthorized),
            (_, Outcome::Refused(Refusal::Overtaken)) => Err(Error::Overtaken),
            (_, Outcome::Refused(Refusal::TextsFull)) => Err(crate::texts::no_room()),
            decided => Ok(decided),
        }
    }

    pub(crate) async fn create_table(
        &self,
        asked: Asked,
        name: String,
        schema: Schema,
        plain: bool,
        if_not_exists: bool,
    ) -> Result<Snapshot, Error> {
        let command = Command::CreateTable { name: name.clone(), schema: Box::new(schema.clone()) };
        let (peer, table) = (self.clone(), name.clone());
        // A task of its own, so that the statement's time limit cannot part the table from its rollups.
        let creation = tokio::spawn(async move {
            let (at, outcome) = peer.change(asked, command).await?;
            if plain && matches!(outcome, Outcome::Table(_) | Outcome::Refused(Refusal::TableExists)) {
                peer.declare_defaults(Asked { at, ..asked }, &table, &schema).await;
            }
            Ok((at, outcome))
        });
        let (snapshot, outcome) = creation.await.unwrap_or(Err(Error::NoQuorum))?;
        match outcome {
            Outcome::Refused(Refusal::TableExists) if if_not_exists => Ok(snapshot),
            Outcome::Refused(Refusal::TableExists) => Err(name_taken(&name)),
            Outcome::Refused(Refusal::TooMany) => Err(too_many_columns()),
            Outcome::Refused(refusal) => Err(Error::BadSql(format!("cannot create {name}: {refusal}"))),
            _ => Ok(snapshot),
        }
    }

    /// Gives the table of this name and schema the default rollups that it lacks. They take commits of their own, so the statement
    /// that made it may have ended before them. Each is dated as the table is, so one that has been dropped since stays so.
    ///
    /// The table is there and right without them, so their failure is not the client's.
    pub(crate) async fn declare_defaults(&self, asked: Asked, name: &str, schema: &Schema) {
        let Ok(view) = self.0.catalog.view_at(asked.at, None).await else { return };
        let Some(table) = view.table(name).filter(|table| table.schema == *schema) else { return };
        let made = Asked { at: view.defined_since(table.id), ..asked };
        // `UNDROP` dates a table anew, and brings back the rollups that it had.
        if made.at <= asked.at && !view.has_come_back(table.id) {
            let mut lacking = rollup::defaults(table);
            lacking.retain(|(name, _)| view.rollups().all(|rollup| rollup.name != *name));
            let declare = |(name, definition)| self.declare(made, table.id, name, definition, true);
            join_all(lacking.into_iter().map(declare)).await;
        }
    }

    pub(crate) async fn drop_table(
        &self,
        asked: Asked,
        view: &View,
        name: String,
        if_exists: bool,
        cascade: bool,
        disposal: Disposal,
    ) -> Result<Snapshot, Error> {
        if view.sql_view(&name).is_some() {
            return Err(Error::BadSql(format!("{name} is a view; use DROP VIEW")));
        }
        let command = view.table(&name).map(|table| match disposal {
            Disposal::AgeOut if view.gate().floor >= format::V4 => {
                Command::Discard { table: table.id, cascade }
            }
            _ => Command::DropTable { table: table.id, cascade, to_trash: disposal != Disposal::AtOnce },
        });
        self.drop_relation(asked, command, name, if_exists).await
    }

    pub(crate) async fn drop_view(
        &self,
        asked: Asked,
        view: &View,
        name: String,
        if_exists: bool,
        cascade: bool,
        ending: Ending,
    ) -> Result<Snapshot, Error> {
        if view.table(&name).is_some() {
            return Err(Error::BadSql(format!("{name} is a table; use DROP TABLE")));
        }
        let command = view.sql_view(&name).map(|known| match ending {
            Ending::Discard => Command::DiscardView { view: known.id, cascade },
            _ => Command::DropView { view: known.id, cascade },
        });
        self.drop_relation(asked, command, name, if_exists).await
    }

    /// There is no command if the name is unknown.
    async fn drop_relation(
        &self,
        asked: Asked,
        command: Option<Command>,
        name: String,
        if_exists: bool,
    ) -> Result<Snapshot, Error> {
        if let Some(command) = command {
            match self.change(asked, command).await? {
                (_, Outcome::Refused(refusal @ Refusal::HasDependents)) => {
                    return Err(Error::Mistaken(
                        sql::Mistake::HasDependents,
                        format!("cannot drop {name}: {refusal}"),
                    ));
                }
                (_, Outcome::Refused(_)) => {}
                (snapshot, _) => return Ok(snapshot),
            }
        }
        let (snapshot, _) = self.change(asked, Command::NoSuchRelation { name: name.clone() }).await?;
        if if_exists { Ok(snapshot) } else { Err(Error::UnknownTable(name)) }
    }

    pub(crate) async fn create_view(
        &self,
        asked: Asked,
        view: SqlView,
        or_replace: bool,
        ending: Ending,
    ) -> Result<Snapshot, Error> {
        let name = view.name.clone();
        let command = match ending {
            Ending::Discard if or_replace => Command::OverwriteView(Box::new(view)),
            _ => Command::CreateView { view: Box::new(view), or_replace },
        };
        let (snapshot, outcome) = self.change(asked, command).await?;
        let Outcome::Refused(refusal) = outcome else { return Ok(snapshot) };
        let why = format!("cannot create {name}: {refusal}");
        Err(match refusal {
            Refusal::TableExists => Error::Mistaken(sql::Mistake::NameTaken, why),
            Refusal::TooMany => Error::TooLarge(format!(
                "cannot create {name}: the views would be too long together; drop some"
            )),
            // What it reads was replaced or dropped after it had been planned.
            Refusal::UnknownTable => Error::Overtaken,
            _ => Error::BadSql(why),
        })
    }

    pub(crate) async fn create_rollup(
        &self,
        asked: Asked,
        view: &View,
        name: String,
        job: &Job,
        if_not_exists: bool,
    ) -> Result<Snapshot, Error> {
        let refuse = |why: &dyn std::fmt::Display| Error::BadSql(format!("cannot create {name}: {why}"));
        let table = view.table_by_id(job.table).ok_or_else(|| refuse(&Refusal::UnknownTable))?;
        let definition = Definition::new(job, table).map_err(|refusal| refuse(&refusal))?;
        match self.declare(asked, table.id, name.clone(), definition, false).await? {
            (snapshot, Outcome::Refused(Refusal::RollupExists)) if if_not_exists => Ok(snapshot),
            (_, Outcome::Refused(refusal)) => Err(refuse(&refusal)),
            (snapshot, _) => Ok(snapshot),
        }
    }

    pub(crate) async fn drop_rollup(
        &self,
        asked: Asked,
        view: &View,
        name: &str,
        if_exists: bool,
        ending: Ending,
    ) -> Result<Snapshot, Error> {
        if let Some(rollup) = view.rollups().find(|rollup| rollup.name == name) {
            let command = match view.table_by_id(rollup.table).filter(|_| ending == Ending::Keep) {
                Some(table) => {
                    let (ended, table, now) = (rollup.clone(), table.clone(), self.0.host.wall_clock());
                    let write = move || crate::show::write_rollup(&ended, &table, now);
                    let statement = self.0.host.compute(Priority::Urgent, write).await;
                    Command::RetireRollup { rollup: rollup.id, statement }
                }
                None => Command::DropRollup { rollup: rollup.id },
            };
            return Ok(self.change(asked, command).await?.0);
        }
        let (snapshot, _) = self.change(asked, Command::NoSuchRollup { name: name.into() }).await?;
        match if_exists {
            true => Ok(snapshot),
            false => Err(Error::BadSql(format!("there is no rollup {name}; /v1/status lists them"))),
        }
    }

    async fn declare(
        &self,
        asked: Asked,
        table: TableId,
        name: String,
        definition: Definition,
        is_default: bool,
    ) -> Result<(Snapshot, Outcome), Error> {
        self.change(
            asked,
            Command::CreateRollup { table, name, definition: definition.to_bytes(), is_default },
        )
        .await
    }
}
