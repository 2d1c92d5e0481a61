# 3028. Requests that waited at a paused peer undo later ones

**Open.** An independent review sent undated requests to a paused peer, kept the connection open, made later changes elsewhere, and let the peer go on. An append entered the next table of its name, a view got its older text, and a revocation ended the later token. No row is destroyed, and the view's text is in the trash.

**Cause.** Commit c0e334d6 removed the peer's watch for its own pauses, which refused sound requests and let through those that were held up anywhere else.

**Left to try.** The kernel knows when a socket's bytes arrived. A request that is older than the peer's last view could be dated at the view that it had then. That is a measurement where the removed watch was a guess, but it must pass through TLS and both ports. It has not been built. Dated requests are safe.

**Test.** `late/test_requests_at_a_paused_peer.py`.
