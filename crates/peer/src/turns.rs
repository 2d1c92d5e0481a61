//! A pass over all of a peer's stripes, during which the I/O thread must go on answering pings.

/// So many are looked at in some milliseconds.
pub(crate) const STRIPES_IN_A_TURN: usize = 4096;

/// Gives other work a turn after each [`STRIPES_IN_A_TURN`], so fewer are one step.
pub(crate) fn in_turns<'a, T: Send + 'a>(
    stripes: impl Iterator<Item = T> + Send + 'a,
    mut work: impl FnMut(T) + Send + 'a,
) -> futures::future::BoxFuture<'a, ()> {
    Box::pin(async move {
        for (place, stripe) in stripes.enumerate() {
            if place > 0 && place % STRIPES_IN_A_TURN == 0 {
                tokio::task::yield_now().await;
            }
            work(stripe);
        }
    })
}
