# The console

**The problem.** A newcomer had no way to see a cluster work without installing something, and nothing showed our one idea: that an answer is
decoded from whichever ten peers reply first. The page must come out of `cargo build` alone, and it shows strings that strangers wrote into logs.

## Getting libraries into the program

| option | against it |
| --- | --- |
| `build.rs` runs npm and a bundler | Every build needs Node.js and a network |
| A framework, with all of its output committed | Our own code would be committed twice, and the copy that runs could be stale |
| Rust compiled to WebAssembly | A second target to install, and no editor of CodeMirror's quality |
| **Plain modules, and one committed bundle of only the libraries** | 565 KiB of minified text in the repository, anew at each upgrade |

The files are constants of the program. Serving them left a peer's private memory at 5.7 MiB, and mapped 1.2 MiB more of the program's
file. They are not compressed or cached: that is 0.6 MB for each visit, and no code.

CodeMirror was taken over Monaco, which needs workers and inline styles. It too writes a `<style>` element, unless it is in a shadow root, so it is in one. A nonce
would have done as well, but would make the page differ at each request. Chart.js draws on a canvas, so a label cannot become markup.

## The token

A browser sends no `Authorization` header when it opens an address. A cookie or Basic authentication would guard the empty page too, but browsers
send those unasked, so every request of the interface would need a defence against other sites. So the page is public and holds nothing, and
the script sends the token as any client does.

## The picture

The report already had each group's decoded slots, for `EXPLAIN ANALYZE`, but a root does not know the members of other cells' groups.
Sending them always would cost up to 24 lists of 14 from every cell. They now travel only with `"trace": true`: on 42 peers in two cells, a coded sum moved
6,955 bytes without it and 6,985 with it. The peers that scans did without were known to the root already.

## The map

A drawing of 9,000 nodes and their groups' edges would be unreadable. What an operator looks for is the exception, so healthy peers are pale squares
of 5 pixels in a tile for each cell, and a tile's caption names its worst trouble. The data is the survey that status already makes, not summed up.
The test of 9,000 gives the page a made-up reply; the largest real cluster that it has been shown had 42 peers.

## What the browser showed

- A label cut to 24 characters ended in half an emoji. Only the test of hostile strings found it.
- The library's dialect of PostgreSQL offered `DLPREVIOUSCOPY` for `DESC`, and Enter would have taken an offer where the user wanted a new line.
- A group of the second cell was called `1099511627778`. It is now named by its cell.
