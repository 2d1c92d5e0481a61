# A founding is a request

Seeds with empty disks cannot tell their first start from the loss of all their disks ([248](bugs/248-one-more-step-after-init.md)). Something from outside must tell them, once.

Until version 3 that was a file, the *permit*. Each tester found an image that brought it back, and each fix added a file that voided it: a note beside the peer's file, a key in that file, a second note, the boot's id ([240](bugs/240-a-second-founding.md), [1023](bugs/1023-founded-twice.md)).
An image of all of them was still bit for bit a first start.

## What we do

`shardcount found` connects to the running first seed with that peer's own key, as a second process with its id would (`net::twin`). The seed keeps the request in memory until all seeds have answered (`catalog::join`).
`dev` and the founding `host` send it in the run that made the files. The permits, both notes, the key and the boot's id are deleted.

| option | why not |
| --- | --- |
| A request over HTTP, with the administrator's token | The first seed's machine has no token, and every script that says `found --config` would need one |
| `found` waits until the cluster has formed | The first machine is installed first, and its script would hang until the last one is up |
| `found` leaves a process behind if the seed is not running yet | It is the same step, hidden. It now fails after 10 s, and says what to do |
| A restarted `host` asks again while its join token lasts | The token's end is in a file, so a founder that is put back within the hour would found again |

## Cost

- A script that runs `found` before the first seed starts must swap two lines. One that ran `init` for a single machine needs the command.
- A founding `host` that ends between writing its files and the founding needs `found`, and prints that command after 30 s.
- `dev` must come back after any interruption. If its first run ended before any peer knew of a cluster, the next makes new files with new keys. That is another cluster, so an image of that state founds nothing twice.

A snapshot of a machine's memory would hold the request, and an operator can still run `found` for a cluster whose seeds are all empty. Both are the operator's word, given twice.
