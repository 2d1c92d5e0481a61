//! A model of returning voters: Raft cut down to votes and logs, with restarts that may lose any part of a
//! disk, and with `rejoin`'s ways back, a message at a time.
//!
//! Candidates and leaders keep counting a vote or an acknowledgement after its sender has forgotten it, which
//! is where the danger lies. Any message may be withheld for any time, so every partition is among the runs.
//! The voters do not change here.

mod tests;

use stateright::{Model, Property};

use super::fence::MARGIN;

/// A term and its leader, ordered as openraft orders them.
type Vote = (u8, u8);
/// An entry is known by its leader and its place.
type Log = Vec<Vote>;
type LogId = (Vote, usize);
/// One bit for each peer.
type Peers = u16;

fn last(log: &Log) -> LogId {
    (log.last().copied().unwrap_or_default(), log.len())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    JustResumes,
    SkipsBarrier,
    ForgetsVote,
    /// Goes on with one reply fewer than a quorum.
    SurveysTooFew,
    SkipsFence,
    FencesOneTermHigher,
    PreVoteLeavesNoTerm,
}

/// What a returning voter has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replies {
    from: Peers,
    best: LogId,
    highest: Vote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate {
        backers: Peers,
    },
    /// With those who have acknowledged its whole log.
    Leader {
        matched: Peers,
    },
    Surveying(Replies),
    Fencing {
        term: u8,
        surveyed: Peers,
        replies: Replies,
    },
    AwaitingBarrier(LogId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Peer {
    vote: Vote,
    /// A term promised to a fence while it was out of Raft.
    promised: u8,
    /// The highest term that it ever stored. A candidate may still count a pre-vote from then.
    reached: u8,
    log: Log,
    role: Role,
    /// Its disk went back, and it still counts against the losses that are allowed.
    impaired: bool,
}

impl Peer {
    fn runs(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Candidate { .. } | Role::Leader { .. })
    }

    fn follow(&mut self, vote: Vote) {
        (self.vote, self.role, self.reached) = (vote, Role::Follower, self.reached.max(vote.0));
    }

    fn promise(&mut self, term: u8) {
        if !self.runs() {
            self.promised = self.promised.max(term);
        } else if self.vote.0 < term {
            self.follow((term, 0));
        }
    }

    fn reply(&self, index: usize, replies: &mut Replies) {
        replies.from |= 1 << index;
        replies.best = replies.best.max(last(&self.log));
        replies.highest = replies.highest.max(self.vote);
    }

    fn has_replies_of_others(&self) -> bool {
        match self.role {
            Role::Surveying(replies) => replies.from.count_ones() > 1,
            _ => matches!(self.role, Role::Fencing { .. }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    peers: Vec<Peer>,
    restarts: u8,
    campaigns: u8,
    committed: Log,
    overwritten: bool,
}

impl World {
    fn those(&self, test: impl Fn(&Peer) -> bool) -> Peers {
        self.peers.iter().enumerate().map(|(index, peer)| Peers::from(test(peer)) << index).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Win(usize),
    /// The first peer's next message to the second, whatever its role calls for.
    Call(usize, usize),
    /// The second peer learns the first one's term, from a pre-vote or a refusal.
    TellTerm(usize, usize),
    AskBarrier(usize, usize),
    Fence(usize),
    /// The first peer copies the second one's log, which may be any that goes far enough.
    Copy(usize, usize),
    /// With how many entries the disk goes back to, if it does.
    Restart(usize, Option<usize>),
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
struct Rejoining {
    voters: usize,
    /// How many it takes to commit, to elect, to survey and to fence.
    quorum: usize,
    /// How many disks may be bad at a time.
    bad_disks: usize,
    /// Whether bad disks are kept out of a survey's quorum, as no voter could do. See `tests::FIVE`.
    spared: bool,
    /// Whether peer 0 leads at the start, with one entry on every disk.
    led: bool,
    /// Whether it also has a client's entry that it has sent to nobody yet.
    proposed: bool,
    /// Who may stand, how often in all if that is limited, and up to which term.
    candidates: Peers,
    campaigns: Option<u8>,
    terms: u8,
    entries: usize,
    /// Who may restart, and how often in all.
    restarting: Peers,
    restarts: u8,
    bug: Option<Bug>,
}

impl Rejoining {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn is_quorum(&self, peers: Peers) -> bool {
        peers.count_ones() as usize >= self.quorum
    }

    fn may_go_on_with(&self, peers: Peers) -> bool {
        peers.count_ones() as usize + usize::from(self.has(Bug::SurveysTooFew)) >= self.quorum
    }

    fn append(&self, leader: &mut Peer) -> Option<LogId> {
        leader.role = Role::Leader { matched: 0 };
        leader.log.push(leader.vote);
        (leader.log.len() <= self.entries).then(|| last(&leader.log))
    }

    fn campaign(&self, world: &mut World, index: usize) -> Option<()> {
        let term = world.peers[index].vote.0;
        let pre_voted = self.is_quorum(world.those(|peer| peer.reached >= term));
        (term < self.terms && (pre_voted || self.has(Bug::PreVoteLeavesNoTerm))).then_some(())?;
        world.campaigns += u8::from(self.campaigns.is_some());
        world.peers[index].follow((term + 1, index as u8));
        world.peers[index].role = Role::Candidate { backers: 1 << index };
        Some(())
    }

    fn call(&self, world: &mut World, from: usize, to: usize) -> Option<()> {
        let [caller, callee] = world.peers.get_disjoint_mut([from, to]).ok()?;
        let obeys = callee.runs() && callee.vote <= caller.vote;
        match &mut caller.role {
            Role::Candidate { backers } if obeys && last(&callee.log) <= last(&caller.log) => {
                *backers |= 1 << to;
                callee.follow(caller.vote);
            }
            Role::Leader { matched } if obeys => {
                callee.follow(caller.vote);
                if !callee.log.starts_with(&caller.log) {
                    callee.log = caller.log.clone();
                }
                *matched |= 1 << from | 1 << to;
                if self.is_quorum(*matched) {
                    if caller.log.starts_with(&world.committed) {
                        world.committed = caller.log.clone();
                    }
                    world.overwritten |= !world.committed.starts_with(&caller.log);
                }
            }
            Role::Surveying(replies) if replies.from & 1 << to == 0 => callee.reply(to, replies),
            Role::Fencing { term, surveyed, replies } if *surveyed & !replies.from & 1 << to != 0 => {
                callee.promise(*term);
                callee.reply(to, replies);
            }
            _ => return None,
        }
        Some(())
    }

    fn fence(&self, peer: &mut Peer, index: usize) -> Option<()> {
        let Role::Surveying(Replies { from: surveyed, highest, .. }) = peer.role else { return None };
        (self.may_go_on_with(surveyed) && (surveyed.count_ones() as usize) < self.voters).then_some(())?;
        let term = highest.0 + if self.has(Bug::FencesOneTermHigher) { 1 } else { MARGIN as u8 };
        let mut replies = Replies::default();
        peer.promise(term);
        peer.reply(index, &mut replies);
        peer.role = Role::Fencing { term, surveyed, replies };
        Some(())
    }

    /// If `peer` may copy a log now, how far that must go, and the least vote that it must take.
    fn permit(&self, world: &World, peer: usize) -> Option<(LogId, Vote)> {
        let replies = match world.peers[peer].role {
            Role::Surveying(replies) if replies.from.count_ones() as usize == self.voters => replies,
            Role::Surveying(replies) if self.has(Bug::SkipsFence) => replies,
            Role::Fencing { replies, .. } => replies,
            Role::AwaitingBarrier((vote, length)) => {
                let passed = world.committed.get(length - 1) == Some(&vote);
                return (passed || self.has(Bug::SkipsBarrier)).then_some(((vote, length), (0, 0)));
            }
            _ => return None,
        };
        let unsound = world.those(|it| self.spared && it.impaired);
        self.may_go_on_with(replies.from & !unsound).then_some((replies.best, replies.highest))
    }

    fn copy(&self, world: &mut World, index: usize, source: usize) -> Option<()> {
        let (at_least, highest) = self.permit(world, index)?;
        let Peer { vote, log, .. } =
            Some(world.peers[source].clone()).filter(|it| last(&it.log) >= at_least)?;
        let peer = &mut world.peers[index];
        let vote = vote.max(highest).max((std::mem::take(&mut peer.promised), 0));
        peer.follow(if self.has(Bug::ForgetsVote) { last(&log).0 } else { vote });
        peer.log = log;
        // The limit on losses holds over the whole of a survey, not only at each instant.
        if !world.peers.iter().any(Peer::has_replies_of_others) {
            world.peers.iter_mut().filter(|it| it.runs()).for_each(|it| it.impaired = false);
        }
        Some(())
    }

    fn restart(&self, world: &mut World, index: usize, back_to: Option<usize>) -> Option<()> {
        let (peer, mut replies) = (&mut world.peers[index], Replies::default());
        if let Some(length) = back_to {
            peer.log.truncate(length);
            (peer.vote, peer.promised, peer.impaired) = (last(&peer.log).0, 0, true);
        }
        peer.reply(index, &mut replies);
        peer.role = if self.has(Bug::JustResumes) { Role::Follower } else { Role::Surveying(replies) };
        world.restarts += 1;
        let bad_disks = world.those(|peer| peer.impaired).count_ones() as usize;
        // A disk counts until its voter is back in Raft.
        world.peers[index].impaired &= !self.has(Bug::JustResumes);
        (bad_disks <= self.bad_disks).then_some(())
    }
}

impl Model for Rejoining {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let term = u8::from(self.led);
        let (vote, log) = ((term, 0), vec![(term, 0); term.into()]);
        let peer = Peer { vote, promised: 0, reached: term, log, role: Role::Follower, impaired: false };
        let (mut peers, committed) = (vec![peer.clone(); self.voters], peer.log);
        if self.led {
            peers[0].role = Role::Leader { matched: 0 };
            peers[0].log.extend(self.proposed.then_some(vote));
        }
        vec![World { peers, restarts: 0, campaigns: 0, committed, overwritten: false }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for (index, peer) in world.peers.iter().enumerate() {
            let others = || world.peers.iter().enumerate().filter(|&(other, _)| other != index);
            if peer.role != Role::Follower {
                actions.extend(others().map(|(to, _)| Action::Call(index, to)));
            }
            if matches!(peer.role, Role::Candidate { backers } if self.is_quorum(backers)) {
                actions.push(Action::Win(index));
            }
            if !peer.runs() {
                let leaders = others().filter(|(_, other)| matches!(other.role, Role::Leader { .. }));
                actions.extend(leaders.map(|(leader, _)| Action::AskBarrier(index, leader)));
                actions.push(Action::Fence(index));
                if self.permit(world, index).is_some() {
                    actions.extend((0..self.voters).map(|source| Action::Copy(index, source)));
                }
            } else if self.candidates & 1 << index != 0 && Some(world.campaigns) != self.campaigns {
                let behind = others().filter(|(_, other)| other.runs() && other.vote.0 < peer.vote.0);
                actions.extend(behind.map(|(to, _)| Action::TellTerm(index, to)));
                actions.push(Action::Campaign(index));
            }
            if self.restarting & 1 << index != 0 && world.restarts < self.restarts {
                let disks = (0..=peer.log.len()).map(Some).chain([None]);
                actions.extend(disks.map(|back_to| Action::Restart(index, back_to)));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Campaign(index) => self.campaign(&mut world, index)?,
            Action::Win(index) => _ = self.append(&mut world.peers[index])?,
            Action::Call(from, to) => self.call(&mut world, from, to)?,
            Action::TellTerm(from, to) => {
                let term = world.peers[from].vote.0;
                world.peers[to].promise(term);
            }
            Action::AskBarrier(peer, leader) => {
                let barrier = self.append(&mut world.peers[leader])?;
                world.peers[peer].role = Role::AwaitingBarrier(barrier);
            }
            Action::Fence(index) => self.fence(&mut world.peers[index], index)?,
            Action::Copy(peer, source) => self.copy(&mut world, peer, source)?,
            Action::Restart(peer, back_to) => self.restart(&mut world, peer, back_to)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("commits stay", |_, world| !world.overwritten),
            Property::<Self>::sometimes("all come back and commit", |model, world| {
                world.restarts == model.restarts
                    && world.committed.len() > 1
                    && world.peers.iter().all(Peer::runs)
            }),
        ]
    }
}
