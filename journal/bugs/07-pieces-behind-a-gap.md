# 07. A member that came back empty acknowledged pieces that it could not use

**Fixed.**

Appends that joined an open stripe just after one member had been emptied had only 13 usable fragments, and four further losses made them unreadable.

A member stored any piece without a look at the catalog. But a stripe is read from its first append on, and having it closed only raced with the commits.

A member now holds a piece back while it lacks part of an open stripe of that group and table, whatever the reason: an empty or old disk, damage, or an error of reading. The stripe is closed, and
the piece begins the next. After a start it cannot know what it lacks, so it first raises the floors of its open groups and takes a fresh view. That also covers an append that its old
disk had acknowledged, and whose commit is still on its way: it is refused, and its writer sends the pieces again.

It costs one entry in the catalog for each open group of a peer that starts, and one further attempt for the appends under way in those groups. A peer that has started
takes no piece until it has reached the catalog. A piece waits for that for up to 5 s, while its writer tries other groups.

Tests: `test_appends_beside_an_emptied_disk.py`.

**Attacked.** Emptied and old disks under appends, in [the storms](../deleting.md#storms), lost nothing. But a member whose log was deleted, or replaced by a copy, *while it ran* went on reading its old open files, and
acknowledged pieces behind the gap. Its restart and four losses made those unreadable. With an older copy, status and the scrub saw nothing either. A piece now counts as there only if the file that has its segment's name
is long enough. That is checked after each write, and for all pieces whenever a segment is begun. A receipt waits until what the write has found is taken into account. It costs one more `open` for each sync.
All three cases of `test_so_does_one_after_a_running_members_log_was` fail without that.
A second attack deleted only an older segment of an open stripe, and left the one that was being written. That went unseen too. So the log's directory is now listed after each sync, if it should have several segments.
`test_and_one_after_only_an_older_segment_of_it_was_deleted` fails without that. Bytes that are changed in place are rot, which counts as one of the four losses until a read or the scrub has found it.
