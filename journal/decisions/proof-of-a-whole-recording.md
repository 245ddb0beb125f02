# What proves that a recording is whole

**The problem.** A recorder counted time as watched while either lane was alive. But a speaker may reach only one broker, so files that lacked 47 and 519 heard frames were called whole.

| Option | Why, or why not |
|---|---|
| Brokers repeat last frames until they are acknowledged | It says nothing while a lane stays down |
| Require both lanes always | With one host of three down, no file with a hand-off would be whole |
| Require both lanes at each change of the floor | The same, since a room's end is such a change |
| Both lanes, or one whose broker vouches for the holder | Chosen. Brokers already vouch twice a second |

A tape notes three watches: lane A, lane B, and one lane that is enough. The assembly may take lane A from one recorder and lane B from the other. A lane without a broker counts as watched.

One lane is enough while nobody may speak, or for 750 ms after its broker has vouched. It is not enough at a change of the floor within 2 s of losing the other, because a cut-off broker carries the former holder until its lease ends.

**What it does not prove.** A broker vouches for a participant, and not for each frame. If the recorders lack one lane, and a turn's last frames are lost on the way to the other broker alone, in less time than that takes to miss the speaker, no hole shows.
