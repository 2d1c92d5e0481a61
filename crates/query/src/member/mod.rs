//! What a member of a group does for a relay: it sums its symbols, leads tasks, and does steps for other leads.

mod batch;
mod census;
mod lead;
mod pace;
mod portion;
mod source;
mod steps;
mod sum;
