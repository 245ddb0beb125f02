# One clock for all live sound

**The problem.** Sound that comes late is either a backlog or follows a pause, and its first block does not say which. The microphone and `stagecast_write` guessed a pause, and aired speech 5 s late.
With short pauses they guessed a bursty device, and lost up to 19% of a gated speaker's words. `speak --live` waited 200 ms to see, which far listeners paid for.

| Option | Why not, or why |
|---|---|
| Ask the device for the time of capture | Java Sound has none, and `AudioInput` and `stagecast_write` would have to change |
| Use the 200 ms of `speak --live` everywhere | Each word of a gated speaker would start 200 ms old, and shorter ones would be lost |
| Send at once, and stop when the source runs ahead of real time | The start of each backlog, which is its oldest sound, would be heard |
| Hold late sound until the source has caught up or has made the reader wait | Chosen. It costs 40 ms after a pause |

The first three were reasoned through, and not built.

**The rules.** `LiveClock` dates sound by the least delay seen, so sound that is up to 100 ms behind goes out at once, at its full age. Later sound is held.
If the source catches up, it was a backlog or a burst. If the reader twice has to wait and the source gains nothing, a new timeline begins. An uneven source must keep that up for ten times its unevenness, and for 200 ms at most.
A first version asked that only of a source that had gained 100 ms, and so took a backlog that drained at 1.25 times real time for live sound.
A source that later gets 60 ms ahead of real time was misjudged, and goes back to its first timeline.

A device whose buffer overflowed first gives sound from before the stall, and then fresh sound. So what a microphone had ready is dated by the old timeline, as is any backlog.
The C library knows more: if its own thread ran through the gap, the app has muted. It then sends what it holds 10 ms after the last write, unless that is over 400 ms of sound.

**What it cannot see.** A backlog whose first 60 ms come evenly, at the pace of real time, passes for live sound until it has gained 60 ms.
If only a C app's capture thread stalls, [the length of its burst](../bugs/speakers/c-capture-thread-stalls.md) must show that.

**What it made worse at first.** [A device that gives bursts lost more of them](../bugs/speakers/bursty-microphone-loses-words.md).

**Later.** [These rules were replaced](lateness-at-the-source.md).
