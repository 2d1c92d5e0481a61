# 1120. Things that grow, unfair refusals, and holds that never end

**Open.** Reviews of the documents and of the journal found them, by reading.

**Cause.** Various.

**Fix.** None has been tried yet.

**What is left.** Some small records grow without a bound, and some refusals and holds last longer than they need to. [docs/limits.md](../../docs/limits.md) names them. **Meanwhile.** None.

**Tests.** None yet.
