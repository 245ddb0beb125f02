# Recordings that lost frames, or were wrong about them

Each was found by reading, and then shown by a test in `RecordingFaultsTest`.

| Fault | Cause | Fix |
|---|---|---|
| A file became final without the frames of a recorder that had come back, and its pieces were deleted | An assembler that restarted found its index in the store, and reported it as made from all who had handed in *by then* | The index names the copies that it was made from |
| Last words that were lost in an outage of 200 ms left the file "whole". If a dead recorder had them, they were deleted when it came back | No later number showed the loss, and the outage was too short to count as unwatched | Brokers repeat each stopped source's last frame four times, for recorded rooms only |
| A loss was not counted if it came while the call to end the room waited for a leader | The file runs to the room's real end, but was checked only up to the time of the call | It is checked to its last frame |
| A whole file was said to lack 51 frames | A recorder that restarted after the stop taped the room again, and the jump in numbers was laid in the silence before the stop | No tape starts after the stop |

For last words, counting every blink of the feed as unwatched was not built: it calls whole files broken, and still misses one lost datagram.
Sending the frame, and not just its number, needs no new kind of note, and brings that frame back.

## A thousand rooms

`bench recording --rooms 1000 --seconds 25`, to a folder, ran on 9 of 32 cores beside two other such runs. It lacked 18,523 of 1.78 million frames, no file was whole, and the busier recorder used 0.69 cores.
The other two, of 1,000 rooms to SeaweedFS and 2,000 to a folder, had not finished after 110 s.

The cause is not proven. The recorder's loop shared its core equally with the compilers and up to 40 threads for the store, so it now goes first, as the other loops that carry audio do.

With that change, `bench recording --rooms 1000 --seconds 40` of f603c34a ran to a folder on an idle AMD EPYC of 32 cores. Each recorder had one core.

| Cores for the whole run | Frames missing, of 2.3 to 2.4 million | Whole files | Cores of the busier recorder | From the first stop to the last file |
|---|---|---|---|---|
| 9, twice | 0 and 0 | All | 0.43 and 0.44 | 23 to 24 s |
| 32, three times | 0, 0 and 0 | All | 0.40, 0.45 and 0.48 | 23 s |

A third run on 9 cores, which also had to make the start cache, was stopped by a limit of 95 s before it had a result. The others took 81 to 93 s. No socket overflowed in any of the six.
The older build was not run alone, so this does not say whether the priority or the idle machine made the difference.
One run of 9c09be4e, on 8 cores of a machine whose other cores were busy, also lacked no frame. It used 0.40 cores, and the files took 23 s.

## Shed last words

**How it showed.** With both brokers 150 ms behind, a speaker's last 300 ms were dropped unopened. The feed stayed alive and no number was skipped, so the file was called whole.

**Fix.** A broker that sheds a holder's datagram in a recorded room tells the recorders within 100 ms, four times (`ShedRooms`). A recorder vouches for a moment only if some lane was alive and not shedding.
Consecutive numbers still prove a pause empty. A frame that reaches a broker too old is repeated as a last frame, so that loss is counted exactly.

| Option, not built | Why not |
|---|---|
| Never shed a recorded room | A thousand recorded rooms would push out the main rooms, and the socket would drop for them instead |
| The speaker sends its last frame again when a status lacks it | It also covers a dead uplink. But the SDK of 0.3.0 does not do it, and after a hand-off the frame is fenced |
| One lane's shedding is enough for doubt | One busy broker would spoil files that the other lane had made whole |

**Cost.** A broker cannot tell an unopened ping from audio. If both shed only pings after a speaker's last word, the file has every frame and is still not called whole.

## A recorder that was back after its recording was forgotten

The registry took any recording that it did not know for one that a restore had lost. After 10,000 later ones, a returning recorder's 3 s thus became a second file of 194 s, with an event.
The registry now stores the versions that each restore leapt over (`LostVersions`). An unknown recording outside them has finished.

"Older than the oldest file that is kept" needs no state, but would delete a lost recording's only copy. Looking for the first file in the store fails once the user has moved it.

## A spool file that cannot be read, and a disk that hangs

The shipper took only the oldest segment, so one bad file held up all later ones for good. It now tries such a file again each second, after the others, and a segment that never reached the disk is shipped without asking the disk.
One read and one write are under way at most, so a hanging disk does not pile up threads. A recording is handed in once the segments of its own time are shipped.

Treating the file as damaged was simpler. But the error may pass, and by then the recording would be final and its pieces gone. `FailingSpoolTest` has both faults.

## A read that hangs while writes work

Only writes were timed, so nothing was reported. Every later segment reached the disk, and so waited for the one read that may be under way.
Now any call to the disk that is 10 s old counts as a hang. A segment that begins during one is written as usual, and also kept in memory, up to 32 MiB, and is shipped from there.

More reads at once would lose a thread to each segment. Not writing during the hang would drop frames if the store were down too. `FailingSpoolTest` has that case and the fault.

## A turn with no speaker

The catalog names only the newest grant. Recorders that started after a hand-off got the last frame before it, which the brokers repeat for 2 s, and had no name for it. During a cue they got seconds of speech in that way.
A broker now sends the name with each repeat, and at each roll call while a leaver talks. If the name lands in a later piece than the frames, the file is merged a second time.

Dropping such a frame would lose audio, and the sign that more was lost. The name has a datagram of its own, because a leaver who still talks has no last frame yet. `RecordingFaultsTest.recordersThatStartAfterAHandOff…` shows both cases.

## A second file after a restore

A restore brought a finished recording back, and it was made again from pieces that had been deleted. The list and a second event then named a file that lacked the show.

Before it deletes the pieces, a recorder now leaves a marker in the store with the stop and the file (`Ending`). An assembler that finds one reports that file again.
Frames of later grants were spoken in the reopened room, and become a recording with a new id. `RestoredRecordingTest` has five cases, which all failed first. It also caught the first version merging a late recorder's old frames into the new recording.

| Option, not built | Why not |
|---|---|
| Look for the first index in the store | The user may have moved it |
| A restore stops each running recording and starts another | It would split every live show, at a moment that the recorders learn of only later |
| Stop the recording as soon as a recorder sees the marker | The restored room says that it is recorded, and what was said until then would be deleted |
| Send no second event | The restored registry cannot know whether the first was delivered |

**Cost.** Each recording leaves one or two small objects for good. The registry waits for every recorder before it files such a recording again, since the new one starts at its first frame and cannot tell that it lacks earlier ones.

## A stage's file grew with each change of cast

A mixer's take begins with two silent frames that are dated now, and goes on with voices that are older. So each take outran the clock by about 22 ms, and the next was placed from its end: 1.2 s too long in 172 s.
`Soundtrack` now takes that excess out of the next pause between takes. `RecordedStageTest.changesOfCast…` shows it.
