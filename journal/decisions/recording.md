# Two recorders whose copies meet in the store

**Problem.** A final could be recorded only by `stagecast listen`, which holds a seat, is thinned with the other listeners, drops what is over 400 ms old, and is one process on one disk.
A recording cannot be made again, so it has to survive the loss of a machine, and must never be called whole when it is not.

## Decisions

None of the losing options was built. The figures beside them are arithmetic, for 1,000 rooms at 50 frames a second.

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a recorder run? | In a cell, behind its bridges; or outside cells, dialling some cell's bridges | In a cell. It then follows the catalog and takes both lanes exactly as a voice server does, with no new path for audio. It is a third way out of a cell, to the registry, under the same allowance as the others |
| How does it learn what to record? | A table of the registry with a protocol of its own; or an entry of the catalog | The catalog. The entry arrives in order, ahead of the first grant, and a recorder that restarts while the registry is down gets it from a bridge |
| How are two copies merged? | Recorders repair each other over the mesh; or each puts pieces in the store | The store. Repair needs a reliable stream between nodes, which the mesh lacks, and both recorders up at once. Pieces cost twice the bytes until the file is made |
| What goes on the disk? | A file for each room; or one log | One log. A file for each room needs 50,000 writes a second to lose as little at a kill, and 1,000 syncs a second. The log needs 100 and 1 |
| Is the lanes' merge used? | `LaneMerge`; or dropping second copies and sorting at the end | Sorting at the end. `LaneMerge` gives a hole up after 120 ms, as a listener must. A recorder can wait, and also keeps frames that are too old to play |
| Who makes the file? | Whoever finds both copies in the store; or whom the registry names | The registry. With no arbiter, a recorder that was paused can list the pieces after the other has deleted them, and replace a good file with an empty one. Each naming has its own file name, so even a deposed assembler replaces nothing |
| Which client for S3? | The AWS SDK with the JDK's HTTP client; MinIO's | The AWS SDK. MinIO's brings OkHttp, Kotlin and Guava. Region, credentials, defaults mode and an empty profile are all given, since each has a default that can reach the metadata service |

## What "whole" rests on

Sequence numbers alone do not prove a file whole: if both recorders are down for a speaker's last words, no number is skipped. Uptime alone does not either, and would call a file broken after a fault in a silence.
So each recorder also notes for how long its feed was alive, after the frames of that time. A moment is accounted for if it lies in such a span, less a margin at each end, or between two frames with consecutive numbers.

Waiting for both recorders before making a file would leave a show with no file for as long as a machine is dead. Not waiting would lose frames that only its disk has.
So the survivor makes the file at once. If that is whole, the other copy can add nothing. If not, it is provisional, and the pieces stay until the other recorder is back or is removed.

Pieces are deleted only when the registry says that the file is final. The first sketch deleted them when the entry left the catalog, which a restore from a backup also causes.
