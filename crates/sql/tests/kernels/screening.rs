//! Top-k over tasks that screen their rows, and lose what they have kept: exact for any shape of keys and values.

use std::sync::{Arc, Mutex};

use aggregate::*;
use async_trait::async_trait;
use expr::Expr;
use rand::prelude::*;

use crate::plain;
use crate::rounds::{data, query, zipf};
use crate::tasks::{Data, send};

#[derive(Debug, Default)]
struct Work {
    rounds: usize,
    /// Over all of a task's rows.
    passes: usize,
    /// Rows that were given a group number.
    numbered: usize,
}

struct Screened<'a> {
    data: &'a Data,
    tasks: Vec<Vec<u32>>,
    /// Whether tasks may lose their results, or do without screening, or insist on it.
    is_wayward: bool,
    /// Whether the measures are beside the keys.
    is_beside: bool,
    state: Mutex<(StdRng, Vec<Kept>, Work)>,
}

type Kept = (Option<Scanned>, Option<Pooled>);

impl Screened<'_> {
    fn scan(
        &self,
        job: &Job,
        ask: &Ask,
        (rows, pooled): (&[u32], &mut Option<Pooled>),
        random: &mut StdRng,
        work: &mut Work,
    ) -> Result<Scanned> {
        let table = Arc::new(self.data.with_labels(&self.data.table, random));
        let size = random.random_range(rows.len() / 8 + 1..=rows.len() + 1);
        let batch = |exprs: &[Expr], rows: &[u32]| {
            self.data.batch(&table, &exprs.iter().flat_map(Expr::columns).collect::<Vec<_>>(), rows, false)
        };
        let insists = self.is_wayward && random.random();
        let mut measure = |read: &[u32], random: &mut StdRng| {
            (work.passes, work.numbered) = (work.passes + 1, work.numbered + read.len());
            self.data.partial(job, ask, read, random)
        };
        let those_of = |bits: &[u64]| {
            Vec::from_iter(
                (0..rows.len()).filter(|row| bits[row / 64] >> (row % 64) & 1 == 1).map(|row| rows[row]),
            )
        };
        let (ranked, nulls_first, depth) =
            match ask.screening().filter(|_| !self.is_wayward || random.random_bool(0.9)) {
                None => return Ok(measure(rows, random)?.into()),
                Some(Screening::Only(pools)) => {
                    let mut pooler = Pooler::new(&job.keys, &table, rows.len())?;
                    rows.chunks(size).try_for_each(|rows| pooler.add(&batch(&job.keys, rows)))?;
                    let fresh = pooler.finish();
                    let bits = pooled.get_or_insert(fresh).clone().only(&pools).next(rows.len())?;
                    return Ok(Scanned::of_pools(
                        measure(&those_of(&bits), random)?,
                        Some(Unread::all_but(pools)),
                    ));
                }
                Some(Screening::Bounding { measure, nulls_first, depth }) => {
                    (&job.measures[measure], nulls_first, depth)
                }
            };
        let argument = ranked.argument.as_ref().filter(|_| ranked.kind != Kind::Count);
        let all = Vec::from_iter(job.expressions().cloned());
        let accumulators = job.measures.iter().map(|measure| Accumulator::new(measure, &table));
        let mut accumulators = accumulators.collect::<Result<Vec<_>>>()?;

        if self.is_beside {
            let mut skimmer =
                Skimmer::new(&job.keys, (argument, nulls_first), &table, rows.len(), depth, insists)?;
            let mut numbered = 0;
            for rows in rows.chunks(size.min(4096)) {
                let (batch, mut numbers) = (batch(&all, rows), Vec::new());
                if !skimmer.is_spoilt() {
                    skimmer.number(&batch, &mut numbers)?;
                    accumulators
                        .iter_mut()
                        .try_for_each(|it| it.update(&batch, Some(&numbers), skimmer.groups()))?;
                    numbered += numbers.iter().filter(|&&number| number > 0).count();
                }
            }
            let states = accumulators.into_iter().map(|it| it.finish(skimmer.groups())).collect();
            let Some(skimmed) = skimmer.finish(states)? else { return Ok(measure(rows, random)?.into()) };
            (work.passes, work.numbered, *pooled) =
                (work.passes + 1, work.numbered + numbered, Some(skimmed.pooled));
            return Ok(Scanned::bounded(
                Partial::new(skimmed.keys, skimmed.states),
                send(&skimmed.unread).0,
                ask,
            ));
        }

        let (mut grades, mut unit) = (None, 1.0);
        if let Some(argument) = argument {
            let (mut grader, argument) = (Grader::new(argument, nulls_first, &table)?, [argument.clone()]);
            let sampled =
                if self.is_wayward { random.random_range(1..=rows.len().min(50)) } else { rows.len() };
            grader.sample(&batch(&argument, &rows[..sampled]))?;
            let is_worth_it = grader.choose_unit();
            rows.chunks(size).try_for_each(|rows| grader.grade(&batch(&argument, rows)))?;
            let Some(graded) = send(&grader.finish().filter(|_| is_worth_it)).0 else {
                return Ok(measure(rows, random)?.into());
            };
            (grades, unit) = (Some(graded.0), graded.1);
        }
        let mut screen = Screen::new(&job.keys, &table, rows.len(), grades.as_ref(), depth, insists)?;
        rows.chunks(size.min(4096)).try_for_each(|rows| screen.add(&batch(&job.keys, rows)))?;
        let Some((mut chosen, keys, bounds)) = screen.finish()? else {
            return Ok(measure(rows, random)?.into());
        };
        let ((bits, packed), mut numbers) = (chosen.next(rows.len())?, Vec::new());
        let read = those_of(&bits);
        packed.decode_narrow(0..packed.len(), &mut numbers);
        accumulators
            .iter_mut()
            .try_for_each(|it| it.update(&batch(&all, &read), Some(&numbers), keys.len()))?;
        let states = accumulators.into_iter().map(|it| it.finish(keys.len())).collect();
        (work.passes, work.numbered, *pooled) =
            (work.passes + 1, work.numbered + read.len(), Some(chosen.into_pooled()));
        Ok(Scanned::bounded(Partial::new(keys, states), Some((send(&bounds).0, unit)), ask))
    }
}

#[async_trait]
impl Scatter for Screened<'_> {
    async fn scatter(&self, job: &Job, ask: &Ask) -> Result<Reply> {
        let ((random, kept, work), ask) = (&mut *self.state.lock().unwrap(), send(ask).0);
        work.rounds += 1;
        let mut replies = Vec::new();
        for (rows, (kept, pooled)) in self.tasks.iter().zip(kept) {
            pooled.take_if(|_| self.is_wayward && random.random());
            let is_lost = self.is_wayward && random.random_bool(0.1);
            match kept.as_ref().filter(|_| !is_lost).map_or(Lack::Everything, |kept| kept.lack(&ask)) {
                Lack::Nothing => {}
                Lack::Groups(rest) => {
                    replies.push(self.scan(job, &rest, (rows, pooled), random, work)?.answer(job, &rest)?)
                }
                Lack::Everything => *kept = Some(self.scan(job, &ask, (rows, pooled), random, work)?),
            }
            replies.push(send(&kept.as_ref().unwrap().answer(job, &ask)?).0);
        }
        let mut of_a_lead = Reply::merge(replies.split_off(replies.len() / 2))?;
        of_a_lead.share(&ask, 140)?;
        replies.push(send(&of_a_lead).0);
        Reply::merge(replies)
    }
}

/// By the first aggregate, descending. Ties go by the keys.
fn top(query: Aggregation, limit: usize, nulls_first: bool) -> Aggregation {
    let by_key = |column| Sort { column, descending: false, nulls_first: false };
    let by_score = Sort { column: query.keys.len(), descending: true, nulls_first };
    let order = [by_score].into_iter().chain((0..query.keys.len()).map(by_key)).collect();
    Aggregation {
        wanted: Wanted { top: Some(Top { order, limit, with_ties: false }), ..Wanted::default() },
        ..query
    }
}

fn run(data: &Data, query: &Aggregation, tasks: usize, is_wayward: bool) -> Work {
    run_where(data, query, tasks, is_wayward, true);
    run_where(data, query, tasks, is_wayward, false)
}

fn run_where(data: &Data, query: &Aggregation, tasks: usize, is_wayward: bool, is_beside: bool) -> Work {
    let rows: Vec<u32> = (0..data.rows() as u32).collect();
    let tasks: Vec<_> = rows.chunks(rows.len().div_ceil(tasks)).map(<[u32]>::to_vec).collect();
    let state = (
        StdRng::seed_from_u64(rows.len() as u64),
        tasks.iter().map(|_| (None, None)).collect(),
        Work::default(),
    );
    let scatter = Screened { data, tasks, is_wayward, is_beside, state: Mutex::new(state) };
    let finished = futures::executor::block_on(query.run(&scatter)).unwrap();
    plain::check(query, &finished, &plain::answer(data, query).unwrap());
    scatter.state.into_inner().unwrap().2
}

#[test]
fn skewed_keys_take_one_pass_and_most_rows_are_never_numbered() {
    let data = data(300_000, 1, |random, _| (zipf(random), Some(zipf(random) >> 10)));
    for (key, function, argument) in
        [("k", Function::Sum, "v"), ("name", Function::Count, "*"), ("k", Function::Sum, "third")]
    {
        let work = run(&data, &top(query(&data, &[key], &[(function, argument)]), 10, true), 3, false);
        assert!(work.rounds == 1 && work.passes == 3 && work.numbered < 120_000, "{work:?}");
    }
}

#[test]
fn beside_their_measure_skewed_keys_take_one_pass_and_the_rare_ones_are_never_numbered() {
    let data = data(600_000, 6, |random, _| (zipf(random), Some(random.random_range(0..1000))));
    for (key, function, argument) in
        [("k", Function::Sum, "v"), ("name", Function::Count, "*"), ("k", Function::Sum, "third")]
    {
        let query = top(query(&data, &[key], &[(function, argument)]), 10, true);
        let work = run_where(&data, &query, 3, false, true);
        assert!(work.rounds == 1 && work.passes == 3 && work.numbered < 450_000, "{work:?}");
    }
}

#[test]
fn a_winner_that_comes_late_in_its_task_is_found() {
    let data = data(200_000, 7, |random, row| {
        (
            if row % 100_000 > 90_000 && row % 2 == 0 { -1 } else { zipf(random) },
            Some(random.random_range(0..1000)),
        )
    });
    for is_beside in [false, true] {
        let work = run_where(
            &data,
            &top(query(&data, &["k"], &[(Function::Sum, "v")]), 5, true),
            2,
            false,
            is_beside,
        );
        assert!(work.rounds == 2 && work.passes == 4, "{work:?}");
    }
}

#[test]
fn keys_that_are_common_only_in_a_task_s_first_append_do_not_spoil_its_bounds() {
    // Each run of rows has the keys of one of 40 writers.
    let data = data(600_000, 11, |random, row| {
        (40 * (zipf(random) % 3000) + row / 10_000 % 40, Some(random.random_range(0..1000)))
    });
    let query = top(query(&data, &["k"], &[(Function::Sum, "v"), (Function::Count, "*")]), 10, true);
    let work = run(&data, &query, 2, false);
    assert!(work.rounds <= 2 && work.numbered < 300_000, "{work:?}");
}

#[test]
fn keys_that_share_a_seed_stay_apart() {
    let mix = |word: u64| {
        let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (word ^ (word >> 31)) as i64
    };
    // The seed of (k, v) is mix(k) ^ v. A key comes early enough for a seat, and its twin later.
    let twins = |first, later| {
        data(100_000, 8, move |random, row| match row % 10 {
            0 => first,
            1 if row > 60_000 => later,
            _ => (zipf(random), Some(zipf(random) % 3)),
        })
    };
    let pairs = twins((3, Some(mix(3))), (4, Some(mix(4))));
    run(&pairs, &top(query(&pairs, &["k", "v"], &[(Function::Count, "*")]), 8, true), 1, false);
    // The seed of NULL is mix(1).
    let nulls = twins((5, None), (5, Some(mix(1))));
    run(&nulls, &top(query(&nulls, &["k", "v"], &[(Function::Count, "*")]), 8, true), 1, false);
}

#[test]
fn a_winner_with_only_the_smallest_values_is_found() {
    // Key 0 has one row in twenty, all of the lowest grade. Others have a single row, which may be far greater.
    let data = data(
        200_000,
        2,
        |random, row| if row % 20 == 0 { (0, Some(100)) } else { (row, Some(zipf(random) / 2)) },
    );
    for is_wayward in [false, true] {
        run(&data, &top(query(&data, &["k"], &[(Function::Sum, "v")]), 3, true), 5, is_wayward);
    }
}

#[test]
fn a_winner_that_is_light_in_most_tasks_gets_their_rows_too() {
    let data = data(200_000, 3, |random, row| match row {
        7 => (-1, Some(1 << 40)),
        _ if row % 9_000 == 0 => (-1, Some(1)),
        _ => (zipf(random), Some(random.random_range(0..1000))),
    });
    let work = run(
        &data,
        &top(query(&data, &["k"], &[(Function::Sum, "v"), (Function::Count, "*")]), 5, true),
        4,
        false,
    );
    assert!(work.rounds == 2 && work.passes == 8 && work.numbered < 100_000, "{work:?}");
}

#[test]
fn where_bounds_prune_nothing_the_rows_are_numbered_little_more_than_once() {
    for keys in [50, 5_000, 150_000] {
        let data =
            data(200_000, 4, |random, _| (random.random_range(0..keys), Some(random.random_range(90..100))));
        let work = run(&data, &top(query(&data, &["name"], &[(Function::Sum, "v")]), 10, true), 4, false);
        assert!(work.numbered < 220_000 && work.passes <= 16, "{keys} keys: {work:?}");
    }
}

#[test]
fn a_row_that_fails_is_not_screened_out() {
    let data =
        data(50_000, 5, |random, row| if row == 777 { (-1, Some(0)) } else { (zipf(random), Some(5)) });
    let query = top(query(&data, &["k"], &[(Function::Sum, "v"), (Function::Max, "10 / v")]), 3, true);
    let state = Mutex::new((StdRng::seed_from_u64(0), vec![(None, None)], Work::default()));
    let scatter = Screened {
        data: &data,
        tasks: vec![(0..50_000).collect()],
        is_wayward: false,
        is_beside: false,
        state,
    };
    assert!(futures::executor::block_on(query.run(&scatter)).is_err());
}

#[test]
fn screened_top_k_is_exact_for_any_shape_of_keys_and_values() {
    let seeds = std::env::var("SCREENING_SEEDS").map_or(120, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let shape = &mut StdRng::seed_from_u64(seed);
        let (keys, values, nulls) =
            (shape.random_range(0..4), shape.random_range(0..9), shape.random_bool(0.3));
        let data = data(12_000 + seed as usize, seed, |random, row| {
            let (skewed, sign) = (zipf(random), if random.random_bool(0.9) { 1 } else { -1 });
            let key = [skewed, row % 3_000, row / 3, -skewed % 4_000][keys];
            let value = [
                1,
                zipf(random),
                -zipf(random),
                sign * zipf(random).pow(3),
                random.random_range(0..3),
                // The frequent keys have the small values.
                skewed,
                i64::from(random.random_bool(0.03)) * zipf(random),
                i64::MAX >> random.random_range(0..8),
                // Each is just the most that its grade allows.
                [96, 96, 96, 96, 96, 96, 96, 96, 96, 384, 1536, 6144][random.random_range(0..12)],
            ][values];
            (key, (!nulls || random.random_bool(0.9)).then_some(value))
        });
        let ranked = [
            (Function::Sum, "v"),
            (Function::Sum, "v"),
            (Function::Sum, "third"),
            (Function::Count, "*"),
            (Function::Count, "v"),
        ];
        let others =
            [(Function::Min, "v"), (Function::Avg, "third"), (Function::Count, "*"), (Function::Max, "name")];
        let address = "'10.' || CAST(abs(k) % 256 AS VARCHAR) || '.0.1'";
        let keys: [&[&str]; 6] = [
            &["k"],
            &["name"],
            &["nullif(k, 1)"],
            &["k % 7", "name"],
            &[address, "nullif(k % 50, 2)"],
            &["CAST(k AS DOUBLE)"],
        ];
        let query = query(
            &data,
            keys.choose(shape).unwrap(),
            &[*ranked.choose(shape).unwrap(), *others.choose(shape).unwrap()],
        );
        let limit = *[1, 10, 100].choose(shape).unwrap();
        run(&data, &top(query, limit, shape.random()), shape.random_range(1..12), true);
    }
}
