# One guided upgrade

## The problem

The manual had an order of five steps, two checks for each cell, and a rule for moving encoders by hand. Its rehearsal had not run for three releases, and no longer started: its heaps were too small.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who restarts a node | The operator's own shell command | An agent on each host, or an API call that makes a node exit. The first is a remote shell. The second cannot reach a node that a bad build has broken |
| Which build | The one that runs the command | An option. The command could then not know that build's levels, and so could not refuse a way back that a raise has closed |
| How much at once | One node | One host. That needs rules for a host with both lanes, or with two members of a group. A restart takes about 11 s, so six full cells should take about 40 minutes |
| What it remembers | Nothing. It skips nodes that run the build | A file of steps, which can disagree with the cluster |
| What it checks after a stage | Every cell, against the check before | Only the cell that changed. A bad broker or registry shows in the cells alone |
| Going back | The same steps, which may leave no fault that was not there | No checks, which would restart the second lane before the first is back |
| Encoders | Wait while a node has a speaker's only way | Refuse while anybody is on air through it, as `cluster check` did. A talk service always has somebody |

The level is not raised by the command, since that is the one step that cannot be undone.

## Tried

`tools/deploy/run` took 27 processes from e1020fd1 to the same sources with a second level that changes nothing. One cell went forward and back, then all went forward, and the level was raised: 45 restarts in 12 minutes, on a machine with a load of 140.

| | Worst gap | Frames lost |
|---|---|---|
| A recorded stage of two voices | 233 ms | 0. The recording was whole |
| ffmpeg by WHIP, with a backup. Each of their servers restarted three times | 361 ms | 0 by the listeners' count |
| The drill's 170 listeners | 179 ms | 0 |

All 120 acknowledged rooms were there. One hand-off that met a broker's restart took 607 ms, and its holder had stopped at the request, so that was silence. The scenario's holders now talk until the floor is taken, and it has the limit of 500 ms for that.

### From the base build to messages

The same script then took the base build, edabce01, to 33a2e239, whose level 2 has messages. The listeners, the stage's voices and the browser client were those of 0.5.0. The machine's load was 100 to 400.

| | Worst gap | Frames lost |
|---|---|---|
| A recorded stage of two voices | 184 ms | 0. The recording was whole |
| ffmpeg by WHIP, with a backup | 351 ms | 0 |
| The same in Chromium, on WebRTC; on WebSocket | 247 ms; 290 ms of silence | |
| The drill's 170 listeners, while the floor changed hands | 192 ms | 0 |

All 127 acknowledged rooms were there. **The script still exited with a failure:** the drill's first hand-off took over 5 s. That was on the base build, more than a minute before the first restart, while the script's other clients started on the overloaded machine.
An earlier run, to a level 2 that changed nothing, passed the same checks. Its drill was void, and a listener missed the run's last frame.
