//! Plays the files in `transcripts/`. A line has a time in milliseconds and an event, and the actions follow, indented.
//!
//! `UPDATE_TRANSCRIPTS=1` writes the actions anew.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use super::{Letters, Task};
use crate::{Action, BatchId, Event, Outlook, Round, Rule};

struct Player {
    round: Round<Letters>,
    outlook: Outlook<u8>,
    sent: BTreeMap<BatchId, Vec<Task>>,
    failed: BTreeMap<BatchId, Vec<Task>>,
}

fn ms(word: &str) -> Duration {
    Duration::from_millis(word.parse().unwrap())
}

fn names(tasks: &[Task]) -> String {
    Vec::from_iter(tasks.iter().map(Task::to_string)).join(" ")
}

impl Player {
    fn new(work: Letters, rule: Rule) -> Player {
        let outlook = Outlook { round_trip: ms("10"), ..Outlook::default() };
        let mut round = Round::new(work, rule);
        round.step(Duration::ZERO, Event::Seen(outlook.clone()));
        Player { round, outlook, sent: BTreeMap::new(), failed: BTreeMap::new() }
    }

    fn event(&mut self, words: &[&str]) -> Event<Letters> {
        match *words {
            ["begin"] => Event::Begin(Task::all()),
            ["tick"] => Event::Tick,
            ["out", ref peers @ ..] => {
                self.outlook.out = peers.iter().map(|peer| peer[1..].parse().unwrap()).collect();
                Event::Seen(self.outlook.clone())
            }
            ["silent", peer] => {
                self.outlook.silent = [peer[1..].parse().unwrap()].into();
                Event::Seen(self.outlook.clone())
            }
            ["shortage", time] => {
                self.outlook.shortage = ms(time);
                Event::Seen(self.outlook.clone())
            }
            ["round", "trip", time] => {
                self.outlook.round_trip = ms(time);
                Event::Seen(self.outlook.clone())
            }
            ["crowding", time] => {
                self.outlook.crowding = ms(time);
                Event::Seen(self.outlook.clone())
            }
            [batch, ref rest @ ..] => self.event_of(BatchId(batch[1..].parse().unwrap()), rest),
            [] => panic!("a time without an event"),
        }
    }

    fn event_of(&self, batch: BatchId, words: &[&str]) -> Event<Letters> {
        let tasks = &self.sent[&batch];
        let (named, others): (Vec<_>, Vec<_>) =
            (0..tasks.len()).partition(|&at| words.contains(&&*tasks[at].to_string()));
        let reply = |places: &[usize]| places.iter().map(|&at| tasks[at]).collect();
        match *words {
            ["answers"] | ["answers", "without", ..] => Event::Answered {
                batch,
                reply: reply(&others),
                undone: named.iter().map(|&at| (at, ())).collect(),
            },
            ["hands", "in", ..] => {
                let (first, _) =
                    words.split_at(words.iter().position(|&it| it == "gives").unwrap_or(words.len()));
                let (done, given_up): (Vec<_>, Vec<_>) =
                    named.iter().partition(|&&at| first.contains(&&*tasks[at].to_string()));
                Event::HandedIn { batch, reply: reply(&done), done, given_up }
            }
            ["declines", share] => Event::Declined { batch, lacking: share.parse().unwrap() },
            ["retried"] => Event::Retried { batch, tasks: self.failed[&batch].clone() },
            ["gives", "up"] => Event::GaveUp { batch, failure: () },
            _ => panic!("no such event: {words:?}"),
        }
    }

    fn play(&mut self, line: &str) -> Vec<String> {
        let (words, woke_at) = (Vec::from_iter(line.split_whitespace()), self.round.wake_at());
        let event = self.event(&words[1..]);
        let mut said = Vec::new();
        for action in self.round.step(ms(words[0]), event) {
            said.push(match action {
                // A batch that has just spoken needs no line for its end.
                Action::Cancel(batch) if words[1] == format!("#{}", batch.0) => continue,
                Action::Cancel(batch) => format!("cancel #{}", batch.0),
                Action::Send { batch, lead, tasks, may_decline, is_repeated } => {
                    let verb = if is_repeated {
                        "offer"
                    } else if may_decline {
                        "move"
                    } else {
                        "send"
                    };
                    format!(
                        "{verb} #{} to p{lead}: {}",
                        batch.0,
                        names(self.sent.entry(batch).or_insert(tasks))
                    )
                }
                Action::Collect { batch, lead, gives_up } => {
                    format!("{} #{} from p{lead}", if gives_up { "take back" } else { "collect" }, batch.0)
                }
                Action::Retry { batch, failed, .. } => {
                    let tasks = self.failed.entry(batch).or_insert(failed.iter().map(|it| it.0).collect());
                    format!("retry #{}: {}", batch.0, names(tasks))
                }
                Action::Count(tasks) => format!("count {}", names(&tasks)),
                Action::Finish(outcome) => if outcome.is_ok() { "finish" } else { "fail" }.into(),
            });
        }
        let wake_at = self.round.wake_at().filter(|&at| Some(at) != woke_at);
        said.extend(wake_at.map(|at| format!("wake at {:.0}", at.as_secs_f64() * 1e3)));
        said
    }
}

fn replay(text: &str) -> String {
    let (mut player, mut lines) = (None, Vec::new());
    for line in text.lines().filter(|line| !line.starts_with(' ')) {
        lines.push(line.to_string());
        if let ["round:", "half", "a", "task", "costs", cost, ref flags @ ..] =
            Vec::from_iter(line.split(' '))[..]
        {
            let (hedges, can_ask_leads) = (!flags.contains(&"no_hedges"), !flags.contains(&"old_leads"));
            player = Some(Player::new(
                Letters(ms(cost), flags.contains(&"moving")),
                Rule { hedges, can_ask_leads, ..Rule::default() },
            ));
        } else if line.starts_with(|it: char| it.is_ascii_digit()) {
            let said = player.as_mut().expect("a transcript begins with `round:`").play(line);
            lines.extend(said.iter().map(|said| format!("    {said}")));
        }
    }
    lines.join("\n") + "\n"
}

#[test]
fn rounds_go_as_their_transcripts_say() {
    let files = Vec::from_iter(Path::new(env!("CARGO_MANIFEST_DIR")).join("transcripts").read_dir().unwrap());
    assert!(!files.is_empty());
    for path in files.into_iter().map(|file| file.unwrap().path()) {
        let text = std::fs::read_to_string(&path).unwrap();
        if std::env::var_os("UPDATE_TRANSCRIPTS").is_some() {
            std::fs::write(&path, replay(&text)).unwrap();
        } else {
            assert!(replay(&text) == text, "{} went like this:\n{}", path.display(), replay(&text));
        }
    }
}
