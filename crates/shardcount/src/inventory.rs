//! A list of machines with their zones, as `init`, `host`, `join` and `zones` take it.

use std::collections::BTreeSet;
use std::io::Read;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use peer::FailureZone;

use crate::config::PeerFile;

const MAX_FILE_BYTES: u64 = 16 << 20;

/// `MACHINE` or `MACHINE=ZONE`. In a file, a comma or white space may part them too.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub machine: String,
    pub zone: Option<FailureZone>,
}

impl FromStr for Listed {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Listed> {
        let fields = text.split(|it: char| it.is_whitespace() || "=,".contains(it));
        match fields.filter(|field| !field.is_empty()).collect_vec()[..] {
            [machine] => Ok(Listed { machine: machine.into(), zone: None }),
            [machine, zone] => Ok(Listed { machine: machine.into(), zone: Some(zone.parse()?) }),
            _ => bail!("give a machine's address, and after it only its zone"),
        }
    }
}

impl Listed {
    pub fn ip(&self) -> anyhow::Result<IpAddr> {
        self.machine.parse().with_context(|| format!("{} is no IP address", self.machine))
    }
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Listed>> {
    let read = || {
        let mut text = String::new();
        std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
        ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it has over {} MiB", MAX_FILE_BYTES >> 20);
        parse(&text)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn parse(text: &str) -> anyhow::Result<Vec<Listed>> {
    let (mut machines, mut seen) = (Vec::new(), BTreeSet::new());
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let line = line.split_once('#').map_or(line, |(content, _)| content).trim();
        if !line.is_empty() {
            let listed: Listed = line.parse().with_context(|| format!("in line {number}"))?;
            ensure!(seen.insert(listed.machine.clone()), "line {number} names {} again", listed.machine);
            machines.push(listed);
        }
    }
    ensure!(!machines.is_empty(), "it lists no machine");
    Ok(machines)
}

/// The zone of one machine.
#[derive(clap::Args)]
pub struct ZoneOfMachine {
    /// The machine's site or region, which may be off or cut off as a whole [default: guessed from its address]
    #[arg(long, value_name = "NAME")]
    zone: Option<FailureZone>,
    /// Look the zone up by the machine's address, in a file with a line `IP ZONE` for each machine
    #[arg(long, value_name = "FILE", conflicts_with = "zone")]
    machines_file: Option<PathBuf>,
}

impl ZoneOfMachine {
    pub fn at(&self, address: IpAddr) -> anyhow::Result<Option<FailureZone>> {
        let Some(path) = &self.machines_file else { return Ok(self.zone.clone()) };
        let listed = read(path)?.into_iter().find(|listed| listed.ip().is_ok_and(|ip| ip == address));
        Ok(listed.with_context(|| format!("{} has no line for {address}", path.display()))?.zone)
    }

    /// `files` are all of one machine. They keep the zone that they have, if none is given.
    pub fn give_to(&self, files: &mut [PeerFile]) -> anyhow::Result<()> {
        let first = files.first().context("there is no peer")?;
        if let Some(zone) = self.at(first.reached_at(first.http).ip())? {
            files.iter_mut().for_each(|file| file.peer.zone = Some(zone.clone()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_may_have_comments_and_any_separator_and_a_flaw_names_its_line() {
        let listed = parse("\u{feff}# sites\r\n10.0.0.1,north\r\n\n ::1\tsouth # new\n10.0.0.3").unwrap();
        assert_eq!(listed, ["10.0.0.1=north", "::1=south", "10.0.0.3"].map(|it| it.parse().unwrap()));
        for flawed in ["a x\nb north east", "a x\nb n*rth", "a x\na y"] {
            assert!(parse(flawed).unwrap_err().to_string().contains("line 2"), "{flawed}");
        }
    }
}
