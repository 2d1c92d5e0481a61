//! Finds the heavy keys in one pass, with a table that stays in the cache.
//!
//! Keys fall into *pools* by their seeds. A pool has a *seat* for one key, whose rows are told from the rest. The other
//! rows share an allowance of weight, which bounds each of their keys. A row that the allowance has no room for is a
//! *stray*: its key is numbered by a slower way, and takes the seat if that is free. All of the first rows are strays, and
//! their commonest keys get the seats.
//!
//! So every row either has its key's number, or has been charged to its key's pool. A key is *complete* if none of its
//! rows can have been charged. Nothing else here can change an answer.

use std::cmp::Reverse;
use std::sync::Arc;

use expr::Expr;
use layout::Table;

use super::Depth;
use super::pools::Pooled;
use super::roster::{NOBODY, Roster};
use super::seeds::{POOL_BITS, Shown, hash_of, pool_of};
use crate::kernel::words::indices;
use crate::{Batch, Result};

/// The weight of a row that has no bound, for which any pool has room. Every other weighs at least 1.
pub(super) const UNBOUNDED: i32 = 0;
const SEAT_ROOM: i32 = i32::MAX;
const MOST_ALLOWANCE: f64 = (1 << 29) as f64;
/// The seats are given out after so many rows.
const OPENING_ROWS: usize = 1 << 13;
/// A key with so many of them is never charged to its pool, even if it has no seat.
const COMMON: u32 = 4;
/// If the last winner has so many of them, fewer pools bound the others well enough.
const VERY_COMMON: u32 = 12;
const FEWER_BITS: u32 = 13;
/// After so many rows it is known whether they have stayed so common. The first rows may all be of one append.
const TRIAL_ROWS: usize = 8 * OPENING_ROWS;
/// A pool's allowance is so many times its share of all the weight, and at least that of so many rows.
const SHARES: f64 = 2.0;
const LEAST_ROWS: f64 = 8.0;
/// With more strays than one row in so many, or more keys than these, plain numbering is as quick.
const STRAY_ROWS: usize = 4;
const MOST_KEYS: usize = 1 << 19;

#[derive(Clone, Copy)]
struct Pool {
    /// Of the key in its seat, or else of no key of this pool.
    seed: i64,
    /// What is left for the others, and for that key.
    rooms: [i32; 2],
}

#[derive(Clone, Copy)]
pub(super) struct Stray {
    pub row: u32,
    pub number: u32,
    pub is_unbounded: bool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// Of its rows that have a bound, but for what its seat has yet to hand over.
    weight: u64,
    strays: u32,
    /// It got its seat before its pool was charged anything.
    was_first: bool,
}

pub(super) struct Tracker {
    pub roster: Roster,
    rows: usize,
    depth: Depth,
    /// For tests, it makes do with few first rows and few pools.
    is_cramped: bool,
    /// Empty until the seats are given out. Where they are fewer, each stands for all with its last bits.
    pools: Vec<Pool>,
    allowance: i32,
    /// While fewer pools are on trial: the keys that were known when it began, the rows, and what a row should weigh.
    trial: Option<(u32, usize, f64)>,
    /// By pool.
    allowed: Vec<i32>,
    /// By number.
    accounts: Vec<Account>,
    /// Each row's *cell*: twice its pool, and 1 more if it has the seat.
    pub cells: Vec<u16>,
    /// The number of each cell's key, by the cell's last bits.
    pub seated: Vec<u32>,
    /// In order.
    pub strays: Vec<Stray>,
}

impl Tracker {
    pub fn new(
        keys: &[Expr],
        table: &Arc<Table>,
        rows: usize,
        depth: Depth,
        is_cramped: bool,
    ) -> Result<Self> {
        Ok(Self {
            roster: Roster::new(keys, table)?,
            rows,
            depth,
            is_cramped,
            pools: Vec::new(),
            allowance: 0,
            trial: None,
            allowed: Vec::new(),
            accounts: vec![Account::default()],
            cells: Vec::with_capacity(rows),
            seated: vec![NOBODY; 2],
            strays: Vec::new(),
        })
    }

    /// Whether it has given up.
    pub fn is_spoilt(&self) -> bool {
        let is_swamped = self.strays.len() > self.rows / STRAY_ROWS + 2 * OPENING_ROWS && !self.is_cramped;
        self.roster.is_spoilt || is_swamped || self.roster.len() > MOST_KEYS
    }

    pub fn bytes(&self) -> usize {
        let of_rows = self.cells.capacity() * size_of::<u16>() + size_of_val(&self.strays[..]);
        self.roster.bytes() + of_rows + size_of_val(&self.accounts[..]) + size_of_val(&self.pools[..])
    }

    pub fn has_seats(&self) -> bool {
        !self.pools.is_empty()
    }

    /// Whether it is time to [give out the seats](Self::seat).
    pub fn awaits_seats(&self) -> bool {
        let opening = if self.is_cramped { self.rows / 8 } else { OPENING_ROWS.min(self.rows) };
        !self.has_seats() && self.cells.len() >= opening
    }

    /// Of the rows so far, before there are seats.
    pub fn mean_weight(&self) -> f64 {
        self.accounts.iter().map(|account| account.weight).sum::<u64>() as f64
            / self.cells.len().max(1) as f64
    }

    /// Rows are expected to weigh so much, on average. It says whether the winners seem to be common keys.
    pub fn seat(&mut self, mean_weight: f64) -> bool {
        let rows_of = |number: u32| self.accounts[number as usize].strays;
        let mut ranked = Vec::from_iter((1..self.roster.len() as u32).filter(|&number| rows_of(number) > 1));
        ranked.sort_by_key(|&number| Reverse(rows_of(number)));
        let of_last_winner = ranked.get(self.depth.winners.saturating_sub(1)).map_or(0, |&it| rows_of(it));
        let bits = match of_last_winner {
            _ if self.is_cramped => 6,
            VERY_COMMON.. => FEWER_BITS,
            _ => POOL_BITS,
        };
        let pools = 1 << bits;
        self.trial =
            (bits == FEWER_BITS).then_some((self.roster.len() as u32, self.cells.len(), mean_weight));
        self.allowance =
            self.allowance_among(if self.is_cramped { pools } else { 1 << POOL_BITS }, mean_weight);
        self.pools = vec![Pool { seed: 0, rooms: [self.allowance, SEAT_ROOM] }; pools];
        self.pools[usize::from(pool_of(0))].seed = 1;
        (self.allowed, self.seated) = (vec![self.allowance; pools], vec![NOBODY; 2 * pools]);
        for number in ranked {
            let pool = self.pool_of(number);
            if self.seated[2 * pool + 1] == NOBODY {
                self.give_seat(pool, number);
            } else if self.accounts[number as usize].strays >= COMMON {
                (self.allowed[pool], self.pools[pool].rooms[0]) = (0, 0);
            }
        }
        for row in 0..self.cells.len() {
            self.cells[row] = 2 * pool_of(self.roster.seeds[self.strays[row].number as usize]);
        }
        of_last_winner >= COMMON
    }

    fn allowance_among(&self, pools: usize, mean_weight: f64) -> i32 {
        let rows = (SHARES * self.rows as f64 / pools as f64).max(LEAST_ROWS);
        (rows * mean_weight).clamp(LEAST_ROWS, MOST_ALLOWANCE) as i32
    }

    /// Gives the fewer pools their full allowance if the first winners have stayed common, and otherwise splits them.
    fn end_trial(&mut self) {
        let Some((keys, rows, mean_weight)) = self.trial.take_if(|_| self.cells.len() >= TRIAL_ROWS) else {
            return;
        };
        let least =
            (self.cells.len() - rows) as f64 * mean_weight * f64::from(VERY_COMMON) / OPENING_ROWS as f64;
        let has_stayed = |&(place, pool): &(usize, &Pool)| {
            self.seated[2 * place + 1] < keys && f64::from(SEAT_ROOM - pool.rooms[1]) >= least / 2.0
        };
        if self.pools.iter().enumerate().filter(has_stayed).count() < self.depth.winners {
            return self.split();
        }
        let more = self.allowance_among(self.pools.len(), mean_weight) - self.allowance;
        self.allowance += more;
        for (pool, allowed) in self.pools.iter_mut().zip(&mut self.allowed).filter(|it| *it.1 > 0) {
            (pool.rooms[0], *allowed) = (pool.rooms[0] + more, *allowed + more);
        }
    }

    /// Each part of a pool has been charged all that the pool was. The seat stays with the part that its key is in.
    fn split(&mut self) {
        let parts = (1 << POOL_BITS) / self.pools.len();
        (self.pools, self.allowed, self.seated) =
            (self.pools.repeat(parts), self.allowed.repeat(parts), self.seated.repeat(parts));
        for place in 0..self.pools.len() {
            let number = self.seated[2 * place + 1];
            if number != NOBODY && self.pool_of(number) != place {
                // The seat's allowance is not needed here.
                let spare = (self.allowed[place] - self.allowance).clamp(0, self.pools[place].rooms[0]);
                self.pools[place].rooms = [self.pools[place].rooms[0] - spare, SEAT_ROOM];
                (self.allowed[place], self.seated[2 * place + 1]) = (self.allowed[place] - spare, NOBODY);
            }
        }
    }

    /// The next rows.
    pub fn add(&mut self, batch: &Batch, weights: &[i32]) -> Result<()> {
        self.end_trial();
        let (shown, first) = (self.roster.show(batch)?, self.cells.len());
        assert_eq!(weights.len(), batch.rows, "each row has a weight");
        self.cells.resize(first + batch.rows, 0);
        let (mut row, earlier) = (0, self.strays.len());
        while row < batch.rows {
            if self.has_seats() {
                let cells = &mut self.cells[first + row..];
                row += charge(&mut self.pools, &shown.seeds()[row..], &weights[row..], cells);
            }
            if let Some(&weight) = weights.get(row) {
                self.stray(&shown, first, row, weight);
                row += 1;
            }
        }
        // Each would have ended that loop, and so waited for its key's place in the roster by itself.
        if self.has_seats() {
            for row in indices(weights, |weight| weight == UNBOUNDED) {
                self.stray(&shown, first, row as usize, UNBOUNDED);
            }
            self.strays[earlier..].sort_by_key(|stray| stray.row);
        }
        let (cells, seated) = (&self.cells[first..], &self.seated);
        self.roster.check(&shown, || {
            let rows = indices(cells, |cell| cell % 2 == 1).into_iter().map(|row| row as usize);
            rows.map(|row| (row, seated[usize::from(cells[row]) & (seated.len() - 1)]))
        });
        Ok(())
    }

    /// Appends the numbers of the rows from `first` on.
    pub fn numbers_from(&self, first: usize, numbers: &mut Vec<u32>) {
        let (start, mask) = (numbers.len(), self.seated.len() - 1);
        let seated = &self.seated[..=mask];
        numbers.extend(self.cells[first..].iter().map(|&cell| seated[usize::from(cell) & mask]));
        for stray in self.strays.iter().rev().take_while(|stray| stray.row as usize >= first) {
            numbers[start + stray.row as usize - first] = stray.number;
        }
    }

    fn stray(&mut self, shown: &Shown, first: usize, row: usize, weight: i32) {
        let (cell, is_unbounded) =
            (usize::from(self.cells[first + row]) & (self.seated.len() - 1), weight == UNBOUNDED);
        let (pool, has_seat) = (cell / 2, cell % 2 == 1);
        let number = if has_seat { self.seated[cell] } else { self.roster.enter(shown, row) };
        self.strays.push(Stray { row: (first + row) as u32, number, is_unbounded });
        if number as usize == self.accounts.len() {
            self.accounts.push(Account::default());
        }
        if is_unbounded && self.has_seats() {
            return;
        }
        let account = &mut self.accounts[number as usize];
        account.weight += weight as u64;
        account.strays += 1;
        if has_seat {
            account.weight +=
                (SEAT_ROOM - std::mem::replace(&mut self.pools[pool].rooms[1], SEAT_ROOM)) as u64;
        } else if self.has_seats() && weight <= self.allowance / 4 && self.seated[cell + 1] == NOBODY {
            // One great row would not make it a common key.
            self.give_seat(pool, number);
            self.allowed[pool] += self.allowance;
            self.pools[pool].rooms[0] += self.allowance;
        }
    }

    fn give_seat(&mut self, pool: usize, number: u32) {
        self.accounts[number as usize].was_first = self.charged(pool) == 0;
        (self.pools[pool].seed, self.seated[2 * pool + 1]) = (self.roster.seeds[number as usize], number);
    }

    fn pool_of(&self, number: u32) -> usize {
        usize::from(pool_of(self.roster.seeds[number as usize])) & (self.pools.len() - 1)
    }

    fn charged(&self, pool: usize) -> u64 {
        (self.allowed[pool] - self.pools[pool].rooms[0]) as u64
    }

    /// The most that any key's charged rows weigh.
    pub fn slack(&self) -> u64 {
        (0..self.pools.len()).map(|pool| self.charged(pool)).max().unwrap_or(0)
    }

    pub fn all_charged(&self) -> u64 {
        (0..self.pools.len()).map(|pool| self.charged(pool)).sum()
    }

    /// The most that this key's charged rows weigh. It is 0 just if the key is complete.
    pub fn doubt(&self, number: u32) -> u64 {
        if self.accounts[number as usize].was_first { 0 } else { self.charged(self.pool_of(number)) }
    }

    /// Of this key's rows that have its number and a bound.
    pub fn weight(&self, number: u32) -> u64 {
        let pool = self.pool_of(number);
        let in_seat =
            if self.seated[2 * pool + 1] == number { SEAT_ROOM - self.pools[pool].rooms[1] } else { 0 };
        self.accounts[number as usize].weight + in_seat as u64
    }

    /// The hashes of those that are complete, in order.
    pub fn complete_among(&self, numbers: &[u32]) -> Vec<i64> {
        let complete = numbers.iter().filter(|&&number| self.doubt(number) == 0);
        let mut hashes = Vec::from_iter(complete.map(|&number| self.hash_of(number)));
        hashes.sort_unstable();
        hashes
    }

    pub fn hash_of(&self, number: u32) -> i64 {
        hash_of(self.roster.seeds[number as usize]) as i64
    }

    pub fn into_pooled(self) -> Pooled {
        Pooled::new(self.cells)
    }
}

/// Charges rows to their cells, and notes those, up to the first row for which there is no room. Returns its place.
/// Whether a row has the seat cannot be predicted, so that is no branch.
#[inline(never)]
fn charge(pools: &mut [Pool], seeds: &[i64], weights: &[i32], cells: &mut [u16]) -> usize {
    let mask = pools.len().checked_sub(1).expect("there is a pool");
    let pools = &mut pools[..=mask];
    for (row, ((&seed, &weight), cell)) in seeds.iter().zip(weights).zip(cells).enumerate() {
        let place = pool_of(seed);
        let pool = &mut pools[usize::from(place) & mask];
        let has_seat = pool.seed == seed;
        *cell = 2 * place + u16::from(has_seat);
        let room = &mut pool.rooms[usize::from(has_seat)];
        if *room < weight {
            return row;
        }
        *room -= weight;
    }
    seeds.len()
}
