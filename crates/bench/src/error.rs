//! What can stop a run before it has a report.

use std::io;
use std::path::{Path, PathBuf};

use client::{Failure, Unreadable};

use crate::past::Past;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("the cluster did not start; the end of its log:\n{0}")]
    NoCluster(String),
    #[error("{0} is from another version of the generator; load a new cluster")]
    ForeignLedger(PathBuf),
    #[error("cannot create the tables (a loaded cluster can be used again only with its bench.ledger): {0}")]
    Schema(Failure),
    #[error("no more rows can be loaded while earlier appends are unacknowledged")]
    InDoubt,
    #[error("cannot meet the other machines at {place}: {cause}")]
    NoMeeting { place: String, cause: io::Error },
    #[error("machine 0 is gone, or has turned this one away; see what it printed")]
    LeaderGone,
    #[error("--machine and --bystanders must be below --machines")]
    NoSuchMachine,
    #[error("the mix has no query or class named {0}")]
    UnknownQuery(String),
    #[error("slow disks and links need a cluster from `dev --drag`; with any other, use `--slow frozen`")]
    NoDrag,
    #[error("--distant needs a cluster from `dev --drag` or `host --drag`")]
    NoDistance,
    #[error(
        "--feed-switches and --feed-speed need `--load feed`; --small-rows and --more-rows need a load in bulk"
    )]
    WrongLoad,
    #[error("this cluster has rows {0}; another load or a longer --span needs a new one")]
    OtherPast(Past),
    #[error("cannot read the processor time of the process {pid}: {cause}")]
    NoClock { pid: i32, cause: io::Error },
    #[error("interrupted")]
    Interrupted,
}

impl From<Unreadable> for Error {
    fn from(Unreadable { path, cause }: Unreadable) -> Self {
        Self::File { path, cause }
    }
}

/// Names the file that an error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::File { path: path.into(), cause: cause.into() })
    }
}
