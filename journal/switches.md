# Switches that are off by default, and gain no speed

Each switch that is off by default says in the code what it gains, why it is off and when to turn it on. Those that bear on speed name the entry with their numbers.
The ones below were decided by reasoning alone. Nothing was measured for them.

| switch | what it gains | why it is off | the other default that was weighed |
| --- | --- | --- | --- |
| `tls` | Clients verify a peer without being given the cluster's authority | The operator must bring the certificate | None is possible: a peer can only make a certificate under its own authority |
| `plaintext: anywhere` | Remote clients without TLS can connect | Anyone on the way can read their tokens | `never` is safer still, but every local script would need TLS. `local` leaks nothing to the network |
| `load --create` | A file can be tried without a `CREATE TABLE` | A mistyped name would make a table, with guessed types and families, and neither can be altered later | Creating by default saves one flag in a first trial, and hides a mistake in every later load |
| `load --one-header` | A log with many bad rows of words loads without an edit | The rows below a second header would go into the wrong columns | Setting all of them aside, as version 3 did, stored such rows wrongly |
| `--log-format json` | A collector reads the log's fields without a pattern | People read the logs of `dev` | The systemd unit turns it on, so each reader gets its own form |
