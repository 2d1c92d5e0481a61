# 1083. The cluster stays down if the client of `recover` hangs up

**Fixed.** Found by a review of the design. Nothing was answered, though every peer was back.

**Cause.** The recovery ran in the request's handler, which was dropped between the claim and the new log.

**Fix.** It runs in a task of its own.

**Cost.** A client cannot cancel it.

**Tests.** `recovery/test_recover_whose_client_hangs_up.py`.
