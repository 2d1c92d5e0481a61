# 930. The systemd unit did not start on a disk of its own

**Fixed.**

**How it showed.** The unit was run under a real systemd for the first time. With a file system mounted on `/var/lib/shardcount`, as the guide allows, it failed every 2 s with `238/STATE_DIRECTORY`.

**Cause.** Under `DynamicUser`, systemd renames that directory to `/var/lib/private/shardcount`, and a mount point cannot be renamed.

**Fix.** The unit has a user that lasts, and names the protections that `DynamicUser` had implied. systemd moves an existing peer's data back by itself. See [installing.md](../installing.md).

**Cost.** An installation without the package has two more commands.

**Tests.** None starts systemd. `test_deploying.py` holds the unit to the same exposure as before, and `debian/test_debian_package.py` checks that its user is made.
