# 42. One append of rows in many hours took the rollups' builders past 1 GiB, again at every restart

**Fixed.**

Each bucket of a rollup is a line at least, and a builder took about 700 bytes for each: 14 copies of the list of buckets, and all four limbs at once. Nothing bounded
the lines of a build but its rows, and nothing at all those of a single stripe.

- The 14 sheets share their buckets, and limbs are coded one at a time.
- Stripes that may have over 250,000 buckets between them are not built together.
- A new sheet has at most 400,000 lines. Beyond that fewer stripes are taken, and if it is one stripe the rollup is abandoned, with that reason.
  A stripe whose rows and times allow for more buckets has them counted first, by a sketch.
- An append, which is never split among stripes, is `too_large` if its rows lie in over 250,000 different hours.

**Cost.** The last two limits. A stripe with a row from a very wrong clock is built by itself.

**Tests.** The two about hours and buckets in `test_hostile_appends.py`.

**Attacked.** The test's case `hours` was run 44 times on a crowded machine, and peaked at 214 to 228 MiB. That is the allocator's ceiling of 224, above which it gives freed pages back.
What was in use was mostly under 145 MiB, and 209 at most, when sampled. A builder asks for no room before it codes its sheets.
