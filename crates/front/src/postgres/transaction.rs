//! Transactions, and the snapshot that each statement reads.
//!
//! DDL and `INSERT` take effect at once, and the rows of a `COPY FROM` wait in the session. So a transaction holds no lock and nothing in
//! the cluster: it is those rows, the settings to go back to and, under `REPEATABLE READ`, the snapshot of its first query. A
//! transaction that only reads one snapshot is also serializable.
//!
//! A rollback cannot undo DDL, since others may have seen it, and have had rows confirmed. So a rollback that follows DDL ends
//! the transaction, and then fails with what has stayed.
//!
//! Without `BEGIN`, the statements of one message, or those before one `Sync`, are an *implicit* transaction.

use peer::Began;
use pgwire::messages::response::TransactionStatus;

use super::command::Changes;
use super::complaint::{Complaint, Result, refusal, refuse, state};
use super::copy_from::Copied;
use super::settings::{ISOLATION, READ_ONLY, Settings};

const MAX_SAVEPOINTS: usize = 256;
/// So many statements that a rollback leaves are named, each by so much of its text.
const MOST_NAMED: usize = 10;
const NAMED_CHARS: usize = 100;

pub struct State {
    pub settings: Settings,
    transaction: Option<Transaction>,
}

struct Transaction {
    is_implicit: bool,
    /// The value of `now()`.
    began: Began,
    settings_before: Settings,
    savepoints: Vec<Savepoint>,
    has_queried: bool,
    /// What all its queries read, if they read the same.
    snapshot: Option<u64>,
    /// How many of its statements have changed a definition, and the beginnings of the last few.
    definitions: usize,
    last_definitions: Vec<String>,
    /// They are appended at its `COMMIT`.
    copied: Option<Box<Copied>>,
    has_failed: bool,
}

struct Savepoint {
    name: String,
    settings: Settings,
    /// How many portals the session had opened.
    portals_opened: u64,
    /// See [`Transaction::definitions`].
    definitions: usize,
    had_copied: bool,
}

impl State {
    pub fn new(settings: Settings) -> Self {
        Self { settings, transaction: None }
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.transaction {
            None | Some(Transaction { is_implicit: true, .. }) => TransactionStatus::Idle,
            Some(Transaction { has_failed: false, .. }) => TransactionStatus::Transaction,
            Some(_) => TransactionStatus::Error,
        }
    }

    /// In one that has had its `BEGIN`.
    pub fn is_in_transaction(&self) -> bool {
        self.status() != TransactionStatus::Idle
    }

    pub fn has_failed(&self) -> bool {
        self.status() == TransactionStatus::Error
    }

    pub fn fail(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            transaction.has_failed = true;
        }
    }

    /// Before each statement.
    pub fn begin_implicit(&mut self) {
        self.transaction.get_or_insert_with(|| Transaction {
            is_implicit: true,
            began: Began::now(),
            settings_before: self.settings.clone(),
            savepoints: Vec::new(),
            has_queried: false,
            snapshot: None,
            definitions: 0,
            last_definitions: Vec::new(),
            copied: None,
            has_failed: false,
        });
    }

    /// Makes the implicit transaction last. Gives a warning, if there is cause. So do the two that end one.
    pub fn begin(&mut self) -> Option<Complaint> {
        self.settings.begin_transaction();
        let was_implicit = std::mem::take(&mut self.transaction.as_mut()?.is_implicit);
        (!was_implicit)
            .then(|| Complaint::new(state::ACTIVE_SQL_TRANSACTION, "a transaction is already in progress"))
    }

    /// The transaction has ended even if this fails.
    pub fn end(&mut self, commit: bool) -> Result<Option<Complaint>> {
        let needless = (!self.is_in_transaction())
            .then(|| Complaint::new(state::NO_ACTIVE_SQL_TRANSACTION, "no transaction is in progress"));
        self.close(commit).map_or(Ok(needless), |stayed| refuse(state::FEATURE_NOT_SUPPORTED, stayed))
    }

    pub fn end_implicit(&mut self) -> Option<Complaint> {
        let commit = !self.transaction.as_ref().filter(|it| it.is_implicit)?.has_failed;
        // The client has had its error, and expects no second one.
        self.close(commit).map(|stayed| Complaint::new(state::WARNING, stayed))
    }

    /// For a `COMMIT` that has its error already.
    pub fn end_in_failure(&mut self) -> Option<Complaint> {
        self.close(false).map(|stayed| Complaint::new(state::WARNING, stayed))
    }

    /// Says what a rollback has left, if anything.
    fn close(&mut self, commit: bool) -> Option<String> {
        let mut transaction = self.transaction.take()?;
        let stayed = if commit { None } else { transaction.take_definitions_after(0) };
        if !commit {
            self.settings = transaction.settings_before;
        }
        self.settings.end_transaction();
        stayed
    }

    pub fn began(&self) -> Option<Began> {
        self.transaction.as_ref().map(|transaction| transaction.began.clone())
    }

    pub fn save(&mut self, name: String, portals_opened: u64) -> Result<()> {
        let settings = self.settings.clone();
        let Transaction { savepoints, definitions, copied, .. } = self.open()?;
        if savepoints.len() == MAX_SAVEPOINTS {
            return refuse(state::PROGRAM_LIMIT_EXCEEDED, "there are too many savepoints; release some");
        }
        savepoints.push(Savepoint {
            name,
            settings,
            portals_opened,
            definitions: *definitions,
            had_copied: copied.is_some(),
        });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let transaction = self.open()?;
        transaction.savepoints.truncate(transaction.savepoint(name)?);
        Ok(())
    }

    /// Gives the count of portals that was saved, and then fails if DDL has stayed.
    pub fn roll_back_to(&mut self, name: &str) -> Result<(u64, Result<()>)> {
        let transaction = self.open()?;
        let place = transaction.savepoint(name)?;
        transaction.savepoints.truncate(place + 1);
        transaction.has_failed = false;
        if !transaction.savepoints[place].had_copied {
            transaction.copied = None;
        }
        let stayed = transaction.take_definitions_after(transaction.savepoints[place].definitions);
        let Savepoint { ref settings, portals_opened, .. } = transaction.savepoints[place];
        self.settings = settings.clone();
        Ok((portals_opened, stayed.map_or(Ok(()), |stayed| refuse(state::FEATURE_NOT_SUPPORTED, stayed))))
    }

    pub fn require_transaction(&mut self) -> Result<()> {
        self.open().map(drop)
    }

    fn open(&mut self) -> Result<&mut Transaction> {
        let advice = "this works only in a transaction; BEGIN one";
        self.transaction
            .as_mut()
            .filter(|it| !it.is_implicit)
            .ok_or_else(|| refusal(state::NO_ACTIVE_SQL_TRANSACTION, advice))
    }

    pub fn set(&mut self, changes: &Changes, local: bool) -> Result<()> {
        let (isolation, pinned) = (self.settings.get(ISOLATION).to_owned(), self.settings.pinned_snapshot());
        changes.iter().try_for_each(|(name, value)| self.settings.set(name, value.as_deref(), local))?;
        let Some(transaction) = &self.transaction else { return Ok(()) };
        let is_under_way = transaction.has_queried || !transaction.savepoints.is_empty();
        // The transaction then fails, and the way out of that undoes the change.
        if is_under_way && self.settings.get(ISOLATION) != isolation
            || transaction.snapshot.is_some() && self.settings.pinned_snapshot() != pinned
        {
            let advice = "choose the isolation level and the snapshot at the start of the transaction";
            return refuse(state::ACTIVE_SQL_TRANSACTION, advice);
        }
        Ok(())
    }

    /// What the next query must read. `None` is the latest.
    pub fn snapshot(&self) -> Option<u64> {
        let own = self.transaction.as_ref().and_then(|transaction| transaction.snapshot);
        own.or(self.settings.pinned_snapshot())
    }

    pub fn note_query(&mut self) {
        self.settings.begin_transaction();
        if let Some(transaction) = &mut self.transaction {
            transaction.has_queried = true;
        }
    }

    pub fn note_read(&mut self, snapshot: u64) {
        let Some(transaction) = &mut self.transaction else { return };
        if matches!(self.settings.get(ISOLATION), "repeatable read" | "serializable") {
            transaction.snapshot.get_or_insert(snapshot);
        }
    }

    pub fn allow_definition(&self) -> Result<()> {
        if self.settings.get(READ_ONLY) == "on" {
            return refuse(state::READ_ONLY_SQL_TRANSACTION, "a read-only transaction can only query");
        }
        Ok(())
    }

    /// Whoever deletes or inserts in a transaction may count on a rollback, and would lose rows or have them twice. None can
    /// come after the last statement of an implicit one.
    pub fn allow_what_is_final(&self, what: &str, is_last: bool) -> Result<()> {
        let advice = match (self.is_in_transaction(), is_last) {
            (true, _) => "they cannot run inside a transaction; turn on autocommit",
            (false, false) => "nothing may follow them in a message or a pipeline; send each by itself",
            (false, true) => return Ok(()),
        };
        refuse(state::ACTIVE_SQL_TRANSACTION, format!("{what} cannot be rolled back, so {advice}"))
    }

    pub fn copied(&self) -> Option<&Copied> {
        self.transaction.as_ref()?.copied.as_deref()
    }

    pub fn keep_for_commit(&mut self, copied: Copied) -> Result<()> {
        self.open().map(|transaction| transaction.copied = Some(Box::new(copied)))
    }

    /// What a `COMMIT` must append.
    pub fn take_copied(&mut self) -> Option<Copied> {
        Some(*self.transaction.as_mut().filter(|it| !it.has_failed)?.copied.take()?)
    }

    pub fn note_definition(&mut self, statement: &str) {
        let Some(transaction) = &mut self.transaction else { return };
        let words = script::Tokens { rest: statement };
        let start =
            words.take_while(|word| *word != "(" && !word.eq_ignore_ascii_case("as")).take(NAMED_CHARS);
        if transaction.last_definitions.len() == MOST_NAMED {
            transaction.last_definitions.remove(0);
        }
        transaction.last_definitions.push(format!("{:.NAMED_CHARS$}", Vec::from_iter(start).join(" ")));
        transaction.definitions += 1;
    }

    pub fn bytes(&self) -> usize {
        let savepoints = self.transaction.iter().flat_map(|transaction| &transaction.savepoints);
        savepoints.map(|it| it.name.len() + it.settings.bytes()).sum::<usize>()
            + self.copied().map_or(0, Copied::unshared_bytes)
    }
}

impl Transaction {
    fn savepoint(&self, name: &str) -> Result<usize> {
        let place = self.savepoints.iter().rposition(|it| it.name == name);
        place.ok_or_else(|| {
            refusal(state::INVALID_SAVEPOINT_SPECIFICATION, format!("there is no savepoint {name}"))
        })
    }

    /// Says which have come after so many. They are not told of twice.
    fn take_definitions_after(&mut self, earlier: usize) -> Option<String> {
        let count = std::mem::replace(&mut self.definitions, earlier) - earlier;
        let named = self.last_definitions.split_off(self.last_definitions.len().saturating_sub(count));
        let unnamed = (count > named.len()).then(|| format!("{} earlier statement(s)", count - named.len()));
        let all = Vec::from_iter(unnamed.into_iter().chain(named)).join("; ");
        (count > 0).then(|| {
            format!("DDL takes effect at once, so this was not rolled back: {all}. Undo it yourself, or COMMIT after DDL")
        })
    }
}
