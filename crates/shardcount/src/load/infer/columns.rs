//! Chooses a column's type from all its values, and refuses where one odd value would decide it.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use front::body::Flaw;

use super::guess::Guess;

const OTHER_WAY: &str = "or create the table yourself";

#[derive(Default)]
pub struct Tally {
    /// How many values got each guess, and the line of the first.
    guesses: BTreeMap<Guess, (usize, usize)>,
    /// The first value that has two readings, by its line.
    unclear: Option<(usize, Flaw)>,
}

impl Tally {
    pub fn add(&mut self, guess: Result<Guess, Flaw>, line: usize) {
        match guess {
            Ok(Guess::Nothing) => {}
            Ok(guess) => self.guesses.entry(guess).or_insert((0, line)).0 += 1,
            Err(flaw) => _ = self.unclear.get_or_insert((line, flaw)),
        }
    }

    /// The type of most values, or text if they have none in common. Also the line of the first value of another type.
    pub fn majority(&self) -> (Guess, Option<usize>) {
        let all: usize = self.guesses.values().map(|(count, _)| count).sum();
        let count_akin = |guess: Guess| -> usize {
            self.guesses.iter().filter(|(it, _)| it.kind() == guess.kind()).map(|(_, (count, _))| count).sum()
        };
        let Some(leader) = self.guesses.keys().find(|&&guess| 2 * count_akin(guess) > all) else {
            return (if all == 0 { Guess::Nothing } else { Guess::Text }, None);
        };
        let (akin, odd): (Vec<_>, Vec<_>) =
            self.guesses.iter().partition(|(it, _)| it.kind() == leader.kind());
        match akin.into_iter().fold(*leader, |widest, (&guess, _)| widest.widened(guess)) {
            Guess::Text | Guess::Digits => (Guess::Text, None),
            guess => (guess, odd.into_iter().map(|(_, &(_, line))| line).min()),
        }
    }

    /// With `set_aside`, odd values have no say, since their rows will not be stored.
    pub fn choose(&self, column: &str, set_aside: bool) -> Result<Guess> {
        let (guess, odd_line) = self.majority();
        if let Some((line, flaw)) = self.unclear.as_ref().filter(|_| guess != Guess::Text) {
            bail!("line {line}, column {column}: {flaw}, {OTHER_WAY}");
        }
        if let Some(line) = odd_line.filter(|_| !set_aside) {
            bail!(
                "line {line}, column {column}: most values are of type {}, but this one is not; \
                 correct it, set such rows aside with --bad-rows, {OTHER_WAY}",
                guess.name()
            );
        }
        Ok(guess)
    }
}
