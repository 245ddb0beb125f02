# One late speaker made a far cell take its brokers for dead

**Found by** a model-run test of the floor under faults.

**How it showed.** One room's frames reached the brokers 370 ms old. In a cell 80 ms away, the listeners of another, quiet room were told `NO_FEED`, and its newcomers got no seat.

**Cause.** A pulse counts the frames sent, and a receiver that gets none of them in time doubts the path. The count included frames that were nearly too old as they left.

**Fix.** It counts only those that leave with at least half of their life. If one of those arrives too old, the hop took longer than everything before it.

**Cost.** A slow hop is not noticed through a speaker whose frames are already over 200 ms old.

**Test.** `LateSpeakerTest`.
