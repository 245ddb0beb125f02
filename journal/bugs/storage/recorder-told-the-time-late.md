# A recorder that is told the time late misplaces a file's start or stop

**Found by** a model-written checker of clients' records, on real processes with starved cores.

**How it showed.** One file went on for 91 ms past its `stopped_at_ms`, though it ended long before the call was answered. In another, all speech lay 127 ms before its place. Both had every frame, in order.

**Cause.** The cluster's clock reaches a recorder by way of other nodes, and is late by the time that this takes. The start and the stop are dated at the registry, and frames at the recorder.
[An earlier fix](tape-set-by-a-late-clock.md) mends a tape whose recorder gets a quick answer in its first 3 s. If none comes, the tape's frames stay too early. If answers are slow at the stop, the stop is placed too late.
With 100 ms on the way to the recorders, the simulation shows each error at 100 ms. The real runs' pieces were not kept, so the match is by the symptom.

**Fix.** None, so there is no cost. Adding half of each round trip would mend a recorder that is only far away. It would put the clock ahead when the question waited and the answer did not, and the earlier fix rests on a time never being told early.
Going by the quickest answer of a longer time would take a small step of the clocks for a delay. Neither was built.

**Tests.** `RecordedTimeTest.norDoTheyRecordPastTheStopIfTheyAreToldItLateThen` and `norDoTheyMoveSpeechIfTheyAreToldItLateForLonger`, which are expected to fail.

**Later.** Fixed. Brokers' flags decide a file's first and last frame, and a tape goes by its own host's wall clock while that may be right. Both tests pass.
