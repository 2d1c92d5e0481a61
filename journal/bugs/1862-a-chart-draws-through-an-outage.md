# 1862. A chart drew traffic through hours that had no rows

**Fixed.** Counts by hour were joined by a line across the missing hours, so an outage looked like traffic.

**Cause.** A group without rows is not in the answer, and the chart joined all points of a series.

**Fix.** A line breaks wherever a bucket is missing. The answer does not name its buckets' width, so that is taken as the least distance between two of its times, over all series.
An answer in which no two buckets are neighbours thus has its closest ones joined. Each point is marked if there are few, or if it stands alone.

**Tests.** The two tests of charts in `clients/test_the_console_does_not_mislead.py`.
