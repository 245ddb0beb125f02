# A listener whose seat was given away hears a moment of a full room

**Found by** a model-written checker of clients' records, on real processes.

**How it showed.** A listener's network dropped all that it sent for 12 s, and its seat in a room for four went to another. When the network healed it played 70 ms as a fifth, and then waited as `OVERLOADED`. Nobody else lost anything.

**Cause.** A ticket seats its holder at once, and the directory rules afterwards. That was noted as the cost of [an earlier fix](cap-exceeded-after-a-dropout.md), but not as a known issue. Busy cores only make the ruling slower.

**Fix.** None, so there is no cost. Holding audio until the ruling would make every failover wait for the directory, and fail without one. [Servers cannot rule by themselves](../../decisions/shares-of-a-cap.md#what-is-left), since they do not know whether the room is full. Neither was built.

**Test.** `RoomLimitsTest.aTicketWhoseSeatWasGivenAwayPlaysNoFrameBeforeTheDirectoryRules`, which is expected to fail.

**Since then,** [quotas with one owner](../../decisions/one-owner-for-a-cap.md) have replaced the shares. That ended the cases that were left open here, and their tests pass.
