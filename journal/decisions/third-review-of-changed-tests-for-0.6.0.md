# A third review of the tests that were changed for 0.6.0

This model-run review wrote none of the changes. It read every change to an existing test, scenario, rule of the judge, model, mutant and promise from f884002d to b4c9a36b, and so goes on from [the second](second-review-of-changed-tests-for-0.6.0.md).
It ran simulations where it says so. It ran no browser, no real cluster, no ffmpeg and no mutant. Its own changes, marked in bold, have had no second reader.

| Change | Verdict | Does the reason hold? |
|---|---|---|
| [Half a second with half of a host's cores stolen](a-starved-host-has-stalled.md) is a stall | Looser | Mostly. The kernel's count decides, only limits on time are excused, a server's stall excuses nothing, and all of it counts toward the 5%. But it excused the whole window, so a stall of 300 ms excused 700. **Calm readings at its ends are now left out.** A host that keeps half of its cores is still excused in full, and more traffic makes the rule apply sooner. **The manual no longer denies that** |
| A host's stall is taken off a join's 10 s for an answer | Looser | Yes. It is a limit on time, and the watchdog decides |
| The audit takes a seated listener for acknowledged before it hears | Looser | Yes. It had judged such a join as one that got no answer |
| A WHEP packet's age leaves out its time in the rig's trunks | Looser | Yes. Age is promised to such a player as the packet leaves its server, and the rounding is against the relay |
| The drill's devices round a datagram's wait to whole milliseconds | As strict as the model before, which reported no wait | No. It kept seed 21866 of `FailoverScenariosTest` passing, which with exact waits had a gap of 1,094 ms. That was [a bug of the voice server](../bugs/listening/returning-standby-not-named.md). **It is fixed, and has a test of its own.** The seed then has 248 ms with exact waits. The rounding stays, since it only drops a timer's error |
| `BadBuildTest` allowed a lease more for a hand-off amid a room's move | Looser | No. It hid a bug, which was fixed minutes later. **The limit of 1 s is back,** and passes |
| `LevelsTest`'s race drew other faults after seed 12 failed | Looser | Partly. That seed cuts both lanes, which no promise on gaps covers. But the new draw also lost pairs that are covered, and that seed's checks of data. **A draw from any other role runs too,** and is spared only the limit on gaps, only where both lanes are cut. All 12 seeds pass |
| `RecordedTimeTest.norDoThoseThatAreKilledBeforeACutOff…` was replaced | Looser | Forced by the redesign. A file ended within 25 ms of the call to stop, and now runs on until the brokers learn of it: 9 s here. The new test kills no recorder. **The changelog now lists that as worse** |
| `RecordingFaultsTest`, `WholeNeedsProofTest` and `RestoredRecordingTest` count `missing_frames`, where they bounded `unwatched_ms` | Stricter | Yes. All counts but one are exact |
| Recorders are paused for a room's first 100 frames, where it was 5 | As strict | Yes. The case of 5 is kept, and its file must now be whole |
| `RecordedStageTest`: no voice absent for 40 ms, where it was 500. Speech with no mixer, and a late voice, must be in the file | Stricter | Yes |
| `MixLimitsTest` adds listeners before it counts mixers | As strict | Yes. A recording no longer needs a live mix |
| `FileJudge` lets a stage's file run on for up to a broker's lease, and any file until its stop is answered | Looser | Yes. Without the first, 1 of 200 seeds fails by 179 ms, with a broker dead as the room ends |
| `FileJudge` follows each voice, and judges late starts and speech after a stop. Each seed has two more shows, with several faults and no check of timing | Stricter | Yes. But seed 2 fails, which no test or page said. Its author blames the judge, and we did not check that. **It is now a known issue** |
| `FileJudge` finds a voice of a live mix up to 400 ms later in the file | Looser | Yes. A mix is dated by its oldest voice. Listeners who take tracks still hold the file to 60 ms |
| A recording that starts in mid-speech with a lane down can be called not whole | A new known issue | It has a test that is expected to fail, and errs on the safe side |
| The rehearsal looks for an absent voice, where it compared each packet's hash | Looser | Forced: the file is no longer the live mix. An absence of up to 100 ms passes |
| `PiecesTest` pins format 3 in place of 2 | As strict | Yes. `OldReleaseTest` now opens pieces that 0.5.0 wrote |
| Ten marks of known issues went: four in recordings' time and counts, three in `RtpStreamTest`, and one each in `RecordedStageTest`, `LanesApartTest` and `pulse.test.ts` | Stricter | Yes. No assertion was eased. `pulse.test.ts` now tests beacons as padding, with the opposite case too. What is left of the far phone's issue has no test |
| `RtpStreamTest` has a new known issue: an encoder that is itself too slow is played late | Looser, as a promise | A trade for tiny breaks in capture, which the changelog states |
| `ffmpeg -re`, as the manual of 0.5.0 gives it, is unheard for 7 s after a stall of 1 s | A break | It was played late, against the promise. The changelog named the option but not the cost. **It now has the figure, and an upgrade step** |
| `CellCheck` lets an encoder with a backup pass | Looser | Yes. It counts speakers with no source on another machine, `RtpRestartTest` checks that count, and `cluster upgrade` asks again before each restart. A pipeline that only checks once for a cell can restart both of an encoder's servers in it |
| `tools/deploy/load.toml`: longer, three times the hand-offs, and a limit on their gap | Stricter | Yes |
| `tools/deploy/run` | Both | It gains a recorded stage, encoders, writes and the raise. It loses the old build's drill, and so its speakers' hand-offs and its limit of no lost frame for old apps. Their listeners are held to 500 ms and no repeats. It no longer rotates the cluster's key, which `RunbooksTest` does |
| `StoredFormatTest` refuses format 7, and `DirectoryTest` formats 0 and 40 | As strict | Yes. Format 6 is now written, and a snapshot's first byte names a level |
| `fuzz --sources` gives seeds that end in 9 to `speak --rtp` | As strict | Yes. No pinned seed ends in 9. Those seeds also judge age. A lone encoder is excused only the length of its own fault |
| Eight tests became `@Slow` | As strict | Yes. CI runs them |
| The promises assume that a recording's own recorders do not lie | Looser in words | Yes. It was [never kept](../bugs/storage/recorder-that-lies.md). P11 now also says when a file is whole |
| `fuzz --moves` judges only safety | New | Yes, but no fuzzing bounds the gaps of a room that moves |
| Simulated browsers' connections and packets cost time, and their thread stalls | Stricter | Yes |
| `night.toml` gives most brokers' hosts 6 cores, where they had 3, and has 86 listeners' hosts, where it had 96 | Both | It is the rig's layout, and no limit. Figures from before and after do not compare |
| `conversation.test.ts` under load has a cluster of its own and 30 s to warm up | Easier | Only with `OTHER_STAGES`. CI's form is as before |
| Mutants were refitted | As strict, by reading | Yes. `recording-ignores-first-words` and `recording-ignores-last-words` now break the mechanisms that replaced theirs |
| The manual was shortened | As strict, where we read it | No promise or assumption of `promises.md` changed. `limits.md` no longer states many inner limits, and no number changed. Other pages were only searched for promises, or not read |
| `LateServerTest` | Unchanged | |
| Other tests follow new constructors or fields, or share helpers | As strict | Yes |
