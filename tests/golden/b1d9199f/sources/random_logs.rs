//! Wrote `catalog-logs.zst`. It is a test module for commit b1d9199f: see `README.md`.

use std::time::Duration;

use format::{Program, Version, encode};
use layout::log::{EntryId, Leader, Process};
use layout::{Entry, SqlView, StripeName};

use super::*;
use crate::panel::{Arbiter, Edition, Panel};
use crate::{
    AppendRequest, Author, Build, BuildId, Cause, Creation, Find, Finds, Fingerprint, Found, Generation,
    Invitation, Note, Purged, Purpose, Remainder, Role, RollupId, SheetSize, Tick, Ticket, Undated, Verifier,
    draft_name,
};

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 += 1;
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) % limit.max(1)
    }

    fn one_in(&mut self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items = Vec::from_iter(items);
        let place = self.below(items.len() as u64);
        items.into_iter().nth(place as usize)
    }
}

/// Mostly one that applies, and often enough one that is refused.
fn command(state: &State, dice: &mut Dice) -> Option<Command> {
    use Type::*;
    let types = [
        Boolean,
        SmallInt,
        Int,
        BigInt,
        Decimal { precision: 9, scale: 2 },
        Double,
        Varchar,
        Date,
        Timestamp,
        TimestampTz,
    ];
    let (common, now) = (&state.common, state.snapshot.0 % 10_000);
    let view = state.view(CellId(dice.one_in(4).into()));
    let table = dice.pick(common.tables.keys().copied()).filter(|_| !dice.one_in(30)).unwrap_or_default();
    let rollup = dice.pick(common.rollups.keys().copied()).unwrap_or(RollupId(0));
    let (peer, name, flag) = (PeerId(dice.below(48) as u32), format!("n{}", dice.below(10)), dice.one_in(2));
    let (group, stripe) = (dice.pick(view.groups())?, dice.pick(view.all_stripes()));
    let stripe = stripe.as_deref();
    let member = dice.pick(group.members)?;
    let retention = common.retentions.get(&table).cloned().unwrap_or_default();
    let time = (now as i64 - dice.below(300) as i64) * layout::MINUTE;
    let token = dice.below(6) as u8;
    let seen = Snapshot(state.snapshot.0.saturating_sub(if dice.one_in(4) { dice.below(40) } else { 0 }));
    let (trashed, period) =
        (dice.pick(common.trash.values()), Duration::from_secs(3600 * u64::from(token + 1)));
    let of_trash = trashed.map_or(table, |it| it.table.id);
    let what = match dice.below(8) {
        0 => Purged::All,
        1 => Purged::Unsalvaged,
        2..5 => Purged::Expired(table),
        _ => Purged::Table(of_trash),
    };
    let zone = format!("z{token}").parse().ok()?;
    let lookup =
        dice.pick(common.tables.values().filter(|it| it.schema.is_lookup())).map_or(table, |it| it.id);
    let since_1970 = Duration::from_secs(1_800_000_000 + now);
    Some(match dice.below(186) {
        163..166 => Command::Discard { table, cascade: flag },
        166 => Command::ForgetFormerProducers { table: if flag { name } else { String::new() }, prefix: format!("n{token}") },
        167 if token == 0 => Command::Migrate { to: Version(4), old_end: seen, since_1970, chance: dice.below(1 << 30) },
        168 if token == 0 => {
            let number = common.lost.number_of(state.snapshot) + dice.below(1 << 20);
            Command::LeapPast { number, old_end: seen, since_1970, chance: dice.below(1 << 30) }
        }
        169..173 => match command(state, dice)? {
            Command::Commit(commit) => Command::CommitWithExpired { commit, horizons: time..=time + layout::HOUR },
            other => other,
        },
        150..153 => {
            Command::Leap { after: seen, since_1970, chance: dice.below(1 << 30) }
        }
        153..155 => {
            let next = CellId::serial_of(view.all_stripes().last()?.id) + dice.below(4);
            Command::Reserve { cell: view.cell, stripes: vec![stripe?.id, StripeId(view.cell.id(next))] }
        }
        155 if token < 2 => Command::NoteForgotten,
        156..159 => {
            let former = dice.pick(&stripe?.past).map_or(peer, |it| it.0);
            Command::Vacate { stripe: stripe?.id, peer: former, moves: stripe?.moves + u32::from(token == 0) }
        }
        159..161 => Command::Widen(view.all_stripes().map(|it| it.name()).take(20).collect()),
        161..163 => Command::LimitProducers { bytes: 200 << token },
        100..103 => {
            Command::Undrop { table: of_trash, name: if flag { name } else { trashed?.table.name.clone() } }
        }
        103..106 => Command::Purge { what, seen },
        106..112 => {
            let jump = if dice.one_in(5) { (dice.below(100) as i64 - 50) * layout::MINUTE } else { 0 };
            Command::Tick(Tick {
                after: if dice.one_in(10) { seen } else { common.clock.ticked },
                cell: view.cell,
                passed: Duration::from_secs(dice.below(if token == 0 { 90_000 } else { 600 })),
                time: (!dice.one_in(10)).then_some(now as i64 * layout::MINUTE + common.clock.lead + jump),
                jump,
                most_lead: 30 * layout::MINUTE as u64,
            })
        }
        112..114 => Command::ResumeExpiry,
        114..118 => {
            let summary = Summary { rows: 60, weight: 60, time: Some((time, time)), ..Summary::default() };
            let entry = Entry { append: AppendId(now), snapshot: seen };
            let entries = Vec::from_iter(flag.then_some(entry));
            let rows = match token {
                0..2 => {
                    let appends = (0..1 + dice.below(3)).map(|it| (AppendId(now << 8 | it), summary)).collect();
                    if token == 0 { Found::Appends(appends) } else { Found::Uncertain(appends) }
                }
                2..4 => {
                    let serial = common.salvage.as_ref()?.serials.last()?.start + dice.below(9);
                    let name =
                        StripeName { id: StripeId(view.cell.id(serial)), appends: 0, digest: Digest::EMPTY };
                    match token {
                        2 => Found::Stripe { name: name.then(entry), summary, entries },
                        _ => Found::UncertainStripe { name: name.then(entry), summary, entries },
                    }
                }
                _ => Found::Tail { name: dice.pick(view.cuts().stripes)?.0.then(entry), summary, entries },
            };
            Command::Salvage(Box::new(Finds {
                cell: view.cell,
                seen,
                tables: vec![common.tables.get(&table)?.clone()],
                finds: vec![Find { table: 0, members: group.members, past: Vec::new(), rows }],
                remainder: Remainder {
                    has_more: dice.one_in(4),
                    silent_peers: dice.below(2),
                    ..Remainder::default()
                },
            }))
        }
        118..123 => {
            let known = dice.pick(common.sql_views.values());
            let change = match dice.below(7) {
                0 => Undated::DropTable { table, cascade: flag },
                1 => Undated::SetRetention { table, period },
                2 => Undated::ReplaceView(Box::new(SqlView::clone(known?))),
                3 => Undated::DropView(known?.id),
                4 => Undated::Addition {
                    relation: flag.then(|| name.clone()),
                    rollup: (!flag).then_some(name),
                    to: vec![table],
                },
                5 => Undated::Purge(what),
                _ => Undated::ResumeExpiry,
            };
            Command::Vet { change, sent_after: Snapshot(seen.0.saturating_sub(dice.below(100))) }
        }
        123..126 if flag => dice.pick(view.fold(0))?,
        123..126 => Command::Fold {
            table: stripe?.table,
            stripes: view.all_stripes().map(|it| it.id).take(20).collect(),
            in_a_volume: token.into(),
        },
        126 => Command::HasRelation { name },
        127..129 => Command::BeginDraft { table: lookup },
        129..132 => {
            let draft = view.table(&draft_name(lookup)).map_or(table, |it| it.id);
            Command::Replace { table: lookup, draft, rows: flag.then(|| dice.below(2) * 9) }
        }
        132..135 => Command::Fence {
            table,
            producer: name,
            generation: dice.below(3),
            author: dice.pick([Author::Peer, Author::Root, Author::Token([token; 8])])?,
        },
        135 => Command::SetZones(vec![(zone, vec![peer, member])]),
        136 => Command::SetStopping { peer },
        // Version 5 may be activated, but never finalized: from then on commands may have other effects.
        137..139 => Command::Upgrade(match token {
            0 => UpgradeStep::Revert(common.gate.floor),
            1 | 2 => UpgradeStep::Finalize(Version(4)),
            _ => UpgradeStep::Activate { version: Version(common.gate.floor.0 + 1), without_absent: flag },
        }),
        0..3 | 139..142 => {
            let columns = Vec::from_iter(
                (0..2 + dice.below(4)).map(|it| (format!("c{it}"), types[dice.below(10) as usize], flag)),
            );
            let timed = [vec![("ts".into(), Timestamp, true)], columns.clone()].concat();
            let schema =
                if dice.one_in(4) { Schema::lookup(columns) } else { Schema::new(timed, None, Vec::new()) };
            let schema = Box::new(schema.ok()?);
            if token < 2 {
                Command::BeginTable { name, schema }
            } else {
                Command::CreateTable { name, schema }
            }
        }
        3 | 142 => Command::DropTable { table, cascade: flag, to_trash: token > 0 },
        4..8 => {
            let read = dice.pick(common.sql_views.keys().copied().chain([table]))?;
            let columns = vec![("a".into(), "INT".into()); 1 + dice.below(2) as usize];
            let view = SqlView {
                id: TableId(0),
                name,
                query: format!("SELECT {token}"),
                columns,
                reads: vec![(read, 2)],
            };
            Command::CreateView { view: Box::new(view), or_replace: !dice.one_in(4) }
        }
        8..10 => Command::DropView { view: dice.pick(common.sql_views.keys().copied())?, cascade: flag },
        10 => Command::AddColumn {
            table,
            name,
            ty: dice.pick(types)?,
            family: Family(dice.below(3) as u8),
            has_more_room: flag,
        },
        11 => Command::AdmitLabels {
            table,
            column: ColumnId(dice.below(4) as u16),
            labels: vec![name, "é".into()],
        },
        12..14 => Command::CreateRollup { table, name, definition: vec![1, token, 200], is_default: flag },
        14 if flag => Command::DropRollup { rollup },
        14 => Command::AbandonRollup { rollup, why: name },
        15..19 => {
            let (of, len) = (common.rollups.get(&rollup)?.table, view.chain(rollup).len());
            let stripe = dice.pick(view.all_stripes().filter(|it| it.table == of))?;
            let (runs, sheets) = (vec![stripe.id.into()], vec![SheetSize { names: 3, lines: 400 }]);
            let build = Build {
                id: BuildId(now),
                builder: peer,
                runs,
                stripes: 1,
                summary: stripe.summary,
                last: stripe.last,
                sheets,
                trimmed: flag,
            };
            let from = if dice.one_in(3) { dice.below(len as u64) as usize } else { len };
            Command::Rechain(view.rechain(group.home(), rollup, from..len, (token > 0).then_some(build)))
        }
        19..21 => {
            Command::SetRetention { table, period: (token > 0).then_some(period), restores: !dice.one_in(6) }
        }
        21..25 => Command::Expire {
            table,
            period: retention.period?,
            horizon: time,
            seen: (token > 0).then_some(seen),
        },
        25..28 => {
            let stripes = view.all_stripes().map(|it| it.id).take(12).collect();
            Command::DeleteExpired {
                table,
                floor: if flag { time } else { retention.horizon() },
                stripes,
                seen: (token > 0).then_some(seen),
            }
        }
        28..31 => Command::Join {
            peer,
            address: name,
            domain: token.to_string(),
            cell: flag.then_some(view.cell),
            program: (token > 0).then(|| program(4 + u16::from(token > 1))),
            zone: dice.one_in(2).then_some(zone),
        },
        31 => Command::Admit(state.waiting.keys().take(1).map(|&peer| (peer, CellId(0))).collect()),
        32..34 => Command::SetUp { peer, up: token > 1 },
        34..36 => Command::SetDraining { peer, draining: token < 2 },
        36 => Command::EndDrain {
            peer: dice.pick(common.peers.values().filter(|it| it.draining))?.id,
            silent: vec![member],
        },
        37 => Command::SetFull { peer, full: token < 2 },
        38 => Command::SetSlow { peer, slow: token < 2 },
        39 => Command::Remove { peer, silent: vec![member] },
        40 => Command::ForgetProducers { table, prefix: if flag { name } else { "n".into() } },
        41..43 => Command::CloseStripe { stripe: stripe?.id },
        43 => Command::RaiseFloor { group: group.id, floor: Snapshot(state.snapshot.0 + 2 - dice.below(4)) },
        44 => Command::HasHeld { stripe: stripe?.id, peer, slot: Slot(dice.below(14) as u8) },
        45 if flag => view.new_home()?,
        45 => Command::FormGroup { members: [peer; 14], purpose: Purpose::Home, newest: None },
        46 => view.detour(view.group(group.home())?, &[member], &[])?,
        47 => view.succeed(view.group(group.home())?, &[member])?,
        48 => Command::CloseGroup { group: group.id },
        49..52 => view.relocate(stripe?, &[member])?,
        52 => stripe?.move_to(Target::Existing(group.id)),
        53 => {
            let (role, verifier) = (
                dice.pick([Role::Read, Role::Append, Role::Admin])?,
                Verifier { stored_key: [1; 32], server_key: [200; 32] },
            );
            Command::Access(AccessChange::Grant {
                name: format!("t{token}"),
                role,
                token: Fingerprint([token; 32]),
                verifier,
            })
        }
        54 => {
            Command::Access(AccessChange::RevokeToken { name: dice.pick(common.access.tokens())?.0.into() })
        }
        55 if token == 0 => Command::Access(AccessChange::RevokePeer(peer)),
        55 => {
            let (invitation, first) =
                (Invitation { expires: now + 300, sealed: name.into() }, 100 + now as u32);
            Command::Access(AccessChange::Invite {
                ticket: Fingerprint([token; 32]),
                invitation,
                now,
                peers: first..first + 30,
            })
        }
        56 => Command::Access(AccessChange::Redeem { ticket: Fingerprint([token; 32]), now }),
        57 => {
            let sitting =
                Panel(vec![Arbiter { id: peer, address: name, process: flag.then_some(Process(now)) }]);
            let edition: Edition = format::recast((state.panels.edition.recovery, now / 100)).ok()?;
            Command::SetPanels(Arc::new(Panels {
                edition,
                next: (token < 3).then(|| sitting.clone()),
                sitting,
            }))
        }
        58 => Command::Redeem { ticket: Ticket { id: now, after: state.snapshot }, lot: dice.below(1000) },
        59 if flag => Command::NoSuchRelation { name },
        59 => Command::NoSuchRollup { name },
        60..68 | 143..148 => {
            let stripe =
                dice.pick(view.all_stripes().filter(|it| !it.is_sealed() || it.moving_to.is_some()))?;
            Command::Holds {
                stripe: stripe.id,
                group: stripe.moving_to.unwrap_or(stripe.group),
                peer,
                moves: stripe.moves,
            }
        }
        _ => {
            let (rows, end) = (dice.below(8) * 9, time + dice.below(90) as i64 * layout::MINUTE);
            let unfinished = trashed.filter(|it| it.cause == Cause::Unfinished && dice.one_in(4));
            let request = AppendRequest {
                body: dice.one_in(2).then(|| dice.below(2)),
                sent_after: dice.one_in(2).then_some(seen),
                expired: dice.below(2),
                generation: (flag && dice.one_in(2))
                    .then_some(Generation { number: dice.below(3), note: Note::new(&name)? }),
                creates: unfinished.map(|_| Creation { asked: seen, retention: flag.then_some(period) }),
            };
            Command::Commit(Commit {
                table: if unfinished.is_some() || dice.one_in(30) { of_trash } else { table },
                request: (!dice.one_in(10)).then_some(request),
                group: group.id,
                append: AppendId(dice.below(1 << 20)),
                born: Snapshot(state.snapshot.0 - dice.below(3)),
                summary: Summary {
                    rows,
                    weight: rows << dice.below(12),
                    time: (token > 0).then_some((time, end)),
                    untimed: token == 0,
                    hourly: flag,
                },
                lookup_bytes: if dice.one_in(10) { 6 << 20 } else { rows },
                outlasts: dice.one_in(8),
                times: Vec::from_iter((token > 0).then_some(time..end + 1)),
                no_rows_in: if dice.one_in(4) { 0..0 } else { retention.closed_times() },
                producer: flag.then(|| (name, now / 40 + dice.below(3))),
                author: dice.pick([Author::Peer, Author::Peer, Author::Root, Author::Token([token; 8])])?,
                digest: dice.below(2),
            })
        }
    })
}

fn program(newest: u16) -> Program {
    Program { newest: Version(newest), ..Program::default() }
}

/// Two cells with a home each.
fn founding() -> Vec<Command> {
    let join = |peer| Command::Join {
        peer: PeerId(peer),
        address: String::new(),
        domain: peer.to_string(),
        cell: None,
        program: Some(program(5)),
        zone: None,
    };
    let admit = Command::Admit((0..45).map(|peer| (PeerId(peer), CellId(peer / 30))).collect());
    let home = |first| Command::FormGroup {
        members: std::array::from_fn(|slot| PeerId(first + slot as u32)),
        purpose: Purpose::Home,
        newest: None,
    };
    (0..45).map(join).chain([admit, home(0), home(30)]).collect()
}

/// Some are late, and some are delivered again.
fn entry(state: &State, sent: &mut Vec<Proposal>, dice: &mut Dice) -> Vec<Proposal> {
    let commands = match sent.is_empty() {
        true => founding(),
        false => Vec::from_iter((0..dice.below(4)).filter_map(|_| command(state, dice))),
    };
    let first = sent.len();
    for command in commands {
        let copies = match command {
            Command::Holds { stripe, group, moves, .. } => {
                let members = state.group(group).unwrap().members.into_iter().filter(|_| !dice.one_in(20));
                members.map(|peer| Command::Holds { stripe, group, peer, moves }).collect()
            }
            Command::Commit(commit) if dice.one_in(10) => {
                let retry = Commit { append: AppendId(dice.below(1 << 20)), ..commit.clone() };
                vec![Command::Commit(commit), Command::Commit(retry)]
            }
            other => vec![other],
        };
        for command in copies {
            let delay = if dice.one_in(6) { dice.below(60) } else { 0 };
            sent.push(Proposal::new(
                sent.len() as u64,
                Snapshot(state.snapshot.0.saturating_sub(delay)),
                command,
            ));
        }
    }
    let again = dice.pick(sent.iter().rev().take(200)).filter(|_| dice.one_in(6));
    sent[first..].iter().cloned().chain(again.map(|it| Proposal { again: true, ..it.clone() })).collect()
}

/// As a checkpoint has it.
fn in_parts(state: &State) -> Vec<u8> {
    let (state, parts) = state.clone().split();
    encode(&(state, Vec::from_iter(parts)))
}

#[test]
fn write_random_logs() {
    let (mut spans, mut seen) = (Vec::new(), BTreeMap::<String, u32>::new());
    let word = |text: String| text.split([' ', '(', ')']).next().unwrap().to_owned();
    for seed in 0..18 {
        let settings =
            Settings { stripe_rows: 100, producer_bytes: 2000 << (seed % 3), ..Settings::default() };
        let (mut state, mut dice, mut sent) =
            (State::new(ClusterId(seed), settings), Dice(seed << 32), Vec::new());
        // Those that begin earlier reach version 4 on their way.
        state.common.gate = format::Gate::at(Version([2, 3, 3, 4, 4, 4][seed as usize % 6]));
        (state.snapshot, state.seated) = (Snapshot(10), (17..30).map(PeerId).collect());
        for _ in 0..10 {
            let (before, mut entries) = (in_parts(&state), Vec::new());
            for _ in 0..100 {
                let (snapshot, proposals) =
                    (Snapshot(state.snapshot.0 + 1), entry(&state, &mut sent, &mut dice));
                let receipts = state.apply(snapshot, proposals.clone());
                state.take_changes();
                for (proposal, (_, verdict)) in proposals.iter().zip(&receipts) {
                    let what = match verdict {
                        Some(Outcome::Refused(why)) => format!("refused:{why:?}"),
                        Some(Outcome::CommittedAlongside { .. }) => "alongside".into(),
                        Some(_) => format!("{:?}", proposal.command),
                        None => "forgotten".into(),
                    };
                    *seen.entry(word(what)).or_default() += 1;
                }
                entries.push((snapshot, encode(&proposals), encode(&receipts)));
            }
            *seen.entry(format!("floor:{}", state.common.gate.floor)).or_default() += 1;
            assert!(state.common.gate.floor <= Version(4));
            spans.push((before, entries, in_parts(&state)));
            // As `recover` does, which begins a new log.
            if dice.one_in(5) {
                let leader = Leader { term: 1, peer: 0 };
                state.recover(
                    EntryId { leader, index: state.snapshot.0, process: Default::default() },
                    1_000_000,
                );
            }
        }
    }
    println!("{seen:?}");
    std::fs::write("catalog-logs", encode(&spans)).unwrap();
}
