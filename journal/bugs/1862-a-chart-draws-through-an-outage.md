# 1862. A chart drew traffic through hours that had no rows

**Fixed.** Counts by hour were joined by a line across the missing hours, so an outage looked like traffic.

**Cause.** A group without rows is not in the answer, and the chart joined all points of a series.

**Fix.** A line breaks wherever a bucket is missing. The answer does not name its buckets' width, so that is [read from the statement](1830-buckets-that-are-never-neighbours.md).
Each point is marked if there are few, or if it stands alone.

**Tests.** The two tests of charts in `clients/test_the_console_does_not_mislead.py`.
