# 18. `dev` and `host` overwrote an edited `dir`

**Fixed.**

**How it showed.** The peers' data was moved and their files edited. At the next start the edit was erased, and the peers founded an empty
cluster.

**Cause.** Each start set `dir` anew. That is also how a `DIR` that was moved as a whole kept working.

**Fix.** `config/data.json` notes where the directories were last put. A `dir` that is still the one written there follows a move, under
`join` too. Any other is left alone.

**Cost.** One more file in `config/`.

**Tests.** The first two in `test_peer_files.py`.

**Attacked.** A `dir` that was edited to another place inside `DIR` stayed behind when `DIR` was moved, and the peers founded an empty cluster. It now goes along
(`test_peers_find_their_data_when_the_whole_directory_has_moved[edited]`).
