# 3023. The console stores rows twice after two presses of the key, or after a lost reply

**Fixed.** An independent tester of the console got two rows from two taps of Ctrl-Enter, and two after "Failed to fetch" and another Run.

**Cause.** Each press drew a new ticket. Guards knew a double click and a held key, and no other way to press twice.

**Fix.** A change has an identity: its text, with one ticket (`console/change.js`). The guards are gone.

- Until the change is known to be made, that text keeps its ticket, also over a reload and other statements. The cluster honours a ticket once.
- Once it is made, the text is not sent again until something else has been written or run. Only the button *Run as a new change* repeats it.
- A ticket is dropped after a refusal of the statement or its sender (400, 401, 403, 404, 413) at its first sending. Any other error may be the answer to a copy that the browser sent by itself, after the first had been stored.

A producer and a sequence would also give the first reply back, but only for an `INSERT`, and each tab would take a producer's room in the catalog.

**Cost.** A second click to repeat a change on purpose. After a lost reply the user learns only that the change may have been made. Two tabs are two changes.

**Tests.** `tests/clients/test_the_console_makes_a_change_once.py`, in Chromium.
