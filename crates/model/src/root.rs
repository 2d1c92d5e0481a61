//! Puts a query's rounds to a cell's relays.

use std::future::pending;
use std::pin::Pin;
use std::rc::Rc;

use crate::clock::{all, first, now, sleep};
use crate::machine::Ail;
use crate::member::REQUEST;
use crate::mix::Question;
use crate::relay::Relay;
use crate::task::{Query, Task};
use crate::world::{PEERS, World};

const FEEDERS: [usize; 3] = [3, 52, 109];
const GIVEN_UP_AFTER: f64 = 30e3;

/// How long each round took.
pub async fn ask(world: Rc<World>, question: Question) -> [f64; 2] {
    let (query, mut tasks, mut took) = (Rc::new(Query::new(world.clone(), question)), Task::all(), [0.0; 2]);
    // In a cell the client's own peer is the relay. A fleet's roots keep to the feeders.
    let (turn, is_fleet) = ((question.at * 1e3) as usize, world.set.cells > 1.0);
    let relays =
        [0, 1, 2].map(|at| if is_fleet { FEEDERS[(turn + at) % 3] } else { (turn + 47 * at) % PEERS });
    for (round, took) in took.iter_mut().enumerate().take(query.kind.rounds) {
        let (began, relay) = (now(), |peer| hand_on(query.clone(), peer, tasks.clone(), round));
        let give_up = async {
            sleep(GIVEN_UP_AFTER).await;
            Vec::new()
        };
        tasks = first(first_alive(&world, &relays, &relay), give_up).await;
        tasks.iter_mut().for_each(|task| task.is_kept = true);
        *took = now() - began;
    }
    took
}

/// Also asks the next peer once one has shown no life for a while.
fn first_alive<'a, T: 'a, F: Future<Output = T>>(
    world: &'a World,
    peers: &'a [usize],
    ask: &'a impl Fn(usize) -> F,
) -> Pin<Box<dyn Future<Output = T> + 'a>> {
    Box::pin(async move {
        let [peer, others @ ..] = peers else { return pending().await };
        let (began, is_fleet) = (now(), world.set.cells > 1.0);
        let silence = || match world.peers[*peer].ail() {
            (since, Ail::Frozen | Ail::Dead | Ail::Link) => now() - since,
            // A root also passes over a feeder whose pings take 200 ms.
            _ if is_fleet => world.peers[*peer].backlog() / 4.0,
            _ => 0.0,
        };
        let next = async {
            while silence().min(now() - began) < 50.0 && (silence() < 1e3 || !is_fleet) {
                sleep(25.0).await;
            }
            first_alive(world, others, ask).await
        };
        first(ask(*peer), next).await
    })
}

/// A feeder that has a round gives the next to the least busy of its deputies, and takes it back if that one stalls.
async fn hand_on(query: Rc<Query>, feeder: usize, tasks: Vec<Task>, round: usize) -> Vec<Task> {
    let world = &query.world;
    let deputies = if world.set.cells > 1.0 { world.set.deputies as usize } else { 0 };
    let fit = (1..=deputies).map(|nth| feeder + 5 * nth).filter(|&peer| {
        !matches!(world.peers[peer].ail(), (since, Ail::Frozen | Ail::Dead | Ail::Link) if now() - since > 1e3)
    });
    let chosen = [feeder].into_iter().chain(fit).min_by_key(|&peer| Rc::strong_count(&world.duties[peer]));
    let chosen = chosen.unwrap_or(feeder);
    let _duty = world.duties[chosen].clone();
    let ask = async |peer| {
        world.send(feeder, peer, REQUEST, false).await;
        let done = relay(query.clone(), peer, tasks.clone(), round).await;
        world.send(peer, feeder, query.kind.reply, false).await;
        done
    };
    if chosen == feeder { ask(feeder).await } else { first_alive(world, &[chosen, feeder], &ask).await }
}

async fn relay(query: Rc<Query>, top: usize, tasks: Vec<Task>, round: usize) -> Vec<Task> {
    let world = &query.world;
    world.io(top, world.set.message * 40.0).await;
    let tasks = if round == 0 { query.shared_with_mirrors(tasks).await } else { tasks };
    if world.set.tree == 0.0 {
        return Relay::run(query, top, tasks, 0..PEERS, round).await;
    }
    world.peers[top].io(world.set.message * 0.25 * tasks.len() as f64);
    let branch = |branch: usize| {
        let is_of_branch = |it: &Task| world.holder(it.group, query.kind.steps[0].0, it.slice) / 14 == branch;
        let (query, tasks) = (query.clone(), Vec::from_iter(tasks.iter().copied().filter(is_of_branch)));
        async move {
            let (world, members) = (&query.world, branch * 14..branch * 14 + 14);
            let ask = async |peer| {
                world.send(top, peer, REQUEST * tasks.len() as f64, false).await;
                let done = Relay::run(query.clone(), peer, tasks.clone(), members.clone(), round).await;
                world.send(peer, top, query.kind.reply, false).await;
                done
            };
            first_alive(world, &[0, 5, 10].map(|at| members.start + (top + at) % 14), &ask).await
        }
    };
    all((0..10).map(branch)).await.concat()
}
