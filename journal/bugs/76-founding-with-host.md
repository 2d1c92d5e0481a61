# 76. `host` gave up after five minutes, or waited for ever for a founder that had restarted

**Partly fixed.**

**How it showed.** Machines that came over six minutes never formed a cluster. One of the first 14 that restarted as the files were sent got
new ids, and all waited for its old ones. The founder cannot return from an empty `DIR`.

**Cause.** The limit on a start ran while the catalog rightly waited. An application's number, and who was given what, were only in memory.

**Fix.** `host` only warns while the cluster has not formed, and looks for the founder for `--join-seconds`. A machine keeps its number in
its `DIR` until it has its files. The founder writes each application's ids into `config/admitted.json`, in the same step as the rest of
`config/`, and issues the same ids again to the same number and address.

**What is left.** A founder whose `config/` is lost, with no copy, cannot return, and no machine can be added. With a copy, however old, it returns (bug 77). The interface promises a
return from an emptied `dir`, with "configuration and credentials kept outside" it, and that holds for the founder's peers too. The documents have always said that the founder needs its `config/`.

**Why no fix is possible.** To return, the founder needs a peer's key, and to get a new one it needs the authority's. With an empty `DIR` it has only its command, its environment and its address.
So the other machines would have to keep that key, and give it to whoever shows those three. But the command and the environment are the same on every machine, and an address can be taken by anyone on
that network, most easily while the founder is down. So whatever the founder could do, the thief of any machine could do too, and he could then mint peers under ids that no revocation names.

| where the key could be kept | what that breaks |
| --- | --- |
| derived from the join token, or sealed under it | A join token must be worthless once it expires, and never reveal the authority. Every machine has it |
| sealed under the administrator's token | That is optional, and is in `cluster.json` wherever it was given. A revoked administrator would keep the key for good |
| in shares on several machines | They must still decide whom to give them to, by the same three things |
| only the founder's own peers' keys, or spare ones | A thief could pass for another peer |
| under a further secret that only the founder is given | Nothing, but that secret must outlast the machine. It is the copy of `config/` by another name |

An empty founder cannot even learn that its cluster exists, since it knows no other address and has nothing to check a caller by. It waits for machines to found a new one, and those that have joined never apply.
They could call on it, and it could come back as a plain machine with no authority. But that too needs keys for its peers, which only the lost authority can sign. So the test cannot pass without one of the rows above.

**Cost.** The desk's reply has a new form, so all machines need the same version.

**Tests.** `test_founding_with_host.py`.
`test_a_founder_returns_from_an_empty_directory` is expected to fail.

**Attacked.** Its tests were run again, and the documents read for a promise that it breaks. No new attack was run.
