# 76. `host` gave up after five minutes, or waited for ever for a founder that had restarted

**Partly fixed.**

**How it showed.** Machines that came over six minutes never formed a cluster. One of the first 14 that restarted as the files were sent got
new ids, and all waited for its old ones. The founder cannot return from an empty `DIR`.

**Cause.** The limit on a start ran while the catalog rightly waited. An application's number, and who was given what, were only in memory.

**Fix.** `host` only warns while the cluster has not formed, and looks for the founder for `--join-seconds`. A machine keeps its number in
its `DIR` until it has its files. The founder writes each application's ids into `config/admitted.json`, in the same step as the rest of
`config/`, and issues the same ids again to the same number and address.

**What is left.** A founder whose `config/` is lost, with no copy, cannot return, and no machine can be added. Only the authority's key can
make a peer's certificate, and it is kept from every other machine so that a stolen one cannot mint peers. A fix would have to give that up.
With a copy of `config/`, however old, the founder returns (bug 77).

**Cost.** The desk's reply has a new form, so all machines need the same version.

**Tests.** `test_founding_with_host.py`.
`test_a_founder_returns_from_an_empty_directory` is expected to fail.

**Attacked.** Read only. Nothing found.
