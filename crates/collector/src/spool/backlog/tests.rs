//! Runs a backlog and its routes against a model of the disk, its copies and the catalog, with a crash at every point of each script.

use std::collections::{BTreeMap, BTreeSet};

use peer::Note;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestError, TestRng, TestRunner};

use super::*;
use crate::spool::Opened;
use crate::spool::route::{Append, Claim, Fate, Found, Route, Search};

const PATIENCE: Duration = Duration::from_millis(1500);
/// The usual series are below it.
const FIRST_DRAWN: u64 = 1000;
/// In a file, in the place of a record.
const DAMAGED: u32 = 0;

#[derive(Clone, Default)]
struct Disk {
    /// Each chunk is one record, which is a number.
    files: BTreeMap<Name, Vec<u32>>,
    left_at: Option<Name>,
}

/// With its rows, and the token of a claim.
type Attempt = (Append, Vec<u32>, u64);

#[derive(Clone, Copy, Debug)]
enum Step {
    Hear {
        is_heavy: bool,
    },
    Tick,
    /// Reads the note, and sends a claim.
    Claim,
    CommitClaim,
    BeginChore,
    /// A chore that fails may have had its effect.
    EndChore {
        has_effect: bool,
        succeeds: bool,
    },
    Send,
    /// The latest attempt reaches the catalog.
    Commit {
        is_answered: bool,
    },
    /// So does a copy of an earlier one, perhaps of an earlier run.
    Straggler(usize),
    SendInherited,
    CommitInherited,
    Crash,
    /// In order, if all is committed.
    Stop,
    CopyDisk,
    /// Each pair of bits is for a file, which the copy has whole, has with a damaged record, has without its last one, or lacks.
    CopyPart(u16),
    /// With a crash. The disk that goes becomes a copy, and the first copy is an empty disk.
    PutBack(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Planted {
    Nothing,
    /// A batch takes further chunks after it was sent.
    StaysOpen,
    /// A run that cannot ask goes on from the names that its disk has.
    TrustsItsDisk,
    /// A run sends the files that it finds under a series of its own.
    RenamesInherited,
    /// A run goes on with the count of one that has crashed.
    SharesACount,
    /// A file passes for stored if its first record is.
    TakesAPartForAll,
    /// A claim counts though its sequence was taken.
    LosesARace,
    /// A process sends inherited files under the number of their run.
    SharesARun,
    /// A count passes the records that a disk lacks.
    JumpsAGap,
    /// A route that fills a gap goes on over what is stored after it.
    OverrunsAGap,
}

struct World {
    planted: Planted,
    now: Instant,
    heard: u32,
    /// Every series that is drawn is another.
    drawn: u64,
    latest: BTreeMap<u64, Attempt>,
    stored: Vec<u32>,
    attempts: Vec<Attempt>,
    /// For a companion, by the process and the attempt that have kept them.
    counts: BTreeMap<(u64, Name), Vec<u32>>,
    disk: Disk,
    copies: Vec<Disk>,
    /// The records that must be stored in the end.
    promised: BTreeSet<u32>,
    backlog: Backlog<u32>,
    chore: Option<Chore<u32>>,
    run: Run,
}

/// The rest of what a crash ends.
#[derive(Default)]
struct Run {
    process: u64,
    claim: Option<(Attempt, Route)>,
    route: Option<Route>,
    sent: Option<(Attempt, Route)>,
    /// Whether that has the end of its batch.
    is_last_sent: bool,
    inherited: BTreeSet<Name>,
    /// With the series and the run that it is for.
    taken_over: Option<((u64, usize), Route)>,
    sent_inherited: Option<(Attempt, Route)>,
}

fn records(chunks: &[Chunk<u32>]) -> impl Iterator<Item = u32> {
    chunks.iter().map(|chunk| chunk.parcel)
}

impl World {
    fn new(planted: Planted) -> Self {
        let (heard, latest, stored, attempts, counts, disk, promised, chore, run) = Default::default();
        let (now, backlog, copies) = (Instant::now(), Backlog::new(PATIENCE), vec![Disk::default()]);
        let drawn = FIRST_DRAWN;
        Self {
            planted,
            now,
            heard,
            drawn,
            latest,
            stored,
            attempts,
            counts,
            disk,
            copies,
            promised,
            backlog,
            chore,
            run,
        }
    }

    fn draw(&mut self) -> u64 {
        self.drawn += 1;
        self.drawn
    }

    /// `false` if its sequence is stale.
    fn commit(&mut self, attempt: &Attempt) -> bool {
        let (Append { name, .. }, rows, token) = attempt;
        match self.latest.get(&name.series) {
            Some(latest) if latest.0.name >= *name => {
                (latest.0.name, &latest.1, latest.2) == (*name, rows, *token)
            }
            _ => {
                self.latest.insert(name.series, attempt.clone());
                self.stored.extend(rows);
                true
            }
        }
    }

    fn note(&self, series: u64) -> Note {
        self.latest.get(&series).map(|latest| latest.0.note).unwrap_or_default()
    }

    /// Before each of its appends, the latest attempt of that series may overtake it.
    fn take_over(&mut self, first: Name, records: usize) -> Option<Route> {
        if self.planted == Planted::SharesARun && first.series > FIRST_DRAWN {
            let Claim { append, .. } = Claim::new(first.series, self.note(first.series), None)?;
            let (route, start) = (Route::drawn(first.series), Name { sequence: 1, ..first });
            return Some(match append.name.sequence - 1 {
                0 => route,
                stored => route.append(start, stored).1,
            });
        }
        let mut search = Search::new(first, records as u64);
        loop {
            match search.read(self.note(search.series)) {
                Found::AllStored => return None,
                Found::Sequel => {}
                Found::MustEnd(append) => _ = self.race(append),
                Found::Unclaimed(Claim { append, route }) if self.race(append) => return Some(route),
                Found::Unclaimed(_) => {}
            }
        }
    }

    fn leads_to(&self, route: &Route, first: Name) -> bool {
        match self.planted {
            Planted::JumpsAGap => route.may_skip_to(first),
            Planted::OverrunsAGap => route.leads_to(first) || !route.may_skip_to(first),
            _ => route.leads_to(first),
        }
    }

    fn race(&mut self, append: Append) -> bool {
        let rival = self.attempts.iter().rfind(|it| it.0.name.series == append.name.series).cloned();
        if let Some(rival) = rival.filter(|_| self.heard.is_multiple_of(2)) {
            self.commit(&rival);
        }
        let attempt = (append, Vec::new(), self.draw());
        self.commit(&attempt)
    }

    fn is_committed(&mut self, attempt: Name) -> bool {
        loop {
            match Fate::of(attempt, self.note(attempt.series)) {
                Fate::Committed | Fate::Unknown => return true,
                Fate::Never => return false,
                Fate::MustEnd(append) => _ = self.race(append),
            }
        }
    }

    /// `None` if all these `records` are stored.
    fn attempt(&mut self, route: &Route, first: Name, records: &[u32]) -> Option<(Attempt, Route)> {
        let stored = route.stored_from(first) as usize;
        if stored >= records.len() || stored > 0 && self.planted == Planted::TakesAPartForAll {
            return None;
        }
        let all = records.len() as u64;
        let reach = if self.planted == Planted::OverrunsAGap { all } else { route.reach(first, all) };
        let (append, then) = route.append(first, reach);
        let attempt = (append, records[stored..reach as usize].to_vec(), 0);
        self.attempts.push(attempt.clone());
        self.counts.insert((self.run.process, append.name), attempt.1.clone());
        Some((attempt, then))
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Hear { is_heavy } => {
                self.heard += 1;
                let weight = if is_heavy { BATCH_WEIGHT / 2 } else { 1 };
                self.backlog.push(Chunk {
                    since: self.now,
                    records: 1,
                    bytes: weight / 4,
                    weight,
                    parcel: self.heard,
                });
            }
            Step::Tick => self.now += PATIENCE,
            Step::Claim => self.claim(),
            Step::CommitClaim => self.commit_claim(),
            Step::BeginChore if self.chore.is_none() => {
                let series = self.draw();
                self.chore = self.backlog.chore(self.now, series);
            }
            Step::EndChore { has_effect, succeeds } => self.end_chore(has_effect || succeeds, succeeds),
            Step::Send => self.send(),
            Step::Commit { is_answered } => {
                let Some((attempt, then)) = self.run.sent.take() else { return };
                if !self.commit(&attempt) {
                    self.run.route = None;
                } else if is_answered {
                    self.run.route = Some(then);
                    if self.run.is_last_sent {
                        self.committed();
                    }
                }
            }
            Step::Straggler(which) if !self.attempts.is_empty() => {
                self.commit(&self.attempts[which % self.attempts.len()].clone());
            }
            Step::SendInherited => self.send_inherited(),
            Step::CommitInherited => {
                let Some((attempt, then)) = self.run.sent_inherited.take() else { return };
                let is_committed = self.commit(&attempt);
                self.run.taken_over =
                    self.run.taken_over.take().filter(|_| is_committed).map(|it| (it.0, then));
                if is_committed && self.ends_its_file(&attempt) {
                    self.remove_inherited();
                }
            }
            Step::Crash => self.restart(),
            Step::Stop => {
                self.disk.left_at = self.backlog.end().or(self.disk.left_at);
                self.restart();
            }
            Step::CopyDisk => self.copies.push(self.disk.clone()),
            Step::CopyPart(mut flaws) => {
                let mut copy = self.disk.clone();
                copy.files.retain(|_, file| {
                    flaws = flaws.rotate_right(2);
                    file.truncate(file.len().saturating_sub(usize::from(flaws & 3 == 2)));
                    if let Some(record) = file.iter_mut().rev().nth(1).filter(|_| flaws & 3 == 1) {
                        *record = DAMAGED;
                    }
                    flaws & 3 != 3
                });
                self.copies.push(copy);
            }
            Step::PutBack(which) => {
                self.end_chore(true, false);
                let copy = self.copies[which % self.copies.len()].clone();
                self.copies.push(std::mem::replace(&mut self.disk, copy));
                self.restart();
            }
            Step::BeginChore | Step::Straggler(_) => {}
        }
    }

    /// Unlike a listener, it does so even while files of the series wait.
    fn claim(&mut self) {
        if self.backlog.is_named() {
            return;
        }
        let with_room = |series| {
            let Claim { append, .. } = Claim::new(series, self.note(series), None)?;
            let left_at =
                if self.planted == Planted::SharesACount { Some(append.name) } else { self.disk.left_at };
            Claim::new(series, self.note(series), left_at)
        };
        let Claim { append, route } = (0..FIRST_DRAWN).find_map(with_room).unwrap();
        let attempt = (append, Vec::new(), self.draw());
        self.attempts.push(attempt.clone());
        self.run.claim = Some((attempt, route));
    }

    fn commit_claim(&mut self) {
        if let Some((attempt, route)) = self.run.claim.take()
            && (self.commit(&attempt) || self.planted == Planted::LosesARace)
            && self.backlog.offer(route.next()) == route.next()
        {
            self.run.route = Some(route);
        }
    }

    fn ask_for_name(&mut self) {
        self.claim();
        self.commit_claim();
    }

    fn end_chore(&mut self, has_effect: bool, succeeds: bool) {
        match self.chore.take() {
            Some(Chore::Write(name, batch)) if has_effect => {
                let file = self.disk.files.entry(name).or_default();
                file.truncate(batch.length as usize);
                // A write that fails is torn.
                file.extend(records(&batch.unwritten).take(batch.unwritten.len() - usize::from(!succeeds)));
                if succeeds {
                    self.promised.extend(records(&self.backlog.written(&batch, file.len() as u64)));
                }
            }
            Some(Chore::Remove(name)) => {
                self.disk.files.retain(|&it, _| it != name || !has_effect);
                self.backlog.tidied();
            }
            _ => {}
        }
    }

    fn send(&mut self) {
        let Some((name, batch)) = self.backlog.send() else { return };
        self.backlog.batches[0].is_closed &= self.planted != Planted::StaysOpen;
        let written = self.disk.files.get(&name).into_iter().flatten().take(batch.length as usize);
        let all = Vec::from_iter(written.copied().chain(records(&batch.unwritten)));
        if name.sequence == 1 && self.run.route.is_none() && !self.latest.contains_key(&name.series) {
            self.run.route = Some(Route::drawn(name.series));
        }
        let known = self.run.route.take().filter(|route| self.leads_to(route, name));
        self.run.route = known.or_else(|| self.take_over(name, all.len()));
        self.run.sent = self.run.route.clone().and_then(|route| self.attempt(&route, name, &all));
        self.run.is_last_sent =
            self.run.sent.as_ref().is_some_and(|(attempt, _)| attempt.1.last() == all.last());
        if self.run.sent.is_none() {
            self.committed();
        }
    }

    fn committed(&mut self) {
        self.backlog.batches[0].is_closed = true;
        self.promised.extend(records(&self.backlog.committed()));
    }

    fn send_inherited(&mut self) {
        let Some(&name) = self.run.inherited.first() else { return };
        let own = if self.planted == Planted::RenamesInherited { self.run.process } else { 0 };
        let series = name.series + (own << 32);
        let (first, file) = (Name { series, ..name }, self.disk.files[&name].clone());
        let run = (series, name.run());
        let sound = (0..).zip(&file).filter(|it| *it.1 != DAMAGED);
        let chunks = sound.map(|(before, _)| Opened { before, records: 1, content: Vec::new() }).collect();
        self.run.sent_inherited = None;
        for (part, span, _) in Opened::parts(first, chunks) {
            let records = &file[(part.sequence - first.sequence) as usize..][..span as usize];
            let known = self.run.taken_over.take().filter(|it| it.0 == run).map(|it| it.1);
            let route = known
                .filter(|route| self.leads_to(route, part))
                .or_else(|| self.take_over(part, records.len()));
            self.run.sent_inherited = route.as_ref().and_then(|route| self.attempt(route, part, records));
            self.run.taken_over = route.map(|route| (run, route));
            if self.run.sent_inherited.is_some() {
                return;
            }
        }
        self.remove_inherited();
    }

    fn ends_its_file(&self, (_, rows, _): &Attempt) -> bool {
        self.run.inherited.first().is_some_and(|name| self.disk.files[name].last() == rows.last())
    }

    fn remove_inherited(&mut self) {
        self.disk.files.remove(&self.run.inherited.pop_first().unwrap());
    }

    fn restart(&mut self) {
        self.end_chore(true, false);
        self.backlog = Backlog::new(PATIENCE);
        self.run = Run {
            process: self.draw(),
            inherited: self.disk.files.keys().copied().collect(),
            ..Run::default()
        };
        if self.planted == Planted::TrustsItsDisk {
            let last = self.disk.files.last_key_value().filter(|(_, file)| !file.is_empty());
            self.backlog.first =
                last.map(|(&last, file)| Name { sequence: last.sequence + file.len() as u64, ..last });
        }
    }

    fn store_all(&mut self) {
        self.ask_for_name();
        while !self.backlog.is_empty() || !self.run.inherited.is_empty() {
            [Step::SendInherited, Step::CommitInherited, Step::Send, Step::Commit { is_answered: true }]
                .into_iter()
                .for_each(|step| self.take(step));
            self.do_all_chores();
        }
    }

    fn do_all_chores(&mut self) {
        loop {
            self.end_chore(true, true);
            self.take(Step::BeginChore);
            if self.chore.is_none() {
                return;
            }
        }
    }

    /// Lets all settle, runs on every copy of the disk, and says which promise is broken.
    fn finish(mut self) -> Result<(), &'static str> {
        self.do_all_chores();
        if self.backlog.unwritten().any(|chunk| chunk.since + PATIENCE <= self.now) {
            return Err("a late record is in memory alone");
        }
        let copies = self.copies.len();
        // Otherwise this disk runs last.
        if self.drawn.is_multiple_of(2) {
            self.store_all();
        }
        for copy in 0..=copies {
            self.take(Step::PutBack(copy));
            self.store_all();
        }
        let counts = std::mem::take(&mut self.counts).into_iter();
        let mut counted = Vec::from_iter(counts.filter(|it| self.is_committed(it.0.1)).flat_map(|it| it.1));
        self.attempts.clone().iter().for_each(|attempt| _ = self.commit(attempt));
        counted.sort();
        let once = BTreeSet::from_iter(self.stored.iter().copied());
        match (once.len() == self.stored.len(), once.is_superset(&self.promised)) {
            (false, _) => Err("a record is stored twice"),
            (_, false) => Err("a record is lost"),
            _ if !counted.iter().eq(&once) => Err("a record is counted other than once"),
            _ => Ok(()),
        }
    }
}

fn step() -> impl Strategy<Value = Step> {
    let mostly = || prop::bool::weighted(0.7);
    prop_oneof![
        6 => any::<bool>().prop_map(|is_heavy| Step::Hear { is_heavy }),
        3 => Just(Step::Tick),
        4 => Just(Step::Claim),
        4 => Just(Step::CommitClaim),
        6 => Just(Step::BeginChore),
        6 => (any::<bool>(), mostly()).prop_map(|(has_effect, succeeds)| Step::EndChore { has_effect, succeeds }),
        4 => Just(Step::Send),
        3 => mostly().prop_map(|is_answered| Step::Commit { is_answered }),
        2 => (0..64usize).prop_map(Step::Straggler),
        2 => Just(Step::SendInherited),
        2 => Just(Step::CommitInherited),
        1 => Just(Step::Crash),
        1 => Just(Step::Stop),
        3 => Just(Step::CopyDisk),
        3 => any::<u16>().prop_map(Step::CopyPart),
        1 => (0..8usize).prop_map(Step::PutBack),
    ]
}

fn search(planted: Planted) -> Result<(), TestError<Vec<Step>>> {
    let config = Config { cases: 2000, failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::default()));
    runner.run(&prop::collection::vec(step(), 0..80), |script| {
        for crash_at in 0..=script.len() + 1 {
            let (mut world, mut script) = (World::new(planted), script.clone());
            if crash_at <= script.len() {
                script.insert(crash_at, Step::Crash);
            }
            script.into_iter().for_each(|step| world.take(step));
            world
                .finish()
                .map_err(|broken| TestCaseError::fail(format!("{broken}, with a crash at {crash_at}")))?;
        }
        Ok(())
    })
}

#[test]
fn what_was_written_is_stored_once_wherever_a_crash_comes() {
    search(Planted::Nothing).unwrap();
}

#[test]
fn each_planted_bug_is_found() {
    use Planted::*;
    for planted in [
        StaysOpen,
        TrustsItsDisk,
        RenamesInherited,
        SharesACount,
        TakesAPartForAll,
        LosesARace,
        SharesARun,
        JumpsAGap,
        OverrunsAGap,
    ] {
        let found = search(planted).map_or_else(|found| found.to_string(), |()| "not found".into());
        assert!(found.contains("a record is"), "{planted:?}: {found}");
    }
}

#[test]
fn records_that_are_committed_in_time_are_never_written() {
    let mut world = World::new(Planted::Nothing);
    world.ask_for_name();
    for _ in 0..5 {
        [Step::Hear { is_heavy: false }, Step::BeginChore, Step::Send]
            .into_iter()
            .for_each(|it| world.take(it));
        [Step::Commit { is_answered: true }, Step::Tick, Step::BeginChore]
            .into_iter()
            .for_each(|it| world.take(it));
        assert!(world.chore.is_none());
    }
    assert_eq!(world.stored, [1, 2, 3, 4, 5]);
}

/// As when a machine is paused, and wakes after its copy has run.
#[test]
fn a_run_goes_on_after_another_process_has_stored_a_part_of_its_file_and_ended_it() {
    let mut world = World::new(Planted::Nothing);
    world.ask_for_name();
    for step in [Step::CopyDisk, Step::Tick] {
        (0..2).for_each(|_| world.take(Step::Hear { is_heavy: false }));
        world.take(Step::Tick);
        world.do_all_chores();
        world.take(step);
    }
    let (backlog, run) =
        (std::mem::replace(&mut world.backlog, Backlog::new(PATIENCE)), std::mem::take(&mut world.run));
    world.take(Step::PutBack(1));
    [Step::SendInherited, Step::CommitInherited, Step::Hear { is_heavy: false }]
        .into_iter()
        .for_each(|it| world.take(it));
    world.store_all();
    world.take(Step::PutBack(2));
    (world.backlog, world.run) = (backlog, run);
    world.store_all();
    assert_eq!(world.stored, [1, 2, 5, 3, 4]);
    assert_eq!(world.finish(), Ok(()));
}

#[test]
fn copies_with_any_parts_of_three_files_run_in_any_order() {
    for (one, other, is_named) in (0..2 << 12).map(|it| (it & 63, it >> 6 & 63, it >> 12 == 1)) {
        let mut world = World::new(Planted::Nothing);
        if is_named {
            world.ask_for_name();
        }
        (0..6).for_each(|_| world.take(Step::Hear { is_heavy: true }));
        world.take(Step::Tick);
        world.do_all_chores();
        assert_eq!(world.disk.files.len(), 3);
        [one, other].into_iter().for_each(|flaws| world.take(Step::CopyPart(flaws << 2)));
        for copy in [1, 2] {
            world.take(Step::PutBack(copy));
            world.store_all();
        }
        assert_eq!(world.finish(), Ok(()), "{one}, {other}, {is_named}");
    }
}

#[test]
fn chunks_that_are_given_up_keep_their_names() {
    let mut world = World::new(Planted::Nothing);
    [Step::Hear { is_heavy: false }, Step::Tick].into_iter().for_each(|it| world.take(it));
    world.do_all_chores();
    world.take(Step::Hear { is_heavy: false });
    assert_eq!(world.backlog.give_up_unwritten().len(), 1);
    [Step::Hear { is_heavy: false }, Step::Tick].into_iter().for_each(|it| world.take(it));
    world.do_all_chores();
    assert_eq!(Vec::from_iter(world.disk.files.keys().map(|name| name.sequence)), [1, 3]);
    assert_eq!(world.finish(), Ok(()));
}
