# A request without a date destroys nothing

[Late requests](late-requests.md) were told from live ones by a guess of their age: the last reply on their connection, a minute for a first request, and a peer's own pauses.
Three rounds of fixes narrowed the guess. Testers then sent a second copy, used a proxy's busy connection or waited 65 s, and a table was gone a day later ([1009](bugs/1009-late-purges.md), [1057](bugs/1057-late-requests-store-rows-twice.md)).
The same guess refused sound changes: 32 of 107 and 51 of 172 in two runs of the promise check ([1116](bugs/1116-sound-changes-refused-as-late.md)).

A late copy has a live request's bytes, so no rule can treat them differently. The guess is deleted. What is left to choose is the one treatment that suits both.

| request | treatment | why not otherwise |
| --- | --- | --- |
| `DROP TABLE` | obey, and keep the table until a dated purge | The interface says that it works |
| a retention shorter than the one last set | refuse, and give the `AS OF` | Obeying and keeping the rows would hide them from queries, and free no room for the operator who shortens it because disks are full |
| a table's first retention | obey | The interface offers it. Nobody has decided otherwise for this table |
| the same, if the name has had a table | obey, and keep the expired rows until a dated statement | The first plan refused it. But every schema file that begins with `DROP TABLE IF EXISTS` would then fail on its second run through psql |
| an append at or under a dropped table's sequence | refuse for good | Nothing takes rows back |
| the rest | obey | It takes no rows away |

All of these were weighed by reasoning, and only the chosen ones were built.

## Options that lost

- **Take other rows under a dropped table's last sequence,** since they are no copy of it. That needs the digests of every earlier table of the name, and gives a job that works until its file is the same twice or has two parts.
- **Obey a first retention if the table is still empty.** The rows that follow would be deleted all the same.
- **Propose a first retention as born when its table was made,** so that the catalog's order of changes refuses it after a `RESET`. A proposal that is older than the catalog's memory of outcomes gets no verdict. So from version 4 a `RESET` always leaves a record.
- **Note only the producers that sent no `table_id`.** The released record of a producer has no room for that, and a note at each commit would cost the main job.
- **Mark a dated drop by a second command.** A fault between the two would leave the table waiting. `Command::Discard` does both.

## Where the state went

Released shapes may only gain variants. A dated drop is a new `Cause`, so all that version 3 dropped waits too. The sequences are a new kind of part of the checkpoint, and take over version 3's notes at `finalize`.
The mark of an unconfirmed retention must reach every detector's view, also under the floor 3. It is one nanosecond in the period, which statements give in whole seconds.

## Beside version 3

An old detector under an old leader purges by age whatever is in the trash, and no command of version 3 can stop that. Three choices for a plain drop while an old binary is a member:

| | |
| --- | --- |
| Obey | A first late copy would do harm where version 3 refused it |
| Demand a date | `DROP TABLE` would stop working for the length of an upgrade, while the old peers still obey it |
| Have the catalog vet it as of any age | **Chosen.** It is at least as strict as the old peers, guesses nothing, and ends with the last old binary |

## What it costs

- Plain drops take room until somebody purges them: disks, 16 MiB of definitions, and the room for labels. Status, two metrics and an alert show them.
- A job that remakes its table and counts from 1 must send `table_id` or take a new producer.
- Producers outlive their table's purge, until `forget-producers`.
- Orders about tokens, peers and drafts, and the texts of views, were guarded against a peer's pause. They were not in version 4, and [are again](bugs/3028-requests-at-a-paused-peer.md). A late order for a new draft ends the present one, whose [rows go to the trash](bugs/1805-a-late-draft-deleted-rows.md). A late revocation ends the next token of its name. A view's text [goes to the trash](texts-in-the-trash.md) too.
- An append without a producer that waits at a paused peer could go into the next table in version 4, as one that waits anywhere else still can.
