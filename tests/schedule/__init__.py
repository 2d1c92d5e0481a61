"""Runs the tests side by side, longest first, under a budget of cores and memory. docs/testing.md says how to use it."""
