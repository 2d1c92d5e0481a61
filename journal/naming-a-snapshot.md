# What cannot be undone names a snapshot

A late request has the bytes of a new one, so no guess of its age is safe. Purges and `RESUME EXPIRY` are now refused unless they have a ticket or end in `AS OF n`. An order to forget producers needs the key `as_of`.

- **Why a snapshot, and not a table's id.** A table keeps its id through `UNDROP`, more rows and another drop. The trash as a whole and a hold have no id.
- **Why in the text.** The PostgreSQL port has no place for a ticket, and a pooler may send a setting and its statement on different connections.
- **Why at the root.** The catalog already refuses a change that would undo something later than its birth, so the snapshot becomes that birth. No format changes, and each upgraded peer guards its own clients at once.
- **A snapshot that is still to come is refused.** A script could otherwise write one huge number for ever.

The guess stayed [until version 4](undated-requests.md) for plain drops, views, retentions and appends, which the interface offers without a date. The state machine keeps its cases for purges, since peers of version 2 still ask about them.
