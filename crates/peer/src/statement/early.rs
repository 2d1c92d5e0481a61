//! Running a query while its snapshot and its token are still being confirmed.
//!
//! The voters tell the snapshot a round trip before the arbiters have vouched for them. Appends that commit meanwhile do not
//! change it: only a `recover` can. A query changes nothing, so only what its client is told matters. Neither its rows nor its
//! error leave here until that very snapshot is confirmed, the token has been checked since, and the plan still holds.
//! Otherwise the work is dropped, and the statement goes the usual way.

use std::future::pending;
use std::pin::{Pin, pin};

use catalog::View;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use layout::Snapshot;
use sql::Statement;
use tokio::sync::oneshot;

use super::{Answer, Confirmed, Options, Planned, lacks_time};
use crate::names::Told;
use crate::{Error, Peer, Permit};

impl Peer {
    /// `None` if it is no query, or if nothing came of beginning early. The two futures are run as far as is needed, and
    /// `confirming` sends the `preview`.
    pub(super) async fn answer_early(
        &self,
        permit: Permit,
        options: &Options,
        preview: oneshot::Receiver<Snapshot>,
        mut planning: Pin<&mut MaybeDone<impl Future<Output = Planned>>>,
        mut confirming: Pin<&mut MaybeDone<impl Future<Output = Result<Confirmed, Error>>>>,
    ) -> Option<Result<Answer, Error>> {
        let previewed = async {
            // The changes are fetched side by side with the voters' marks.
            let _following = self.0.catalog.follow_closely();
            let early = preview.await.map_err(drop)?;
            Ok((early, self.0.catalog.view_at(early, None).await.map_err(drop)?))
        };
        let planned = async {
            (&mut planning).await;
            if lacks_time(planning.as_mut()) { Err(()) } else { Ok(()) }
        };
        let (early, view) = tokio::select! {
            biased;
            () = &mut confirming => return None,
            both = async { tokio::try_join!(biased; previewed, planned) } => both.ok()?.0,
        };
        let (Ok(Statement::Query(query)), told) = &*planning.output_mut()? else { return None };
        let snapshot = options.snapshot.unwrap_or(early);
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
        let Confirmed { latest, view, .. } = confirming.output_mut()?.as_ref().ok()?;
        if *latest != early || !holds_in(view, early, snapshot, told) {
            return None;
        }
        (&mut running).await;
        Some(running.take_output()?.map(|(output, report)| Answer::rows(snapshot, output, report)))
    }
}

/// Whether the usual way would run this plan at `snapshot`, if `early` proves to be the latest.
fn holds_in(view: &View, early: Snapshot, snapshot: Snapshot, told: &Told) -> bool {
    snapshot.max(view.all_defined_since()) <= early
        && !view.has_lost(snapshot)
        && told.holds_in(view, snapshot)
        && told.check_dates(view, snapshot).is_ok()
}
