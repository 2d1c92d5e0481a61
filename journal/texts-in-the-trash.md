# The texts of views and rollups wait in the trash

[A request without a date destroys nothing](undated-requests.md), but the text of a view that it ended was forgotten after 2 MiB of later ones ([1806](bugs/1806-texts-that-a-late-request-ends.md)).
The plain statements must go on working, and no timer may delete. So the texts are kept until a dated purge, and what is left to choose is where and how.

Only the chosen options were built. The others were weighed by reasoning.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Where | On the voters only, as parts of the checkpoint. A peer asks one of them | In every peer's view, 32 MiB would travel in one message to each of 9,000 peers. A hidden table would need 14 peers and a second commit for each drop |
| How | Pages for each name, with one whole text and the differences of later ones from it | zstd with a prefix: the sizes decide a refusal in the state machine, and two releases of the library may give different sizes, so voters would diverge |
| A difference from what | The page's first text. Equal texts then have equal differences, so a repeat is found without a digest, and any text is read in one step | From the predecessor: a few bytes less, but a read or a purge must walk the chain |
| Dated statements | Keep nothing, by two new commands | Keeping all needs no new command, but a job could then not avoid the limit |
| A rollup's text | Written by the peer, as `SHOW CREATE TABLE` does, and sent in the command | The stored definition cannot be read without its table's schema, which may be purged first |
| Reading | `SHOW TEXTS`, in pages of 100 | `pg_views` at the old snapshot: nobody knows the snapshot of a late copy, and planning reads only the peer's own view |

A unit test replaces a view of 1.6 KB every minute for a week, and demands that 105 such weeks fit the 32 MiB. Kept whole, they would fill it in two weeks.

## What it does not do

- The former definitions stay, since old snapshots bind their views from them. So [bug 21](bugs/21-names-at-old-snapshots.md) is as it was. To end it, dated ends would have to be kept too, and planning would have to wait for a voter.
- A repeat is found only in its name's last page. A name that goes round several large and unrelated texts may keep them again.
- A purge that spares part of a page keeps that page's first text as the base of the rest. Nothing lists it.
- Nothing is kept under the floor 3, whose checkpoint has no place for it. `finalize` takes over the former views that are left.
