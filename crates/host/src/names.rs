//! Looking up host names.
//!
//! The system's resolver cannot be cancelled, and takes many seconds if the name servers are silent. So it never runs on the
//! threads that write the disk, and all who want an address share the one look-up that is under way.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use parking_lot::Mutex;
use tokio::sync::watch;

type LookUp = watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>;

static UNDER_WAY: Mutex<BTreeMap<String, LookUp>> = Mutex::new(BTreeMap::new());

pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let mut look_up = join_or_begin(address)?;
    let found = look_up.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    found.expect("it was waited for").map_err(io::Error::other)
}

fn join_or_begin(address: &str) -> io::Result<LookUp> {
    let mut under_way = UNDER_WAY.lock();
    if let Some(look_up) = under_way.get(address) {
        return Ok(look_up.clone());
    }
    let ((done, look_up), name) = (watch::channel(None), address.to_owned());
    std::thread::Builder::new().name("resolver".into()).spawn(move || {
        let found = name.to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string());
        UNDER_WAY.lock().remove(&name);
        done.send_replace(Some(found));
    })?;
    under_way.insert(address.to_owned(), look_up.clone());
    Ok(look_up)
}
