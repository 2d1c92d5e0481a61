# 77. A restored plan gave out the ids of living peers

**Fixed.**

**How it showed.** `invite` on a backup of the plan issued p14 and p15 a second time, and both machines were admitted.

**Cause.** Only `issued.json` counted the ids.

**Fix.** An invitation tells the catalog its ids, and so does a removal. `GET /v1/invitations` gives the first id above those and above all members.
`invite` begins no lower, and nor does a founder under `host` that has restarted. The catalog refuses an invitation whose ids are revoked, or not above all earlier ones, and `invite` then takes others.

**Cost.** The catalog's state and its command for an invitation have one more field. A restarted founder admits no new machine until it
reaches the catalog, and needs an administrator's token that is still valid. A founder that is admitting machines does not tell the catalog, so
`invite` must then be run on its own `DIR`, and not on a copy.

**Tests.** `test_peer_files.py::test_a_backup_of_the_plan_...` and `test_copies_of_the_plan_...`, `test_founding_with_host.py::test_a_founder_returns_...`.

**Attacked.** Four copies of the plan that invited at once all gave out p22 and p23, and an id that had been revoked as unlisted was given to a machine that could then never join.
The catalog's refusal, above, mends both.
