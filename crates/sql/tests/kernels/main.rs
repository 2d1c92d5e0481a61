//! `expr` and `aggregate` from outside: expressions against PostgreSQL's answers, and every state and driver
//! against a plain computation. The cases are written in SQL, which only this crate can read.

mod expressions;
mod functions;
mod fuzz;
mod hostile;
mod memos;
mod plain;
mod rounds;
mod screening;
mod tasks;
