//! Two processes with one id. They can greet each other, but only so that one of them ends.

use host::Stream;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::handshake::Hello;
use crate::{Net, Request};

const TAKING_OVER: u8 = 1;

/// Asks where the catalog lists the caller. It needs no witnesses, since only a process with the caller's key counts there.
#[derive(Serialize, Deserialize)]
pub struct TellAddress;

impl Request for TellAddress {
    type Reply = Option<String>;
    const NAME: &'static str = "catalog.tell_address";
}

impl Net {
    /// Resolves, with its address, once another process has taken this one's place. This one must then end.
    pub async fn superseded(&self) -> String {
        let mut twin = self.0.twin.subscribe();
        let address = twin.wait_for(Option::is_some).await.ok().and_then(|address| address.clone());
        address.expect("this owns the sender")
    }

    /// If a process with this id answers at `address`, this one is superseded. Returns whether it is.
    pub async fn give_way_to(&self, address: &str) -> bool {
        let is_there = self.greet_twin(address).await.is_some();
        if is_there {
            self.0.twin.send_replace(Some(address.to_owned()));
        }
        is_there
    }

    /// If a process with this id answers at `address`, that one is superseded.
    pub async fn take_over_from(&self, address: &str) {
        if let Some(mut stream) = self.greet_twin(address).await
            && stream.write_u8(TAKING_OVER).await.is_ok()
        {
            let _ = stream.shutdown().await;
        }
    }

    async fn greet_twin(&self, address: &str) -> Option<Box<dyn Stream>> {
        let (stream, hello) = self.dial(self.me(), address, true, || ()).await.ok()?;
        // A peer may have several addresses.
        (hello.incarnation != self.0.hello.incarnation).then_some(stream)
    }

    pub(crate) async fn hear_twin(&self, mut stream: Box<dyn Stream>, hello: Hello) {
        if stream.read_u8().await.is_ok_and(|byte| byte == TAKING_OVER) {
            self.0.twin.send_replace(Some(hello.address));
        }
    }
}
