# 77. A restored plan gave out the ids of living peers

**Fixed.**

**How it showed.** `invite` on a backup of the plan issued p14 and p15 a second time, and both machines were admitted.

**Cause.** Only `issued.json` counted the ids.

**Fix.** An invitation tells the catalog its highest id, and so does a removal. `GET /v1/invitations` gives the first id above those and above all members.
`invite` begins no lower, and nor does a founder under `host` that has restarted.

**Cost.** The catalog's state and its command for an invitation have one more field. A restarted founder admits no new machine until it
reaches the catalog, and needs an administrator's token that is still valid. Two copies of the plan that give out ids at the same time can
still collide.

**Tests.** `test_peer_files.py::test_a_backup_of_the_plan_...`, `test_founding_with_host.py::test_a_founder_returns_...`.

**Attacked.** Read only. Nothing found.
