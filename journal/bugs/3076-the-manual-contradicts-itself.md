# 3076. The manual contradicts itself or the product

**Open.** An independent review of the documents found 14 places at b1d9199f. Those about lost data are bugs of their own (1020, 3007, 1805). Not yet read again:

- "Nothing grows", against plain drops that wait for a purge;
- how long a stolen peer may revoke tokens after `recover`;
- whether given-up rows have only committed appends, and how far the alarm reaches;
- "every loss in a listener is counted", against a flow whose last record is lost;
- "old snapshots stay", against their end after 256 moves of the horizon;
- a tab-separated body with quoted values, which versions 3 and 4 take by different requests;
- stale rows of the list of promises (141, 193, 212, 225 and 230).

**Meanwhile.** Where two pages differ, rely on the weaker.
