# 1076. A restarted peer on a slow link never gets its view

**Fixed.** An independent tester of the core found it.

**Cause.** A pull is given up after 5 s though bytes arrive, and starts over.

**Fix.** The feed bears with an overdue reply while its parts keep coming, and nobody on that peer asks for a copy meanwhile. Waiting without an end would let one slow feeder hold its followers, so the patience is 10 s and doubles with each source that is given up. Pieces, as for a voter's image, would have needed a new message, which a peer without a view cannot know to be active.

A tester then showed that a slow upstream held a sound peer for those 10 s, and two for ever, since each was forgotten while the other was borne with. Four other upstreams now get a second each meanwhile, and those given up are not tried again before the rest.

**Cost.** For its first seconds the transfer still shares the link with copies that requests ask for, and for four more with those trials.

**Tests.** `tests/partitions/test_restarted_peer_gets_no_view.py`, and `test_sound_peer_held_by_a_slow_upstream.py` beside it.
