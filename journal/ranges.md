# Aggregates, windows and joins over millions of groups

## The problem

95th-percentile billing sums each switch's bytes for each five minutes, and takes a quantile of those sums. All inner groups came to the root before
DataFusion saw any, so it was `too_large` from about 1.8 million of them. A month of 9,000 switches has 80 million.
