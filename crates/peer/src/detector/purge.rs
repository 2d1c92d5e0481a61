//! What to purge from the trash. No I/O.
//!
//! Rows are purged once the catalog has counted the trash's period for them. A cell whose disks are too full for appends
//! purges sooner, a little at a time: first the rows that expired because time passed, and then dropped or replaced tables, oldest
//! first. Nothing else is purged early, since a slip, a wrong clock or a recovery put it there.

use std::time::Duration;

use catalog::{Cause, Command, Hold, Purged, Retention, View};
use layout::WIDTH;
use net::PeerId;
use tokio::time::Instant;

use crate::Settings;

/// In one round, so that commits are not kept waiting.
const MOST_DELETIONS: usize = 1024;
/// After an early purge, members have this long to delete their fragments and to find that they have room.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(20);
/// However short the trash's period, an unfinished table stays for longer than its append can take.
const TO_FINISH: Duration = Duration::from_secs(60);

/// Whether full disks leave the cell too few peers for an append. A disk that fails, and a peer that is down, are not full.
pub(crate) fn lacks_room(view: &View, is_full: impl Fn(PeerId) -> bool) -> bool {
    let staying = view.peers_of(view.cell()).filter(|peer| !peer.draining);
    let (full, others): (Vec<_>, Vec<_>) = staying.partition(|peer| is_full(peer.id));
    others.len() < WIDTH && full.len() + others.len() >= WIDTH
}

pub(crate) struct Purger {
    period: Duration,
    /// Expired rows are kept this long in any case, for the queries that are reading them.
    delay: Duration,
    made_room: Option<Instant>,
}

impl Purger {
    pub fn new(settings: &Settings) -> Purger {
        let [period, delay] = [settings.trash_ms, settings.expiry_delay_ms].map(Duration::from_millis);
        Purger { period, delay, made_room: None }
    }

    /// The least age at which it purges anything by age.
    pub fn least_age(&self, lacks_room: bool) -> Duration {
        if lacks_room { self.period.min(self.delay) } else { self.period }
    }

    pub fn plan(&mut self, view: &View, lacks_room: bool, now: Instant) -> Vec<Command> {
        let (hold, seen, mut commands) = (view.clock().hold(), view.snapshot(), Vec::new());
        for (table, retention) in view.retentions() {
            let floor = self.due_floor(view, retention, lacks_room);
            let expired = view.stripes_before(table, floor).map(|stripe| stripe.id);
            let stripes: Vec<_> =
                expired.filter(|&id| !view.awaits_search(id)).take(MOST_DELETIONS).collect();
            if lacks_room && !stripes.is_empty() {
                self.made_room = Some(now);
            }
            if floor > retention.floor || !stripes.is_empty() {
                commands.push(Command::DeleteExpired { table, floor, stripes, seen: Some(seen) });
            }
        }
        if hold == Some(Hold::Recover) {
            return commands;
        }
        if view.salvage().is_some_and(|salvage| self.is_of_age(salvage.age)) {
            commands.push(Command::Purge { what: Purged::Unsalvaged, seen });
        }
        let mut tables =
            Vec::from_iter(view.trash().filter(|it| self.is_of_age(it.age) && !view.is_recent_version(it)));
        tables.retain(|trashed| trashed.cause != Cause::Unfinished || trashed.age >= TO_FINISH);
        if lacks_room && tables.is_empty() && self.made_room.is_none_or(|then| now - then >= WAIT_FOR_ROOM) {
            let dropped =
                view.trash().filter(|trashed| matches!(trashed.cause, Cause::Dropped | Cause::Replaced));
            let here = dropped.filter(|trashed| view.has_stripes(trashed.table.id));
            if let Some(oldest) = here.min_by_key(|trashed| trashed.at) {
                tracing::warn!(
                    table = oldest.table.name,
                    "purging a dropped table early, since disks are full"
                );
                self.made_room = Some(now);
                tables.push(oldest);
            }
        }
        commands.extend(tables.iter().map(|it| Command::Purge { what: Purged::Table(it.table.id), seen }));
        commands
    }

    pub fn is_of_age(&self, age: Duration) -> bool {
        age >= self.period
    }

    pub fn due_floor(&self, view: &View, retention: &Retention, lacks_room: bool) -> i64 {
        if view.clock().hold().is_some() || retention.is_held {
            return retention.floor;
        }
        let unread = retention.trash.iter().take_while(|rows| rows.age >= self.delay);
        let due = unread.take_while(|rows| self.is_of_age(rows.age) || lacks_room && !rows.is_sudden);
        due.last().map_or(retention.floor, |rows| rows.until)
    }
}
