//! Two loaders replace one look-up table again and again, and not always with care, while it is read at new and old snapshots.

use futures::future::{join, try_join3};
use layout::Snapshot;
use peer::{Ack, Error, Peer, id_from_client};

use super::{Line, Reading};
use crate::clients::{PATIENCE, order_at};
use crate::history::History;
use crate::table::pairs;
use crate::world::{Millis, World};

const SITES: &str = "sites";
const QUERY: &str = "SELECT version, count(*), sum(part) FROM sites GROUP BY 1";
const ROWS_A_PART: i64 = 25;
/// With the empty one that they begin from, as many as the trash must keep.
const MOST_VERSIONS: usize = 30;

#[derive(Debug)]
pub struct Version {
    /// What its loader vouched for.
    line: Line,
    was_offered: bool,
    /// The snapshot that its loader was told, and when.
    pub replaced: Option<(Snapshot, Millis)>,
}

async fn send_part(peer: Peer, (name, id): (String, u64), version: i64, part: i64) -> Result<Ack, Error> {
    let draft = Some(peer.table_now(&name).await?)
        .filter(|it| it.id == id_from_client(id))
        .ok_or(Error::UnknownTable(name))?;
    let rows = pairs(&[[version, part]; ROWS_A_PART as usize], &draft);
    peer.append(&draft, rows, Some(("loader".into(), part as u64))).await
}

impl World {
    pub(super) async fn replace_sites(&self, until: Millis) -> Result<(), String> {
        self.change("CREATE LOOKUP TABLE IF NOT EXISTS sites (version BIGINT, part BIGINT)").await?;
        let loader = async || {
            while self.now() < until && self.history.borrow().writers.versions.len() < MOST_VERSIONS {
                self.load_version().await?;
                self.sleep(self.dice.roll(0..4000)).await;
            }
            Ok(())
        };
        let reader = async {
            while self.now() < until {
                self.read(QUERY, self.near_a_replacement().filter(|_| self.dice.one_in(2))).await?;
                self.sleep(self.dice.roll(10..1000)).await;
            }
            Ok(())
        };
        try_join3(loader(), loader(), reader).await.map(drop)
    }

    fn near_a_replacement(&self) -> Option<Snapshot> {
        let versions = &self.history.borrow().writers.versions;
        let (snapshot, _) = self.dice.some(1, versions.iter().filter_map(|it| it.replaced)).pop()?;
        Some(Snapshot(snapshot.0 - self.dice.roll(0..2)))
    }

    /// Every other load has a last part that races with the replacement, and that the loader may or may not have counted.
    async fn load_version(&self) -> Result<(), String> {
        let (awaited, races) = (self.dice.roll(1..3) as i64, self.dice.one_in(2));
        let counted = awaited + i64::from(races && self.dice.one_in(2));
        let place = self.history.borrow().writers.versions.len();
        let line @ [version, rows, _] =
            [place as i64, counted * ROWS_A_PART, (1..=counted).sum::<i64>() * ROWS_A_PART];
        self.history.borrow_mut().writers.versions.push(Version { line, was_offered: false, replaced: None });

        let begin = |peer: Peer| async move { peer.begin_draft(order_at(&peer).await?, SITES).await };
        let draft = self.insist("a draft", begin).await?.map_err(|error| format!("a draft got {error:?}"))?;
        for part in 1..=awaited {
            match self.insist("a part", |peer| send_part(peer, draft.clone(), version, part)).await? {
                Ok(_) => {}
                // Another draft has been begun.
                Err(Error::UnknownTable(_)) => return Ok(()),
                Err(error) => return Err(format!("a part of a draft got {error:?}")),
            }
        }
        self.history.borrow_mut().writers.versions[place].was_offered = true;
        let race = async {
            if races {
                self.sleep(self.dice.scale(100)).await;
                let send = |peer| send_part(peer, draft.clone(), version, awaited + 1);
                let reply = self.request(self.any_peer(), PATIENCE, send).await;
                tracing::info!(version, ?reply, "a part has raced");
            }
        };
        let id = draft.1;
        let replace = |peer: Peer| async move {
            peer.replace(order_at(&peer).await?, SITES, id, Some(rows as u64)).await
        };
        let replace = async {
            self.sleep(self.dice.scale(300)).await;
            (self.insist("a replacement", replace).await, self.now())
        };
        let ((reply, when), ()) = join(replace, race).await;
        tracing::info!(?line, ?reply, when, "a replacement");
        match reply? {
            Ok(at) => self.history.borrow_mut().writers.versions[place].replaced = Some((at, when)),
            Err(Error::BadRequest(_)) => {}
            Err(error) => return Err(format!("a replacement got {error:?}")),
        }
        Ok(())
    }
}

/// Each snapshot has, whole and for good, the one version that was put in place last.
/// A copy of a request that was refused may have had its way, at a snapshot that nobody was told.
pub fn replaced(history: &History) -> Option<String> {
    let (record, versions) = (&history.writers, &history.writers.versions);
    let is_right = |reading: &Reading| match &reading.reply {
        Ok((snapshot, lines)) => {
            let told = || versions.iter().filter_map(|it| Some((it.replaced?, it.line)));
            let last = told().filter(|((at, _), _)| at <= snapshot).max().map(|(_, line)| line);
            let mut untold = versions.iter().filter(|it| it.was_offered && it.replaced.is_none());
            let is_stale = told().any(|((at, when), _)| when < reading.time.start && at > *snapshot);
            let mut answers = record.readings_of(QUERY).filter_map(|it| it.reply.as_ref().ok());
            (lines == last.as_slice() || untold.any(|it| *lines == [it.line]))
                && (reading.named.is_some() || !is_stale)
                && answers.all(|(at, others)| at != snapshot || others == lines)
        }
        Err(_) => false,
    };
    record.readings_of(QUERY).find(|it| !is_right(it)).map(|wrong| format!("{wrong:?} with {versions:?}"))
}
