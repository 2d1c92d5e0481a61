//! One timer for all connections. Only those that still have something under way at a tick are woken for it.
//!
//! Most calls end within milliseconds, on a connection that then rests for seconds. With a timer of its own, its task would
//! run twice more for each call, only to find nothing to do.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep_until;

use crate::Net;
use crate::connection::Connection;

/// The connections that have been used since the last tick, or had something under way then.
#[derive(Default)]
pub(crate) struct Watched(Mutex<Vec<Arc<Connection>>>);

impl Watched {
    pub fn add(&self, connection: Arc<Connection>) {
        self.0.lock().push(connection);
    }
}

impl Net {
    pub(crate) async fn keep_ticking(self) {
        loop {
            sleep_until(self.0.host.next_tick()).await;
            self.0.watched.0.lock().retain(|connection| connection.tick());
        }
    }
}
