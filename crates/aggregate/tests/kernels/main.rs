//! The crate from outside: expressions against PostgreSQL's answers, and every state and driver
//! against a plain computation.

mod expressions;
mod functions;
mod fuzz;
mod hostile;
mod plain;
mod rounds;
mod tasks;
