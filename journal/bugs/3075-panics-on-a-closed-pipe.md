# 3075. Commands panicked on a closed pipe

**Fixed.** An independent tester who worked from the manual alone got exit status 101 from `shardcount status | grep -q ...`, and from `batches`, `zones` and `token list`.

**Cause.** `println!` panics if it cannot write.

**Fix.** The commands' crate has its own `print!`, `println!`, `eprint!` and `eprintln!`, which hide the standard ones, so a new command cannot make the mistake. They pass over a closed pipe, and the exit status still gives the command's verdict. Any other failure to write, and a new token that nobody reads, end with an error. `sql` and `schema` never panicked, and still end with an error at a closed pipe, so no script goes on unread. Letting SIGPIPE end the process was rejected, since a closed socket raises it too.

**Test.** `test_closed_pipes.py`.
