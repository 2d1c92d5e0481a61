//! A backup that is unpacked over a directory leaves the files that it lacks. The log of a peer that got its vote after the backup
//! would then outrank all the restored ones.
//!
//! So every peer has a voter's files, if only empty ones, and any backup writes over them. A backup of version 2 lacks those, but
//! has the roster. A voter saves that before its log, so a sound roster that is older than the log, and does not name this peer,
//! was put there from outside. That log is set aside, and the peer counts as one that has none.

use std::io;

use format::files;

use super::Seat;
use crate::raft::stored::FILES;
use crate::{Image, StateMachine};

impl<S: StateMachine> Seat<S> {
    /// The image on the disk, unless a restore has left it over. Comes before any roster but the saved one is heard.
    pub(super) async fn image_at_start(&self) -> io::Result<Option<Image<S>>> {
        let (image, me) = (self.own_image().await?, self.link.me());
        let is_left_over = image.as_ref().zip(self.link.roster()).is_some_and(|(image, saved)| {
            saved.index < image.checkpoint.roster().index && !saved.members.contains_key(&me)
        });
        let disk = self.link.host.disk().clone();
        let tidy = move || {
            if is_left_over {
                tracing::warn!("the catalog's log is later than the backup beside it, and is set aside");
                FILES.iter().try_for_each(|name| files::set_aside(&*disk, name))?;
            }
            FILES.iter().for_each(|name| files::hold_place(&*disk, name));
            io::Result::Ok(())
        };
        self.link.host.blocking(tidy).await?;
        if is_left_over { self.own_image().await } else { Ok(image) }
    }
}
