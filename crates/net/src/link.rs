//! All that this peer knows of one other: its address and its connections.
//!
//! New calls take the *current* connection. If both peers dial at once, both settle on the one that the lower
//! id dialled, and the other is retired once its calls end. A peer is Down only because its current connection
//! broke or could not be made, and is then dialled again for as long as anyone takes an interest in it.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::connection::{Call, Connection};
use crate::driver::Driver;
use crate::frame::Method;
use crate::handshake::Greeted;
use crate::health::now;
use crate::payload::Payload;
use crate::{Net, NetError, PeerId, Request};

/// How soon after a failed dial a call, or a question about health, may cause another.
const REDIAL_ON_DEMAND: Duration = Duration::from_millis(50);
const REDIAL_UNASKED: Duration = Duration::from_secs(1);
const INTEREST: Duration = Duration::from_secs(30);
/// Calls to a peer that is Down wait only for a dial younger than this: an older one is going nowhere.
pub(crate) const HOPEFUL_DIAL: Duration = Duration::from_millis(250);

pub(crate) struct Link {
    pub peer: PeerId,
    pub state: Mutex<State>,
    /// Notified when it answers a ping or a dial, and when it goes down.
    pub changed: Notify,
}

pub(crate) struct State {
    pub is_down: bool,
    pub current: Option<Arc<Connection>>,
    /// Those that have a socket. `current` is not among them while it is being dialled.
    open: Vec<Arc<Connection>>,
    address: Option<String>,
    /// The address that a caller's own replaced. That caller may have been a second process with this id, which has ended.
    former: Option<String>,
    /// Where it said that it is, when it last connected.
    stated: Option<String>,
    process: Option<u64>,
    dialled: Option<Instant>,
    wanted: Option<Instant>,
    probing: bool,
    revoked: bool,
}

impl State {
    pub(crate) fn uses(&self, connection: &Arc<Connection>) -> bool {
        self.current.as_ref().is_some_and(|current| Arc::ptr_eq(current, connection))
    }

    fn is_connected(&self) -> bool {
        self.open.iter().any(|open| self.uses(open))
    }

    /// If there are two addresses, they are tried in turn.
    fn give_up_on(&mut self, address: &str) {
        if self.former.is_some() && self.address.as_deref() == Some(address) {
            std::mem::swap(&mut self.address, &mut self.former);
        }
    }

    fn is_of_interest(&self) -> bool {
        self.wanted.is_some_and(|wanted| wanted.elapsed() < INTEREST)
    }

    fn dialled_within(&self, span: Duration) -> bool {
        self.dialled.is_some_and(|dialled| dialled.elapsed() < span)
    }
}

impl Net {
    /// Whether `peer` is in the middle of a long reply to a call of this kind, and has sent a part of it within `span`.
    pub fn is_replying<R: Request>(&self, peer: PeerId, span: Duration) -> bool {
        let open = self.0.links.read().get(&peer).map(|link| link.state.lock().open.clone());
        open.iter()
            .flatten()
            .filter_map(|it| it.last_part(Method::of::<R>()))
            .any(|when| when.elapsed() < span)
    }

    /// A peer that connects to this one brings its own address.
    pub fn learn(&self, peer: PeerId, address: impl Display) {
        let (links, address) = (self.0.links.read(), address.to_string());
        let Some(link) = links.get(&peer).cloned() else {
            self.0.strangers.lock().insert(peer, address.into());
            return;
        };
        drop(links);
        let (mut state, address) = (link.state.lock(), Some(address));
        state.former = None;
        if state.address != address {
            (state.address, state.dialled) = (address, None);
        }
    }

    /// Takes word that a peer is away. It is no longer dialled for the sake of those who asked about it before. In an outage that
    /// is its whole cell, who would all shake hands with it in the second of its return.
    pub fn note_absence(&self, peer: PeerId) {
        let Some(link) = self.0.links.read().get(&peer).cloned() else { return };
        link.state.lock().wanted = None;
    }

    /// Takes word that a peer is back after a stop. Unless it is connected or being dialled, it is then like one never tried. Only
    /// those who take an interest in a peer dial it again, so to all others it would still be Down when they next need it.
    pub fn note_return(&self, peer: PeerId) {
        let Some(link) = self.0.links.read().get(&peer).cloned() else { return };
        let mut state = link.state.lock();
        if state.current.is_none() && state.open.is_empty() && !state.revoked {
            (state.is_down, state.process) = (false, None);
        }
    }

    /// Tells apart the processes of a peer. It is that of the last connection, unless the peer has [returned](Self::note_return) since.
    pub fn process(&self, peer: PeerId) -> Option<u64> {
        let link = self.0.links.read().get(&peer).cloned()?;
        link.state.lock().process
    }

    /// Where a peer says that it is, if it is connected now. What was [learned](Self::learn) may be out of date.
    pub fn connected_at(&self, peer: PeerId) -> Option<String> {
        let link = self.0.links.read().get(&peer).cloned()?;
        let state = link.state.lock();
        state.stated.clone().filter(|_| state.is_connected())
    }

    pub(crate) fn last_learned(&self, peer: PeerId) -> Option<String> {
        let link = self.0.links.read().get(&peer).cloned();
        match link {
            Some(link) => link.state.lock().address.clone(),
            None => self.0.strangers.lock().get(&peer).map(ToString::to_string),
        }
    }

    /// Whether it has an address for `peer`, and that is not this one.
    pub(crate) fn knows_elsewhere(&self, peer: PeerId, address: &str) -> bool {
        let link = self.link(peer);
        let state = link.state.lock();
        state.address.is_some() && !state.address.iter().chain(&state.former).any(|known| known == address)
    }

    /// Like [`Self::learn`], for hearsay: an address that is known already is still tried too.
    pub fn suggest(&self, peer: PeerId, address: String) {
        let link = self.link(peer);
        let mut state = link.state.lock();
        match &state.address {
            None => state.address = Some(address),
            Some(known) if *known != address && state.former.is_none() => state.former = Some(address),
            Some(_) => {}
        }
    }

    /// All who are connected now, and where they say that they are.
    pub fn connected(&self) -> Vec<(PeerId, String)> {
        let peers = Vec::from_iter(self.0.links.read().keys().copied());
        peers.into_iter().filter_map(|peer| Some((peer, self.connected_at(peer)?))).collect()
    }

    /// Whether a peer that was Down is connected again, once a dial begun after `since` has had its chance.
    ///
    /// For callers that would otherwise fail. An earlier dial may have been sent into a partition that has healed,
    /// and TCP repeats it only after seconds. This waits for at most two [`HOPEFUL_DIAL`]s.
    pub async fn is_back(&self, peer: PeerId, since: Instant) -> bool {
        let link = self.link(peer);
        for _ in 0..2 {
            let changed = link.changed.notified();
            let Some(dialled) = link.hopeful_dial(self, since) else { break };
            _ = timeout_at(dialled + HOPEFUL_DIAL, changed).await;
        }
        !self.is_down(peer)
    }

    /// Cuts `peer` off for as long as this process lives, whatever certificate it shows.
    pub fn revoke(&self, peer: PeerId) {
        self.0.revoked.lock().entry(peer).or_insert_with(Instant::now);
        let link = self.link(peer);
        let mut state = link.state.lock();
        (state.revoked, state.is_down) = (true, true);
        link.changed.notify_waiters();
        let current = state.current.take();
        state.open.iter().chain(&current).for_each(|connection| connection.close(NetError::Lost(peer)));
    }

    pub(crate) fn link(&self, peer: PeerId) -> Arc<Link> {
        let known = self.0.links.read().get(&peer).cloned();
        let new = || {
            let address = self.0.strangers.lock().remove(&peer).map(String::from);
            Link::new(peer, address)
        };
        known.unwrap_or_else(|| self.0.links.write().entry(peer).or_insert_with(new).clone())
    }
}

impl Link {
    fn new(peer: PeerId, address: Option<String>) -> Arc<Self> {
        let state = State {
            is_down: false,
            current: None,
            open: Vec::new(),
            address,
            former: None,
            stated: None,
            process: None,
            dialled: None,
            wanted: Some(Instant::now()),
            probing: false,
            revoked: false,
        };
        Arc::new(Self { peer, state: Mutex::new(state), changed: Notify::new() })
    }

    pub(crate) fn hang_up(&self) {
        self.state.lock().open.iter().for_each(|connection| connection.close(NetError::Lost(self.peer)));
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.state.lock().revoked
    }

    pub(crate) fn uses(&self, connection: &Arc<Connection>) -> bool {
        self.state.lock().uses(connection)
    }

    pub(crate) fn call(
        self: &Arc<Self>,
        net: &Net,
        request: Payload,
        is_held: bool,
    ) -> Result<Call, NetError> {
        let mut state = self.state.lock();
        self.want(net, &mut state);
        let hopeless = state.is_down && !state.dialled_within(HOPEFUL_DIAL);
        state
            .current
            .as_ref()
            .filter(|_| !hopeless)
            .ok_or(NetError::Unreachable(self.peer))?
            .call(request, is_held)
    }

    /// Notes an interest in the peer, and dials it if that is due.
    pub(crate) fn want(self: &Arc<Self>, net: &Net, state: &mut State) {
        state.wanted = Some(Instant::now());
        if !state.is_down || !state.dialled_within(REDIAL_ON_DEMAND) {
            self.dial(net, state);
        }
    }

    /// When the dial began that is worth waiting for, if any is. It starts one if none has begun after `since`.
    fn hopeful_dial(self: &Arc<Self>, net: &Net, since: Instant) -> Option<Instant> {
        let mut state = self.state.lock();
        let is_hopeful = |state: &State| state.current.is_some() && state.dialled_within(HOPEFUL_DIAL);
        if state.is_down && !is_hopeful(&state) && state.dialled.is_none_or(|dialled| dialled < since) {
            // The earlier dial goes on, since the link may only be slow. If both succeed, one is retired.
            state.current = None;
            self.dial(net, &mut state);
        }
        state.dialled.filter(|_| state.is_down && is_hopeful(&state))
    }

    fn dial(self: &Arc<Self>, net: &Net, state: &mut State) {
        if state.current.is_some() {
            return;
        }
        let address = state.address.clone().filter(|_| !state.revoked && !*net.0.stopped.borrow());
        let Some(address) = address else { return };
        net.count_call("dial");
        let connection = Connection::new(self.peer);
        state.dialled = Some(Instant::now());
        // One that is known to be down says nothing of how long dials usually take.
        if !state.is_down {
            net.0.estimates.lock().dial(self.peer, now());
        }
        state.current = Some(connection.clone());
        let (net, link, was_down) = (net.clone(), self.clone(), state.is_down);
        tokio::spawn(async move {
            // Made in the task, because dropping it takes the lock that the spawner holds.
            let attempt = Attempt { net: net.clone(), link, connection };
            net.until_stopped(async {
                let is_hopeless = || attempt.connection.fail_unsent_calls();
                match net.dial(attempt.link.peer, &address, was_down, is_hopeless).await {
                    Ok(greeted) => attempt.drive(greeted, true).await,
                    Err(error) => {
                        tracing::debug!(peer = %attempt.link.peer, %error, "cannot connect");
                        attempt.link.state.lock().give_up_on(&address);
                    }
                }
            })
            .await;
        });
    }

    pub(crate) async fn accepted(self: Arc<Self>, net: &Net, greeted: Greeted) {
        Attempt { net: net.clone(), connection: Connection::new(self.peer), link: self }
            .drive(greeted, false)
            .await;
    }

    /// Starts no more calls on `connection`, so that it closes without anyone being thought dead.
    pub(crate) fn retire(&self, net: &Net, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        if state.uses(connection) {
            state.current = None;
            net.0.estimates.lock().forget(self.peer);
        }
        connection.leave();
    }

    /// Dials a peer that is Down now and then, so that the next to ask finds it Up if it is back.
    async fn probe(self: Arc<Self>, net: Net) {
        loop {
            sleep(REDIAL_UNASKED).await;
            let mut state = self.state.lock();
            state.probing = state.is_down && state.is_of_interest();
            if !state.probing {
                return;
            }
            self.dial(&net, &mut state);
        }
    }
}

/// One connection's life, from its dial or its acceptance. However that ends, dropping this cleans up.
struct Attempt {
    net: Net,
    link: Arc<Link>,
    connection: Arc<Connection>,
}

impl Attempt {
    async fn drive(&self, (stream, hello): Greeted, dialled_here: bool) {
        let Self { net, link, connection } = self;
        let mut was_slow = false;
        {
            let mut state = link.state.lock();
            if state.revoked {
                return;
            }
            if state.process.replace(hello.process) != Some(hello.process) {
                state.open.drain(..).for_each(|dead| dead.close(NetError::Lost(link.peer)));
            }
            state.stated = Some(hello.address.clone());
            if !dialled_here && state.address.as_ref() != Some(&hello.address) {
                state.former = state.address.replace(hello.address);
            }
            let preferred = dialled_here == (net.me() < link.peer);
            if preferred || !state.is_connected() {
                state.open.iter().for_each(|former| former.leave());
                state.current = Some(connection.clone());
                // Whatever was asked on another connection will not be answered on this one.
                was_slow = net.0.estimates.lock().answered(link.peer, flow::Load::default(), now());
            } else {
                connection.leave();
            }
            state.open.push(connection.clone());
            state.is_down = false;
        }
        link.heard(net);
        // Otherwise one slow handshake would have the peer thought late until somebody next asks.
        if was_slow {
            link.ping(net, Duration::ZERO);
        }
        link.changed.notify_waiters();
        if let Err(error) = Driver::new(net, link, connection, stream).run().await {
            tracing::debug!(peer = %link.peer, %error, "lost a connection");
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let peer = self.link.peer;
        let mut state = self.link.state.lock();
        let was_open = state.open.extract_if(.., |open| Arc::ptr_eq(open, &self.connection)).count() > 0;
        let mut start_probing = false;
        if state.uses(&self.connection) {
            (state.current, state.is_down) = (None, true);
            self.net.0.estimates.lock().forget(peer);
            self.link.changed.notify_waiters();
            start_probing = !std::mem::replace(&mut state.probing, true);
        }
        drop(state);
        self.connection.close(if was_open { NetError::Lost(peer) } else { NetError::Unreachable(peer) });
        if start_probing && tokio::runtime::Handle::try_current().is_ok() {
            self.net.spawn(self.link.clone().probe(self.net.clone()));
        }
    }
}
