# 3016. A total with an unknown reason for its end never counted, and was called no loss

**Fixed.** An independent tester found it, from YAF's source, which sends 0x83 and 0x1F as `flowEndReason`. Such a flow had NULL `bytes`, and counted only as `deferred`.

**Cause.** Every code but the four that end a flow was read as "still running". The same went for `firewallEvent`.

**Fix.** A code that no standard has says nothing, so the flow counts as `no_end`. Reading YAF's codes was rejected, since another exporter may mean something else by them. The operator can declare the exporter's `counts`.

**Test.** `test_a_total_with_an_unknown_reason_or_event_is_a_loss`.
