//! Which failures of a query's part are worth asking another peer.

use net::PeerId;

use crate::error::Failure;

/// See [`net::first_of`].
pub(crate) async fn first_of<T, F, G>(
    candidates: &[PeerId],
    ask: impl Fn(PeerId, &[PeerId]) -> F,
    given_up: impl Fn(PeerId) -> G,
) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
    G: Future,
{
    let mut shortages = Shortages::default();
    let judge = |reply: Result<T, Failure>| match reply {
        Ok(value) => Some(Ok(value)),
        Err(failure) => Some(shortages.judge(failure).for_good()).filter(Failure::is_final).map(Err),
    };
    net::first_of(candidates, ask, given_up, judge).await.unwrap_or(Err(Failure::Unable))
}

/// One peer without memory is a straggler. Two are an overload, which asking more would feed.
/// As many peers may lack disk as may be dead.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shortages {
    memory: bool,
    disks: usize,
}

impl Shortages {
    pub fn judge(&mut self, failure: Failure) -> Failure {
        match failure {
            Failure::NoMemory if std::mem::replace(&mut self.memory, true) => Failure::Busy,
            Failure::NoMemory => Failure::Unable,
            Failure::NoDisk { .. } if self.disks < layout::PARITY => {
                self.disks += 1;
                Failure::Unable
            }
            other => other,
        }
    }
}
