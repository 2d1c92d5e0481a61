# 1860. A double click in the console stored an INSERT's rows twice

**Fixed.** A double click on Run showed "Stored 1 row", and stored two, in four tries of four.

**Cause.** Each run stopped waiting for the one before, and took a new ticket. Hanging up does not take back a change that the peer has received.

**Fix.** While a change is under way, no other statement begins. A change can also end within one gesture, so the second click of a double click and the repeats of a held key run nothing.
The browser says which those are (`detail` and `repeat`), so no delay is guessed. Running the statement again after its answer stores its rows again, as it does in every SQL tool.

**Tests.** `test_one_gesture_stores_rows_once` in `clients/test_the_console_does_not_mislead.py`.
