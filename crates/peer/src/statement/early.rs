//! Running a query while its snapshot and its token are still being confirmed.
//!
//! A query changes nothing, so only what its client is told matters. Neither its rows nor its error leave here until the
//! confirmed read is in, the token has been checked in a view that has it, and the plan holds in that view too. Otherwise the
//! work is dropped, and the statement goes the usual way.

use std::future::pending;
use std::pin::{Pin, pin};
use std::sync::Arc;

use catalog::{Unconfirmed, View};
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use layout::Snapshot;
use sql::{SqlError, Statement};

use super::{Answer, Confirmed, Options};
use crate::names::Told;
use crate::{Error, Peer, Permit};

impl Peer {
    /// `None` if it is no query, or if nothing came of beginning early. The two futures are run as far as is needed.
    pub(super) async fn answer_early(
        &self,
        permit: Permit,
        options: &Options,
        mut planning: Pin<&mut MaybeDone<impl Future<Output = (Result<Statement, SqlError>, Told)>>>,
        mut confirming: Pin<&mut MaybeDone<impl Future<Output = Result<Confirmed, Error>>>>,
    ) -> Option<Result<Answer, Error>> {
        let (early, view) = tokio::select! {
            biased;
            (early, ()) = async { tokio::join!(biased; self.early_view(), &mut planning) } => early?,
            () = &mut confirming => return None,
        };
        let (Ok(Statement::Query(query)), told) = &*planning.output_mut()? else { return None };
        let snapshot = options.snapshot.unwrap_or(early.snapshot());
        if !query.reads_tables() || !holds_in(&view, early, snapshot, told) || self.confirm(permit).is_err() {
            return None;
        }
        drop(view);

        let mut running = pin!(maybe_done(self.run_query(query.clone(), snapshot, options.routing)));
        tokio::select! {
            biased;
            () = &mut confirming => {}
            never = (&mut running).then(|()| pending()) => never,
        }
        let confirmed = confirming.output_mut()?.as_ref().ok()?;
        // The confirmed read may have ended at an earlier entry, and the token must hold at the later one too.
        let view = self.0.catalog.view();
        let is_right =
            early.is_confirmed_by(confirmed.told_first, &view) && holds_in(&view, early, snapshot, told);
        if !is_right || self.confirm(permit).is_err() {
            return None;
        }
        drop(view);
        (&mut running).await;
        Some(running.take_output()?.map(|(output, report)| Answer::rows(snapshot, output, report)))
    }

    async fn early_view(&self) -> Option<(Unconfirmed, Arc<View>)> {
        let early = self.0.catalog.unconfirmed_latest().await;
        Some((early, self.0.catalog.view_at(early.snapshot(), None).await.ok()?))
    }
}

/// Whether the usual way would run this plan at `snapshot`, had it been told that `early` is the latest.
fn holds_in(view: &View, early: Unconfirmed, snapshot: Snapshot, told: &Told) -> bool {
    snapshot.max(view.all_defined_since()) <= early.snapshot()
        && !view.has_lost(snapshot)
        && told.holds_in(view, snapshot)
        && told.check_dates(view, snapshot).is_ok()
}
