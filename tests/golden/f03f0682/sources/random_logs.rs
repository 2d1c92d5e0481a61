//! Wrote `catalog-logs.zst`, and the shapes of catalog version 22. It is a test module for commit f03f0682: see `README.md`.

use layout::SqlView;

use super::*;
use crate::files::encode;
use crate::panel::{Arbiter, Edition, Panel, Process};
use crate::{
    Author, Build, BuildId, Fingerprint, Invitation, Purpose, Role, RollupId, SheetSize, Ticket, Verifier,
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
    ];
    let (common, now) = (&state.common, state.snapshot.0 % 10_000);
    let view = state.view(CellId(dice.one_in(4).into()));
    let table = dice.pick(common.tables.keys().copied()).filter(|_| !dice.one_in(30)).unwrap_or_default();
    let rollup = dice.pick(common.rollups.keys().copied()).unwrap_or(RollupId(0));
    let (peer, name, flag) = (PeerId(dice.below(48) as u32), format!("n{}", dice.below(10)), dice.one_in(2));
    let (group, stripe) = (dice.pick(view.groups())?, dice.pick(view.all_stripes()));
    let member = dice.pick(group.members)?;
    let retention = common.retentions.get(&table).cloned().unwrap_or_default();
    let time = (now as i64 - dice.below(300) as i64) * layout::MINUTE;
    let token = dice.below(6) as u8;
    Some(match dice.below(100) {
        0..3 => {
            let columns = Vec::from_iter(
                (0..2 + dice.below(4)).map(|it| (format!("c{it}"), types[dice.below(9) as usize], flag)),
            );
            let timed = [vec![("ts".into(), Timestamp, true)], columns.clone()].concat();
            let schema =
                if dice.one_in(4) { Schema::lookup(columns) } else { Schema::new(timed, None, Vec::new()) };
            Command::CreateTable { name, schema: Box::new(schema.ok()?) }
        }
        3 => Command::DropTable { table, cascade: flag },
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
        10 => Command::AddColumn { table, name, ty: dice.pick(types)?, family: Family(dice.below(3) as u8) },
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
            let (stripes, sheets) = (vec![stripe.id], vec![SheetSize { names: 3, lines: 400 }]);
            let build = Build {
                id: BuildId(now),
                builder: peer,
                stripes,
                summary: stripe.summary,
                last: stripe.last,
                sheets,
                trimmed: flag,
            };
            let from = if dice.one_in(3) { dice.below(len as u64) as usize } else { len };
            Command::Rechain(view.rechain(
                group.home(),
                rollup,
                from..len,
                (token > 0).then_some(build),
            ))
        }
        19..21 => Command::SetRetention {
            table,
            period: (token > 0).then(|| std::time::Duration::from_secs(3600 * u64::from(token))),
        },
        21..25 => Command::Expire { table, period: retention.period?, horizon: time },
        25..28 => {
            let stripes = view.all_stripes().map(|it| it.id).take(12).collect();
            Command::DeleteExpired { table, floor: if flag { time } else { retention.horizon() }, stripes }
        }
        28..31 => {
            Command::Join { peer, address: name, domain: token.to_string(), cell: flag.then_some(view.cell) }
        }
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
            let edition = Edition { recovery: 0, step: now / 100 };
            Command::SetPanels(Arc::new(Panels {
                edition,
                next: (token < 3).then(|| sitting.clone()),
                sitting,
            }))
        }
        58 => Command::Redeem { ticket: Ticket { id: now, after: state.snapshot }, lot: dice.below(1000) },
        59 if flag => Command::NoSuchRelation { name },
        59 => Command::NoSuchRollup { name },
        60..68 => {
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
            Command::Commit(Commit {
                table,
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

/// Two cells with a home each.
fn founding() -> Vec<Command> {
    let join = |peer| Command::Join {
        peer: PeerId(peer),
        address: String::new(),
        domain: peer.to_string(),
        cell: None,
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

#[test]
fn write_random_logs() {
    let (mut spans, mut seen) = (Vec::new(), BTreeMap::<String, u32>::new());
    let word = |text: String| text.split([' ', '(', ')']).next().unwrap().to_owned();
    for seed in 0..10 {
        let settings =
            Settings { stripe_rows: 100, producer_bytes: 2000 << (seed % 3), ..Settings::default() };
        let (mut state, mut dice, mut sent) =
            (State::new(ClusterId(seed), settings), Dice(seed << 32), Vec::new());
        (state.snapshot, state.seated) = (Snapshot(10), (17..30).map(PeerId).collect());
        for _ in 0..10 {
            let (before, mut entries) = (encode(&state), Vec::new());
            for _ in 0..100 {
                let (snapshot, proposals) =
                    (Snapshot(state.snapshot.0 + 1), entry(&state, &mut sent, &mut dice));
                let receipts = state.apply(snapshot, proposals.clone());
                state.take_changes();
                for (proposal, (_, verdict)) in proposals.iter().zip(&receipts) {
                    let what = match verdict {
                        Some(Outcome::Refused(why)) => format!("refused:{why:?}"),
                        Some(_) => format!("{:?}", proposal.command),
                        None => "forgotten".into(),
                    };
                    *seen.entry(word(what)).or_default() += 1;
                }
                entries.push((snapshot, encode(&proposals), encode(&receipts)));
            }
            spans.push((before, entries, encode(&state)));
            // As `recover` does, which begins a new log.
            if dice.one_in(8) {
                state.skip(1 << 20);
                dice.pick(state.common.retentions.keys().copied())
                    .into_iter()
                    .for_each(|table| state.hold_retention(table));
            }
        }
    }
    println!("{seen:?}");
    std::fs::write("catalog-logs", encode(&spans)).unwrap();
}

#[test]
fn write_shapes() {
    use format::Kind;
    use format::shape::check;
    check(Kind::<crate::voter::image::Checkpoint>::first("checkpoint", 22));
    check(Kind::<crate::voter::log::Record>::first("log", 22));
    check(Kind::<Vec<Proposal>>::first("proposals", 22));
    check(Kind::<crate::roster::Roster>::first("roster", 22));
    check(Kind::<crate::tokens::Tokens>::first("tokens", 22));
    check(Kind::<crate::periods::Periods>::first("periods", 22));
    check(Kind::<Panels>::first("panels", 22));
}
