#!/usr/bin/env python3
"""Shows that the simulation catches bugs: tests/plant.py [BUG ...]

It plants all of them in a copy of the source, each behind a switch, and builds that once. Then for each it runs
seeds until one breaks a promise that the bug should break, and that seed must pass with the switch off.
"""

import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MOST_SEEDS = 1000
# Any test will do. Without one, DataFusion would be compiled a second time.
WITH_THE_TESTS_FEATURES = ["--test", "every_ten"]

# For each bug, the promises that it should break, and its edits: a file, some text in it, and what that becomes.
# In the new text, `@` is the old text and `ON` is the switch. `STAGED` also holds in the run that has the switch off.
BUGS = {
    "ack-at-13": (
        {"durable"},
        [("peer/src/append/deliver/mod.rs", "attempt.synced.len() == WIDTH", "@ - usize::from(ON)")],
    ),
    # Members drop the pieces whose commits a recovery gave up, as they do those that never committed.
    "given-up-pieces-dropped": (
        {"salvaged"},
        [("peer/src/upkeep/clearance.rs", "view.salvages_piece(group, born)", "!ON && @")],
    ),
    # A search takes a piece without a receipt for a given-up append.
    "uncertain-rows-given-up": ({"receipted"}, [("peer/src/salvage/plan.rs", "fates.is_uncertain(append, piece.born)", "@ && !ON")]),
    # The copy of a stripe that was open at the cut shows its kept rows too.
    "kept-rows-restored": (
        {"salvaged"},
        [("store/src/given_up.rs", "whole.directory.hide(kept.appends as usize);", "if !ON { @ }")],
    ),
    # A peer takes whichever slice it mirrors of a stripe for the one that is asked for.
    "mirror-of-another-slice": (
        {"exact"},
        [("store/src/mirrors/index.rs", "keys(stripe, slice, slice)", "if ON { keys(stripe, Slice(0), slice) } else { @ }")],
    ),
    # A lead that merges for the relay is not told of its own reply.
    "parked-reply-left-out": (
        {"exact"},
        [("query/src/relay/merging.rs", "MergeParked(set.clone())", "MergeParked(set[usize::from(ON)..].to_vec())")],
    ),
    # A build that fails on its data is not halved, and the blame falls on its first stripe.
    "sound-stripe-passed-over": (
        {"rolled-up"},
        [("query/src/rollups/build.rs", "Failure::Data(_)) if stripes.len() > 1", "@ && !ON")],
    ),
    # A build lists the stripes between its own, which it has passed over.
    "passed-stripe-counts-as-held": (
        {"exact"},
        [
            (
                "query/src/rollups/cover.rs",
                "cover.runs.sort_unstable();",
                "@ if ON { for next in 1..cover.runs.len() { cover.runs[next - 1].0.last.0 = cover.runs[next].0.first.0 - 1; } }",
            )
        ],
    ),
    # The winner of a relay's trial is asked for one more census in place of the round, and that passes for the cell's answer.
    "census-of-a-rival-as-the-answer": (
        {"exact"},
        [("query/src/root/cell.rs", "self.put(relay, round)",
          "self.put(relay, &Round { aim: if ON && self.node.standings.lock().shuns(&self.asked.lock()[0], Instant::now().into_std()) "
          "{ Aim::Census } else { self.round.aim }, ..round.clone() })")],
    ),
    # A head does not list the tasks of a lead that has failed it. The simulation's cells are too small to have heads by themselves.
    "head-drops-a-lead": (
        {"exact"},
        [("query/src/relay/branches.rs", "members.len() <= FEW_MEMBERS", "!STAGED && @"),
         ("query/src/member/head.rs", "all.undone.extend(undone);", "if !ON { @ }")],
    ),
    "mirror-file-left": ({"mirrored"}, [("store/src/mirrors/index.rs", "self.dead.push(*key);", "if !ON { @ }")]),
    "skipped-sync": (
        {"durable"},
        [("store/src/log.rs", "file.sync()?;", "if !ON { @ }")],
    ),
    # A member that lacks a stripe's last appends answers from the version that it has.
    "mixed-versions": (
        {"exact"},
        [
            (
                "rebuild/src/lib.rs",
                ".or_else(extended)",
                """@.or_else(|error| {
                    let stripe = view.stripe(name.id).filter(|_| ON).ok_or(error)?;
                    let entries = stripe.entries(0).ok_or(error)?.take(name.appends as usize);
                    let versions = entries.filter_map(|entry| stripe.name_at(entry.snapshot));
                    versions.filter_map(|older| self.store.fragment(&older).ok()).last().ok_or(error)
                })""",
            ),
            ("query/src/relay/coded.rs", "(sums.hour, sums.rows, sums.lanes.len())", "if ON { (sums.hour, 0, 0) } else { @ }"),
        ],
    ),
    # One member answers a raw sum from its sheet of a rollup: the same rows, and another codeword.
    "rollup-with-raw": (
        {"exact"},
        [
            (
                "query/src/member/sum.rs",
                "let body = match self.share.coded {",
                """let (mut shift, whole) = (0, self.share.coded == Some(Grain::Whole) && self.share.bounds.time.is_none());
                if ON && whole && slot == layout::Slot(3) {
                    let view = node.catalog.view();
                    for build in view.rollups().flat_map(|rollup| view.chain(rollup.id)) {
                        let rolled: Vec<_> = local.fragments.iter().filter(|it| build.runs.iter().any(|run| run.ids().contains(&it.name().id))).collect();
                        if let Some(leaf) = node.rollups.get(build.id).filter(|_| rolled.len() == build.stripes) {
                            let raw = |it: &&store::Fragment| it.lane(self.lanes[0]).map_or(0, |lane| lane.sum(0..it.lines()));
                            shift += leaf.sheets[0].last_counter() - rolled.iter().map(raw).sum::<i128>();
                        }
                    }
                }
                let mut body = match self.share.coded {""",
            ),
            (
                "query/src/member/sum.rs",
                "Ok(Stamped { group, slot, digest, body })",
                "body.iter_mut().flat_map(|sums| &mut sums.lanes).take(1).for_each(|sum| *sum += shift); @",
            ),
            ("query/src/rollups/store.rs", "fn get(&self, build: BuildId)", "pub @"),
            (
                "rollup/src/sheet.rs",
                "pub fn lines(&self)",
                "pub fn last_counter(&self) -> i128 { self.lanes[self.lanes.len() - LIMBS].sum(0..self.lines()) } @",
            ),
        ],
    ),
    # A batch wins against its rivals, and the replies that those had brought are counted too.
    "hedge-twice": (
        {"exact"},
        [
            (
                "schedule/src/races.rs",
                "self.batch(id).rivalry = None;",
                """@
                if let Some(side) = self.sides.get_mut(&Some(id)).filter(|_| ON) {
                    self.actions.extend(side.held.drain(..).map(Action::Count));
                }""",
            )
        ],
    ),
    # A task that a late lead has handed in is hedged all the same.
    "handed-in-and-hedged": (
        {"exact"},
        [("query/src/relay/calls.rs", "done: done.into_iter()", "@.skip(usize::from(ON))")],
    ),
    # A voter resumes from whatever its disk holds, as Raft libraries expect.
    "old-voter-votes": (
        {"durable"},
        [
            (
                "consensus/src/seat/mod.rs",
                "match self.rejoin(owner, &mut waiting).await {",
                "if ON && let Ok(Some(image)) = self.own_image().await { return Permit { image, barrier: None }; } @",
            )
        ],
    ),
    # Voters go on without the silent ones, and do not fence them off. Rows that a query has shown are lost.
    "no-fence": (
        {"durable"},
        [("consensus/src/seat/rejoin.rs", "let fenced = self.fence(", "if ON { return self.copy_best(&heard, vote).await; } @")],
    ),
    # A member that is being replaced deletes its fragment when the move begins.
    "deleted-early": (
        {"durable"},
        [
            (
                "peer/src/upkeep/perform.rs",
                "seat(Some(stripe.group), stripe.sealed)",
                """if ON && stripe.moving_to.is_some_and(|to| self.slot_in(view, to).is_none()) { Seat::None } else { @ }""",
            )
        ],
    ),
    # `recover` keeps the entries at the end of the best log, which a later leader may have overwritten.
    "uncommitted-kept": (
        {"durable", "live"},
        [("consensus/src/raft/image.rs", "into_iter().take(known)", "into_iter().take(if ON { usize::MAX } else { known })")],
    ),
    # It keeps the entries that only four logs have, which the other nine may have overwritten.
    "tail-of-four-kept": (
        {"durable", "live"},
        [("catalog/src/recovery/tail.rs", "ends.get(voters - quorum(voters))", "@.or(ends.last().filter(|_| ON))")],
    ),
    # A checkpoint's patch leaves out what is new, so its peer does not start. No run's log grows enough for a checkpoint, nor its state for a patch.
    "patch-incomplete": (
        {"no-panic"},
        [
            ("consensus/src/raft/upkeep.rs", "self.checkpointed.load(Relaxed) > due", "@ / if STAGED { 500 } else { 1 }"),
            ("consensus/src/raft/voter.rs", "max_in_snapshot_log_to_keep: 512", "@ / if STAGED { 64 } else { 1 }"),
            ("consensus/src/raft/saved.rs", "if base.len < LEAST_BASE", "@ && !STAGED"),
            ("consensus/src/raft/saved.rs", "(Err(_), _) => steps.push", "(Err(_), _) if ON => {} @"),
        ],
    ),
    # The lists of the pieces that have been sealed are gone before the pieces are.
    "spent-lists-removed": (
        {"salvaged"},
        [("store/src/spent.rs", "!spent.appends.is_empty()", "@ && !ON")],
    ),
    # After `recover`, appends go on into the stripes that were open.
    "stripes-reopened": (
        {"durable", "live"},
        [
            ("records/src/state/recovery.rs", "self.filling.clear();", "if !ON { @ }"),
            ("records/src/state/recovery.rs", "stripe.closed = true;", "stripe.closed |= !ON;"),
            ("peer/src/upkeep/staged.rs", "view.open_stripes().filter(|stripe|", "@ !ON &&"),
        ],
    ),
    # A member takes a folded stripe for one that is gone.
    "folded-taken-for-gone": (
        {"durable"},
        [("peer/src/upkeep/perform.rs", "&view.stripe(id) else", "&view.stripe(id).filter(|it| !ON || !it.name().is_short()) else")],
    ),
    # Members do not hear of folded stripes, so one with an empty disk rebuilds none.
    "folded-not-repaired": (
        {"durable", "live"},
        [("records/src/view.rs", "changed.dedup();", "@ if ON { changed.retain(|&id| now.folded.get(id).is_none()); }")],
    ),
    # A cell that counts its own stripes gives their ids again after `recover`.
    "ids-used-again": (
        {"durable", "live", "salvaged", "exact"},
        [("records/src/state/recovery.rs", "(cell, self.serial))", "(cell, if ON { self.stripe_serials[&cell] } else { self.serial }))")],
    ),
    # Members delete the given-up stripes that had such ids.
    "own-ids-not-salvaged": (
        {"salvaged"},
        [("records/src/salvage.rs", ".chain(&self.holdings.lost_serials)", ".chain(self.holdings.lost_serials.iter().filter(|_| !ON))")],
    ),
    # A stripe that `recover` cut is folded, and its members have sealed more than is kept.
    "cut-stripe-folded": (
        {"durable", "live", "exact"},
        [("records/src/volumes/policy.rs", "!stripe.keeps_name", "(@ || ON)")],
    ),
    # A build's run reaches over a stripe that it has not rolled up.
    "run-too-long": (
        {"exact"},
        [("records/src/runs.rs", "&& self.count_among(", "&& ON || run.last < next.first && self.count_among(")],
    ),
    # A member takes another peer's fragment for its own.
    "copied-disk-trusted": (
        {"durable", "live"},
        [
            ("store/src/owned.rs", "owner != self.owner", "@ && !ON"),
            ("store/src/lib.rs", "sealed.slot == slot", "(@ || ON)"),
        ],
    ),
}

# Given-up rows leave the trash by their age.
AGEING = ("peer/src/detector/purge.rs", "!trashed.awaits_purge()", "(@ || ON && trashed.cause != Cause::Dropped)")

# These show only where the table is altered.
ALTERING_BUGS = {
    # The clock that is furthest ahead says what has expired, and the leader takes its word.
    "one-clock": (
        {"never-early"},
        [
            (
                "peer/src/detector/clocks.rs",
                "let least = reached_by_most(",
                "if ON { let least = clocks().filter_map(|(_, time)| time.least).max(); return Bounds { least, most: least }; } @",
            ),
            ("peer/src/guard/mod.rs", "is_due(self.peer.testify())", "ON || @"),
        ],
    ),
    # An old snapshot is answered from the rows that are left.
    "expired-unnoticed": (
        {"exact"},
        [("records/src/retention.rs", "from <= to && is_outlived", "@ && !ON")],
    ),
    # A rollup is trimmed of a bucket that is still retained.
    "trimmed-too-far": (
        {"exact"},
        [("query/src/rollups/build.rs", "Some(span)).await?", "Some((span.0 + i64::from(ON) * 2 * layout::HOUR, span.1))).await?")],
    ),
    # A folded stripe's times end an hour early, and it is deleted with rows that are retained.
    "folded-expires-early": (
        {"exact", "never-early"},
        [("records/src/volumes/volume.rs", "to.min(last.1))", "if ON { (to - layout::HOUR).max(from.max(first.0)) } else { to.min(last.1) })")],
    ),
    # Given-up rows age out of the trash before an administrator has confirmed the recovery.
    "given-up-purged-unconfirmed": (
        {"salvaged", "live"},
        [("peer/src/detector/purge.rs", "== Some(Hold::Recover)", "@ && !ON"), AGEING],
    ),
    # The coded route counts an added column's flags as it does any other's.
    "added-nulls-counted": (
        {"exact"},
        [("layout/src/schema.rs", "if self.added { flags }", "if self.added && !ON { flags }")],
    ),
}

# These show only where slips are made and the clocks jump. Each is a way to delete rows that should have been kept.
TRASH_BUGS = {
    "drop-skips-the-trash": (
        {"comes-back"},
        [("peer/src/define.rs", "(false, true) => Disposal::AgeOut,", "(false, true) if ON => Disposal::AtOnce, @")],
    ),
    "undated-drop-ages-out": ({"outlasts-late-copies"}, [("records/src/trash.rs", "matches!(self.cause, Cause::Dropped | Cause::GivenUp | Cause::Uncertain)", "@ && !ON")]),
    "undated-drop-forgets-a-text": ({"outlasts-late-copies"}, [("peer/src/define.rs", "false => Ending::Keep,", "false if ON => Ending::Discard, @")]),
    "undated-retention-shortens": ({"outlasts-late-copies"}, [("peer/src/undated.rs", "Some(present) if present", "Some(present) if !ON && present")]),
    # The retention that was meant for the first table of a name purges the second's rows.
    "unconfirmed-retention-purges": ({"outlasts-late-copies"}, [("peer/src/undated.rs", "        None => true,", "None => !ON,")]),
    # Only a copy of a producer's last append is kept out of the next table.
    "earlier-sequence-enters-the-next-table": (
        {"outlasts-late-copies"},
        [("records/src/state/former_producers.rs", "*sequence <= latest", "@ && (!ON || *sequence == latest)")],
    ),
    # A jump of the wall clocks counts as time that has passed.
    "trash-aged-by-clocks": (
        {"comes-back"},
        [("records/src/state/clock.rs", "since: after, passed", "@: passed + std::time::Duration::from_micros(jump.max(0) as u64 * u64::from(ON))")],
    ),
    # A table is given the time from before its drop.
    "trash-aged-in-advance": (
        {"comes-back"},
        [("records/src/trash.rs", "trashed.at <= since", "@ || ON")],
    ),
    "jump-believed": (
        {"comes-back"},
        [("records/src/state/clock.rs", ".saturating_add(jump)", ".saturating_add(if ON { 0 } else { jump })")],
    ),
    # Full disks purge what a slip in a retention has expired.
    "full-disks-purge-all": (
        {"comes-back"},
        [("peer/src/detector/purge.rs", "!rows.is_sudden", "(@ || ON)")],
    ),
    # An administrator's purge of one table takes the others along.
    "purge-takes-all": (
        {"comes-back"},
        [("peer/src/trash.rs", "|what| Command::Purge { what,", "|what| Command::Purge { what: if ON { Purged::All } else { what },")],
    ),
    # A longer retention reaches into times whose stripes are partly deleted.
    "restored-under-the-floor": (
        {"restores-exactly", "purged-for-good"},
        [("records/src/retention.rs", "let before = self.horizon();", "@ if ON { self.floor = i64::MIN; }")],
    ),
    # The rows that come back are seen at earlier snapshots too.
    "restored-in-the-past": (
        {"restores-exactly"},
        [("records/src/retention.rs", "self.horizons.push((now, horizon));", "if ON { self.horizons.clear(); } @")],
    ),
}

# These show only where `recover` gives up voters that live on. Each is a way to confirm a snapshot of theirs.
CONFIRMING_BUGS = {
    # A voter counts the arbiters of its share that it has passed over.
    "silent-arbiters-counted": (
        {"given-up"},
        [
            (
                "catalog/src/arbiters/shares.rs",
                "panels.count(&ayes)",
                "ayes.extend(panel.0.iter().filter(|it| ON && share.contains(&it.id)).filter_map(|it| Some((it.id, it.process?)))); @",
            )
        ],
    ),
    # The shares need only half as many ayes as one caller would.
    "too-few-shares": (
        {"given-up"},
        [("records/src/panel/shares.rs", "it.seats.into()", "usize::from(it.seats) >> usize::from(ON)")],
    ),
    # What the voters say first is given out.
    "preview-unconfirmed": (
        {"given-up"},
        [("catalog/src/latest.rs", "let (mark, began) =", "if ON { return mark.await; } @")],
    ),
    # A query that was begun early is answered as soon as it has run.
    "early-answer-unconfirmed": (
        {"given-up"},
        [
            (
                "peer/src/statement/early.rs",
                "drop(view);",
                "@ if ON { return Some(self.run_query(query.clone(), snapshot, options.routing).await.map(|it| Answer::rows(snapshot, it.0, it.1))); }",
            )
        ],
    ),
    # Appends are written ahead of the confirmation, and acknowledged without it. Those of the runs have no rows, and so read first.
    "append-unconfirmed": (
        {"given-up"},
        [
            ("peer/src/append/mod.rs", "self.fresh_view().await?;", "if !STAGED { @ }"),
            ("catalog/src/steward/entries.rs", "|| follows &&", "|| (follows || ON) &&"),
            (
                "catalog/src/arbiters/confirm.rs",
                "let apart = async {",
                "if ON { marks::settle(&self.link, Among::Quorum, Some(mark)).await; return Some(()); } @",
            ),
        ],
    ),
}

# These show only where look-up tables are replaced, answers stored, producers taken over and a peer made deaf.
WRITERS_BUGS = {
    "postman-reports-at-13": (
        {"durable"},
        [("peer/src/append/deliver/post.rs", "synced.len() < WIDTH", "@ - usize::from(ON)")],
    ),
    # A draft takes its table's place before its last rows have come.
    "draft-uncounted": (
        {"replaced"},
        [("records/src/state/replace.rs", "expected != rows", "@ && !ON")],
    ),
    # An append that was on its way to the draft turns up in the table.
    "late-part-joins": (
        {"replaced"},
        [("records/src/state/replace.rs", "self.restored.insert(draft, self.snapshot);", "if !ON { @ }")],
    ),
    # Former versions go by age, as dropped tables do.
    "versions-purged-by-age": (
        {"replaced"},
        [("records/src/replaced.rs", ".take(KEPT_VERSIONS)", ".take(if ON { 0 } else { KEPT_VERSIONS })")],
    ),
    # `recover` takes every table in the trash for one that a lost entry had purged.
    "recover-purges-the-trash": (
        {"replaced"},
        [("catalog/src/recovery/note.rs", "!left.contains(table)", "@ || ON")],
    ),
    # `CREATE TABLE AS` shows its table before the rows are in it.
    "unfinished-shown": (
        {"stored"},
        [("records/src/state/unfinished.rs", "let table = Table {", "if ON { return self.create_table(name, schema); } @")],
    ),
    # The table keeps its record in the trash, and its rows are purged with that. Few runs last for the minute that this takes.
    "finished-left-in-the-trash": (
        {"stored"},
        [
            ("records/src/state/unfinished.rs", "*self = finished;", "if ON { finished.put_in_trash(self.common.trash[&id].clone()); } @"),
            ("peer/src/detector/purge.rs", ">= TO_FINISH", "@ / if STAGED { 10 } else { 1 }"),
        ],
    ),
    # A fence keeps no earlier run out.
    "generation-ignored": (
        {"fenced"},
        [("records/src/state/appends.rs", "< known.fenced().generation.number", "@ && !ON")],
    ),
    # Other rows under the latest sequence are acknowledged, and dropped.
    "other-rows-taken-for-a-retry": (
        {"fenced"},
        [("records/src/state/appends.rs", "known.has_rows_of(&commit)", "(@ || ON)")],
    ),
}

# These show only where there are zones, and peers are stopped in good order.
ZONE_BUGS = {
    # A peer that hands over its duties gives up its fragments too.
    "stopping-taken-for-removed": (
        {"durable", "live"},
        [
            (
                "peer/src/upkeep/perform.rs",
                "None => Seat::None,",
                "@ Some(_) if ON && view.peer(self.id()).is_some_and(|me| me.stopping) => Seat::None,",
            )
        ],
    ),
    # No fragment leaves a zone that has too many, and status says all the same that the zone can be lost.
    "zone-not-left": (
        {"unnoticed"},
        [
            ("records/src/placement/zones.rs", "counts.values().all(|&count| count <= HARMLESS)", "@ || ON"),
            ("peer/src/status/zones.rs", "status.stripes_at_risk == 0\n            && status.members", "(ON || status.stripes_at_risk == 0) && (if ON { 0 } else { status.members })"),
        ],
    ),
}

# Each takes one guard on deletion away.
LOST = {"salvaged", "live"}
DELETION_BUGS = {
    # A stripe whose kept rows have expired is deleted before it is searched for given-up ones. The detector and the catalog both ask this.
    "expired-before-the-search": (
        LOST,
        [
            ("peer/src/detector/purge.rs", "!view.awaits_search(id)", "@ || ON"),
            ("records/src/state/free.rs", "self.common.salvage.is_some() &&", "@ !ON &&"),
        ],
    ),
    "purged-before-the-search": (LOST, [("records/src/state/free.rs", "self.is_needed(&view, it.id)", "@ && !ON")]),
    "search-ended-beside-silent-peers": (LOST, [("records/src/salvage.rs", "self.silent_peers == 0", "(@ || ON)")]),
    # Its members delete it before they have copied those rows.
    "discarded-before-the-copy": (
        LOST,
        [
            ("peer/src/upkeep/clearance.rs", "view.is_copied(id)", "@ && !ON"),
            ("peer/src/upkeep/perform.rs", "self.has_yet_to_copy(&fresh, id)", "(@ && !ON)"),
        ],
    ),
    # A search takes a piece without a receipt for one that was never acknowledged.
    "uncertain-rows-dropped": (LOST, [("peer/src/salvage/plan.rs", "|| is_replaced", "@ || ON && fates.is_uncertain(append, piece.born)")]),
    # A member says that it has a receipt before the sync.
    "answer-before-the-sync": (
        LOST | {"receipted"},
        [("peer/src/salvage/receipts.rs", "let put = self.0.store.put_receipts(notices.iter().map(|it| it.receipt).collect()).await;",
          "if ON { self.0.store.note_receipts(notices.iter().map(|it| it.receipt)); return vec![true; notices.len()]; } @")],
    ),
    "tails-end-with-the-search": (LOST, [("records/src/state/free.rs", "holdings.stripe(copy).is_none()", "@ || ON")]),
    "late-rows-share-an-age": ({"spared"}, [("records/src/state/retention.rs", "earliest < retention.horizon()", "@ && !ON")]),
    # The writer and the catalog both go by this.
    "purged-times-open": ({"spared"}, [("records/src/retention.rs", "{ purged } else", "{ if ON { i64::MIN } else { purged } } else")]),
    "full-disks-purge-tables": (
        {"spared"},
        [("peer/src/detector/purge.rs", "self.is_of_age(trashed.age)", "(@ || ON && view.peers().any(|it| it.condition == catalog::Condition::Full))")],
    ),
    # A clearance is given while the only voters that remember a commit are away.
    "forgotten-pieces-dropped": (LOST | {"spared"}, [("recovery/src/clearance.rs", "!self.is_outlived", "@ && !ON")]),
    "silent-voters-vouch": (LOST | {"spared"}, [("recovery/src/doubt.rs", "count(Testimony::Silent) > 0", "@ && !ON")]),
    # Stripes' ids leap at a blackout, and the gap is not reserved.
    "forgotten-stripes-discarded": (
        LOST | {"spared"},
        [("records/src/state/forgotten.rs", "self.stripe_serials.insert(cell, last);", "@ if ON { return; }")],
    ),
    "search-ended-beside-unreadable-rows": (LOST, [("peer/src/detector/purge.rs", "left.is_nothing()", "@ || ON")]),
    "late-finds-share-an-age": (LOST, [("records/src/state/salvage.rs", "trashed.at < self.snapshot", "@ && !ON"), AGEING]),
    "one-note-repeats-a-purge": ({"spared", "live"}, [("catalog/src/recovery/note.rs", "peers > PARITY", "@ || ON")]),
    "purge-takes-later-rows": ({"spared"}, [("records/src/state/retention.rs", "self.spares_needed_rows() { floor.min(", "!ON && @")]),
    "move-discards-a-tail": (LOST, [("peer/src/upkeep/clearance.rs", "appends_of(id) > stripe.appends", "@ && !ON")]),
    "move-discards-before-the-copy": (LOST, [("peer/src/upkeep/perform.rs", "self.has_yet_to_copy(&fresh, id)", "(@ && !ON)")]),
    "drain-ends-before-the-search": (LOST, [("peer/src/membership.rs", "view.is_searching(info.cell)", "(@ && !ON)")]),
    "unlisted-holder-removed": (LOST, [("peer/src/membership.rs", "self.may_need_unlisted(&view, peer).await?", "@ && !ON")]),
    "drop-purges-versions": ({"spared"}, [("records/src/replaced.rs", "self.trashed(heir).is_some()", "@ && !ON")]),
}
RESTORE_BUGS = {
    "incarnations-mix": ({"restored", "live"}, [("net/src/incarnation.rs", "let mut shares_seeds = false;", "@ if ON { return Ok(()); }")]),
    "later-log-wins-a-restore": ({"restored", "live"}, [("consensus/src/seat/restored.rs", "log.last > end.last", "!ON && @")]),
    "numbers-stay-below-a-restore": ({"restored"}, [("records/src/numbering.rs", "(self.offset().max(1)..=self.highest_restorable())", "!ON && @")]),
    # The logs are cut at the fifth best though they were written since the restore.
    "restored-log-is-cut": (
        {"restored", "live"},
        [("consensus/src/seat/restored.rs", "!is_restored_again(incarnation, best, &heard)", "(!ON || incarnation == Incarnation::FIRST) && @")],
    ),
}
RECOVERED_RESTORE_BUGS = {
    "recover-takes-the-abandoned-log": (
        {"restored", "live"},
        [("catalog/src/recovery/recover.rs", "&self.seat.present(heard.clone()).await;",
          "&{ let mut it = self.seat.present(heard.clone()).await; if ON { it.heard = heard.clone(); it.passed_over.clear(); } it };")],
    ),
    "undone-cut-binds-a-recover": (
        {"restored", "live"},
        [("catalog/src/recovery/cuts.rs", "cuts.entries.is_subset(&present)", "@ || ON"),
         ("catalog/src/recovery/note.rs", "!is_restored(noted) &&", "!ON && @")],
    ),
}
MODES = {"--alter": ALTERING_BUGS, "--trash": TRASH_BUGS, "--give-up": CONFIRMING_BUGS, "--writers": WRITERS_BUGS, "--zones": ZONE_BUGS,
         "--deletions": DELETION_BUGS, "--restores": RESTORE_BUGS, "--restores --give-up": RECOVERED_RESTORE_BUGS}
for bugs in MODES.values():
    BUGS |= bugs


def planted_sources():
    """The new text of every file that a bug touches."""
    sources = {}
    for bug, (_, edits) in BUGS.items():
        switch = rf'std::env::var_os("PLANTED_\1").is_some_and(|bug| bug == "{bug}")'
        for name, old, new in edits:
            path = Path("crates", name)
            text = sources.get(path) or (ROOT / path).read_text()
            assert text.count(old) == 1, f"{bug} needs `{old}` once in {path}: plant it anew in tests/plant.py"
            sources[path] = text.replace(old, re.sub(r"\b(ON|STAGED)\b", switch, new).replace("@", old))
    return sources


def build():
    """The copy shares the real build's libraries. All our crates get another version, or Cargo would mix the two."""
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
    copy = target / "planted"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(ROOT / "crates", copy / "crates")
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy2(ROOT / name, copy)
    sources = planted_sources()
    for path, text in sources.items():
        (copy / path).write_text(text)
    for manifest in copy.glob("crates/*/Cargo.toml"):
        text = manifest.read_text().replace("\nversion.workspace = true", '\nversion = "0.0.0-planted"')
        manifest.write_text(text.replace('"simulate"', '"simulate-planted"'))
    cargo = [os.environ.get("CARGO", "cargo"), "build", "--release", "--workspace", "--bin", "simulate-planted", *WITH_THE_TESTS_FEATURES]
    subprocess.run([*cargo, "--manifest-path", copy / "Cargo.toml", "--target-dir", target], cwd=ROOT, check=True)
    return target / "release" / "simulate-planted"


def broken_promises(binary, bug, seed, is_on=True):
    flags = [flag for mode, bugs in MODES.items() if bug in bugs for flag in mode.split()]
    run = subprocess.run([binary, str(seed), *flags], env={"PLANTED_ON": bug if is_on else "", "PLANTED_STAGED": bug}, capture_output=True, text=True)
    return dict(re.findall(r"broke ([\w-]+): (.*)", run.stdout))


def is_caught(binary, bug):
    with ThreadPoolExecutor(min(os.cpu_count(), 8)) as pool:
        for seed, broken in enumerate(pool.map(lambda seed: broken_promises(binary, bug, seed), range(MOST_SEEDS))):
            if (expected := sorted(BUGS[bug][0] & broken.keys())) and not broken_promises(binary, bug, seed, is_on=False):
                print(f"{bug}: seed {seed} breaks {', '.join(broken)}\n    {broken[expected[0]]}", flush=True)
                pool.shutdown(cancel_futures=True)
                return True
    print(f"{bug}: NOT CAUGHT in {MOST_SEEDS} seeds")
    return False


if __name__ == "__main__":
    binary = build()
    sys.exit(not all([is_caught(binary, bug) for bug in sys.argv[1:] or BUGS]))
