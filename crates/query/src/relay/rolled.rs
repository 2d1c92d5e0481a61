//! Reads a rollup for what it covers, and the stripes for the rest.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use catalog::View;
use layout::GroupId;

use super::sought::{Stripes, in_waves};
use super::{Relay, Sought, Wanted};
use crate::error::Failure;
use crate::merge::Gathered;
use crate::rollups::Cover;

impl Relay<'_> {
    /// If a rollup cannot be read, it begins again without that one.
    pub(super) async fn read(&self, view: &View, sought: &Sought) -> Result<Gathered, Failure> {
        let mut unreadable = Vec::new();
        while let Some(cover) = Cover::best(self, view, sought, &unreadable).await {
            let known = unreadable.len();
            let read = async { cover.read(self).await.inspect_err(|_| unreadable.push(cover.rollup())) };
            match tokio::try_join!(read, self.scan_waves(view, rest(sought, &cover))) {
                Ok((mut gathered, rest)) => return gathered.add(rest, self.node).await.map(|()| gathered),
                Err(failure) if failure.ends_the_query() || unreadable.len() == known => return Err(failure),
                Err(_) => {}
            }
        }
        self.scan_waves(view, sought.waves()).await
    }

    /// Once rows are lost, the later waves are only searched for more of those.
    async fn scan_waves(&self, view: &View, waves: Stripes<'_, Vec<Wanted>>) -> Result<Gathered, Failure> {
        let mut gathered = Gathered::default();
        for wave in waves {
            if gathered.lost.is_empty() {
                gathered.add(self.scan(view, wave).await?, self.node).await?;
                self.is_under_way.store(true, Relaxed);
            } else {
                gathered.lost.extend(self.census_of_wave(view, &wave).await?);
            }
        }
        Ok(gathered)
    }
}

/// What `cover` leaves to the stripes.
fn rest<'a>(sought: &'a Sought, cover: &'a Cover) -> Stripes<'a, Vec<Wanted>> {
    let arrange = |wave: Vec<Wanted>| {
        let mut by_group: BTreeMap<GroupId, Vec<Wanted>> = BTreeMap::new();
        wave.into_iter().for_each(|stripe| by_group.entry(stripe.group).or_default().push(stripe));
        by_group.values_mut().for_each(|stripes| Wanted::leave_few_to_tasks(stripes));
        by_group.into_values().flatten().collect()
    };
    let stripes = sought.iter(|stretch| cover.has_all_of(stretch));
    Box::new(in_waves(stripes.filter_map(|stripe| cover.rest_of(&stripe)), sought.wave).map(arrange))
}
