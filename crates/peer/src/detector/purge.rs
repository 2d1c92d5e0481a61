//! What to purge from the trash. No I/O.
//!
//! Rows are purged once the catalog has counted the trash's period for them. A cell whose disks are too full for appends
//! purges sooner the rows that expired because time passed. Nothing else is purged early, since a slip, a wrong clock or a
//! recovery may have put it there. What a request without a date may have put there is never purged from here.

use std::time::Duration;

use catalog::{Cause, Command, Hold, Purged, Retention, Trashed, View};
use layout::WIDTH;
use net::PeerId;

use crate::Settings;

/// In one round, so that commits are not kept waiting.
const MOST_DELETIONS: usize = 1024;
/// However short the trash's period, an unfinished table stays for longer than its append can take.
const TO_FINISH: Duration = Duration::from_secs(60);

/// Whether full disks leave the cell too few peers for an append. A disk that fails, and a peer that is down, are not full.
pub(crate) fn lacks_room(view: &View, is_full: impl Fn(PeerId) -> bool) -> bool {
    // A peer that is being drained still takes appends if it is needed.
    let staying = view.peers_of(view.cell()).filter(|peer| !peer.draining || peer.up && !peer.drained);
    let (full, others): (Vec<_>, Vec<_>) = staying.partition(|peer| is_full(peer.id));
    others.len() < WIDTH && full.len() + others.len() >= WIDTH
}

pub(crate) struct Purger {
    period: Duration,
    /// Expired rows are kept this long in any case, for the queries that are reading them.
    delay: Duration,
}

impl Purger {
    pub fn new(settings: &Settings) -> Purger {
        let [period, delay] = [settings.trash_ms, settings.expiry_delay_ms].map(Duration::from_millis);
        Purger { period, delay }
    }

    /// The least age at which it purges anything by age.
    pub fn least_age(&self, lacks_room: bool) -> Duration {
        if lacks_room { self.period.min(self.delay) } else { self.period }
    }

    pub fn plan(&self, view: &View, lacks_room: bool) -> Vec<Command> {
        let (seen, mut commands) = (view.snapshot(), Vec::new());
        for (table, retention) in view.retentions() {
            let floor = self.due_floor(view, retention, lacks_room);
            let expired = view.stripes_before(table, floor).map(|stripe| stripe.id);
            let stripes: Vec<_> =
                expired.filter(|&id| !view.awaits_search(id)).take(MOST_DELETIONS).collect();
            if floor > retention.floor || !stripes.is_empty() {
                commands.push(Command::DeleteExpired { table, floor, stripes, seen: Some(seen) });
            }
        }
        let tables = view.trash().map(|trashed| Purged::Table(trashed.table.id));
        let due = [Purged::Unsalvaged].into_iter().chain(tables).filter(|&what| self.is_due(view, what));
        commands.extend(due.map(|what| Command::Purge { what, seen }));
        commands
    }

    /// Whether it may be purged with no administrator's order.
    pub fn is_due(&self, view: &View, what: Purged) -> bool {
        let has_had_its_time = |trashed: &Trashed| {
            !trashed.awaits_purge()
                && self.is_of_age(trashed.age)
                && !view.is_recent_version(trashed)
                && (trashed.cause != Cause::Unfinished || trashed.age >= TO_FINISH)
        };
        match what {
            _ if view.clock().hold() == Some(Hold::Recover) => false,
            Purged::Table(table) => view.trashed(table).is_some_and(has_had_its_time),
            Purged::Unsalvaged => {
                view.salvage().is_some_and(|salvage| self.is_of_age(salvage.age))
                    && view.common().remainders().all(|left| left.is_nothing())
            }
            Purged::Expired(_) | Purged::All | Purged::Texts => false,
        }
    }

    fn is_of_age(&self, age: Duration) -> bool {
        age >= self.period
    }

    pub fn due_floor(&self, view: &View, retention: &Retention, lacks_room: bool) -> i64 {
        if view.clock().hold().is_some() || retention.is_held || retention.is_unconfirmed() {
            return retention.floor;
        }
        let unread = retention.trash.iter().take_while(|rows| rows.age >= self.delay);
        let due = unread.take_while(|rows| self.is_of_age(rows.age) || lacks_room && !rows.is_sudden);
        due.last().map_or(retention.floor, |rows| rows.until)
    }
}
