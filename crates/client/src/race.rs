//! The attempts of one request, from the first until one settles it.
//!
//! A silent peer's attempt is left running beside the new one, and the first to finish wins. Dropping it
//! would starve every request whenever the whole machine is slow. If the silence ends within a moment it was only a
//! crowded core, which a copy of the work would crowd more, and the new attempt is withdrawn.
//!
//! A statement may itself be what silences its peers. So after a silence it goes only to a peer that has just answered a
//! ping, and if that one falls silent too, it counts as lost.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::{BoxFuture, select_all};
use tokio::time::{Instant, sleep_until};

use crate::retry::Retries;
use crate::transport::Request;
use crate::{Client, Failure, PING, SQL};

/// How many attempts of one request may run at once.
const RACING_ATTEMPTS: usize = 3;

/// What one request went through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempts {
    pub made: u32,
    /// Answered with 429 or a 5xx status.
    pub refused: u32,
    /// The peer whose reply settled it.
    pub last_heard: usize,
}

pub(crate) struct Race<'a> {
    client: &'a Client,
    request: &'a Request,
    retries: Retries<'a>,
    began: Instant,
    /// Oldest first, each with its peer.
    running: VecDeque<(usize, BoxFuture<'a, Result<Bytes, Failure>>)>,
    /// The peer of the latest attempt, and when that began.
    newest: (usize, Instant),
    /// When the next attempt begins, once one has been decided on.
    next: Option<Instant>,
    /// Peers that are not asked again until all have been.
    tried: BTreeSet<usize>,
    /// Set once the peer of the latest attempt has answered its ping.
    was_awake: Arc<OnceLock<()>>,
    /// Peers that went away while they had the request.
    lost: BTreeSet<usize>,
    /// What the cluster last said. It tells a person more than that some other peer is dead.
    refusal: Option<Failure>,
    pub attempts: Attempts,
}

enum Event {
    Ended { index: usize, reply: Result<Bytes, Failure> },
    NextIsDue,
    OldestWoke,
    AllSilent,
}

impl<'a> Race<'a> {
    pub fn new(client: &'a Client, request: &'a Request) -> Race<'a> {
        let began = Instant::now();
        Race {
            client,
            request,
            retries: Retries::new(client.policy, &client.budget, client.peers()),
            began,
            running: VecDeque::new(),
            newest: (client.home, began),
            next: None,
            tried: BTreeSet::new(),
            was_awake: Arc::default(),
            lost: BTreeSet::new(),
            refusal: None,
            attempts: Attempts::default(),
        }
    }

    pub async fn run(&mut self) -> Result<Bytes, Failure> {
        self.attempt(self.client.home);
        loop {
            match self.event().await {
                Event::Ended { index, reply: Err(failure) } if failure.may_pass() => {
                    self.fail(index, failure)?
                }
                Event::Ended { index, reply } => {
                    self.attempts.last_heard = self.running[index].0;
                    return reply;
                }
                Event::NextIsDue => {
                    let peer = self.other_peer();
                    self.attempt(peer);
                }
                Event::OldestWoke => self.running.truncate(1),
                Event::AllSilent => {
                    if self.was_awake.get().is_some()
                        && self.running.iter().any(|(peer, _)| *peer == self.newest.0)
                    {
                        self.lose(self.newest.0, &Failure::TimedOut(self.client.policy.silence))?;
                    }
                    self.next = Some(Instant::now() + self.retries.after_silence());
                }
            }
        }
    }

    async fn event(&mut self) -> Event {
        let (transport, (newest, newest_began)) = (&self.client.transport, self.newest);
        let asked: Vec<usize> = self.running.iter().map(|(peer, _)| *peer).collect();
        let is_copy = asked.len() > 1 && asked.contains(&newest);
        let may_add = self.next.is_none() && asked.len() < transport.peers();
        let longest_silence = self.retries.longest_silence(self.began.elapsed());
        let moment_ends = newest_began + self.retries.withdrawn_within();
        let ended = async { select_all(self.running.iter_mut().map(|(_, attempt)| attempt)).await };
        let woke = async { transport.heard_between(asked[0], newest_began, moment_ends).await };
        // A timer takes a millisecond even if its time has come.
        let due = async {
            if let Some(next) = self.next.filter(|next| *next > Instant::now()) {
                sleep_until(next).await;
            }
        };
        tokio::select! {
            biased;
            (reply, index, _) = ended, if !asked.is_empty() => Event::Ended { index, reply },
            () = due, if self.next.is_some() => Event::NextIsDue,
            () = woke, if is_copy => Event::OldestWoke,
            () = transport.silence_of_all(&asked, longest_silence), if may_add => Event::AllSilent,
        }
    }

    fn attempt(&mut self, peer: usize) {
        if self.running.len() == RACING_ATTEMPTS {
            self.running.pop_front();
        }
        let (transport, request) = (&self.client.transport, self.request);
        let is_wary =
            request.path == SQL && !self.running.is_empty() && self.client.policy.most_losses < usize::MAX;
        self.was_awake = Arc::default();
        let was_awake = self.was_awake.clone();
        let attempt = async move {
            if is_wary && transport.send(peer, &Request::get(PING)).await.is_ok() {
                _ = was_awake.set(());
            }
            transport.send(peer, request).await
        };
        self.running.push_back((peer, Box::pin(attempt)));
        self.tried.insert(peer);
        (self.newest, self.next) = ((peer, Instant::now()), None);
        self.attempts.made += 1;
    }

    /// Decides on the next attempt, or gives the failure with which the request ends.
    fn fail(&mut self, index: usize, failure: Failure) -> Result<(), Failure> {
        let (peer, _) = self.running.remove(index).expect("the attempt was running");
        if matches!(failure, Failure::Refused { .. }) {
            self.attempts.refused += 1;
            self.refusal = Some(failure.clone());
        }
        if self.request.path == SQL && matches!(failure, Failure::Unreachable { connected: true, .. }) {
            self.lose(peer, &failure)?;
        }
        if self.next.is_some() || (peer != self.newest.0 && !self.running.is_empty()) {
            return Ok(());
        }
        match self.retries.after_failure(&failure, self.began.elapsed()) {
            Some(pause) => self.next = Some(Instant::now() + pause),
            // Nobody has answered yet, and a silent peer still may.
            None if self.refusal.is_none() && !self.running.is_empty() => {}
            None => return Err(self.refusal.take().unwrap_or(failure)),
        }
        Ok(())
    }

    fn lose(&mut self, peer: usize, how: &Failure) -> Result<(), Failure> {
        self.lost.insert(peer);
        if self.lost.len() >= self.client.policy.most_losses {
            return Err(Failure::Suspect { losses: self.lost.len(), last: how.clone().into() });
        }
        Ok(())
    }

    /// At random, so that a failed peer's clients do not all land on its neighbour.
    fn other_peer(&mut self) -> usize {
        let peers = self.client.peers();
        if self.tried.len() == peers {
            self.tried = self.running.iter().map(|(peer, _)| *peer).collect();
        }
        let mut draws = std::iter::repeat_with(|| rand::random_range(0..peers));
        draws.find(|peer| !self.tried.contains(peer)).expect("the draws have no end")
    }
}
