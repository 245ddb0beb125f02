# What rehearsing the operator's work found

The deploy, the alerts and the systemd units had been written and reasoned about, but not run. All figures here are from
four cores of a 32-core virtual machine that other work held at a load average of 30 to 50.

## A deploy between two builds

`tools/deploy` runs 22 processes and both builds' SDKs.

| Run | Result |
|---|---|
| First | No frame lost of 2.0 million for either SDK, but one drill was void (clients lagged 211 ms) and the other failed: four joins were refused in the first second, before any deploy. Nine Raft members took about half of the four cores, at the audio's priority. The load also ended after 240 s, before the deploy did |
| Second, with the replicas and the commands under `nice` | Both passed, with none lost of 3.35 million each. The load ended after 400 s, during the last cell, so the tool still failed it |
| Third, at 9a831f3, with the load lasting 480 s | Not passed. Other work had been given the same four cores, and the deploy took 612 s. The old build's drill stood still for 14 s and failed: 3.5% of frames missed, and one assignment that the directory no longer had. A lease that ran out in the stall would explain that, but we have not shown it. The new build's was void (371 ms of lag), with 0.002% missed. Both had one hand-off of over 11 s, at the time of the stall |
| Fourth, at 76cea1b, on six cores of its own, with the load lasting 600 s | Passed. The deploy took 211 s |

The limits stayed as they were. [The runbook](../../docs/deploying.md) has the current result.

Apart from that, 0.1.0's SDK listened for 75 s on a seven-process cluster through all three steps of a new cluster key and
the revocation of a drained server. It lost none of 601,576 frames, and its longest gap was 103 ms.

Adding the canary's state showed how thin the room for change is. Readers ignore bytes after a message's last field, but
not inside a list, so the states follow the list of servers as a second list. And our JSON reader refused a missing
field, so a new command line would have failed against an old registry, in the middle of a deploy.

## Alerts

The first run of `tools/alerts` left three rules silent besides `Bug`.

| Rule | Why | Change |
|---|---|---|
| `JoinsRefused` | A real defect. It watched busy handshakes, but a full cell refuses earlier, at its doors. 60 listeners waited for 100 s unnoticed | Doors count it |
| `BrokerSlotVacant` | The fault killed every broker, and then none is deposed | The fault kills three of four |
| `LoopSaturated` | A flood from four bridges did not keep a loop busy enough | A busy program takes one thread's core |

In the second run those three fired, and `NodeRestarting`, which had fired in the first, did not. Other work shared the
cores, and we take it that the member's 14 s lives were too short to be scraped twice. A node that dies so early shows
as `NodeDown`.

Reading the rules against the metrics found another: `log_faults_total` did not exist until it first rose, and
`increase()` does not see a series' first value.

Four rules of 0.2.0 were tried later. `RoomOverBitrate`, `GroupWaitsForMember` and `NoReserve` fired as they were, in a run that was ended halfway. Nothing in the tool could fire `CatalogOutgrowsNode`,
so it now gives the registry the least heap and fills it with rooms. Its first try gave every member the same names, and filled a quarter. With that mended, the step fired the rule by itself.
In a whole run on five cores it did not: only 1,136 rooms were open when the drill killed the registry, and the other requests were refused at once. They are now retried, and the next run fired every rule but `Bug`.

## systemd

Two Debian 12 guests under QEMU's software emulation took the documented steps, with a local `rsync` in place of SSH. A
drop-in gave the JVMs lighter options, and they still took four minutes to become ready. Nothing needed fixing: the nodes
ran as `stagecast` with 4 MiB buffers and their priority, a second `install.sh` delivered new keys and restarted nothing,
and a killed node was started again after a second. After a reboot the units started by themselves; we stopped the guests
before they were ready.

### With the start cache, and a drained node's exit

At 55743cc we did it again with one such guest (systemd 252, two cores) and no drop-in. It was the first of `init`'s two
hosts: a voice server, a bridge, a broker and the registry. The second host's nodes and the clients ran outside it, at
full speed. Each step was taken once, unless it says otherwise. The unit and the script needed no change.

| Step | What we saw |
|---|---|
| `install.sh` | Status 0 after 152 s, and the units started. But `prepare` failed: the training cluster's registry did not answer `room create` in time |
| The same, with caches that `prepare` had made in 27 s in a `chroot` of the guest's files | Status 0 after 14 s. All nodes were ready 134 s later. The guest's four ran as `stagecast` with `NoNewPrivs` and a read-only root, and each had `loaded.jsa` mapped |
| `SIGKILL` to the voice server | Started again 2 s later, and ready after 71 s |
| Draining it (twice) | It exited with 0, 1 to 2 s after the deadline in the run that we timed, and stayed stopped. `undrain` alone did not start it |
| `undrain`, then `systemctl start` | With the other server drained, three listeners sat on it, and each heard 1,001 of 1,001 packets |
| `install.sh` while it was drained and stopped | Started it, and left the other three alone. It was ready, and all three listeners went to the other server |
| A start with `/var/cache/stagecast` gone | systemd made the folder. The node began a training run inside the unit's sandbox, which bound its ports and wrote its log, and failed at `room create` as before. The node said so and ran on |

So we have seen a cache used under systemd, but none made there. We put both failures down to the emulation, since the
same files trained well at full speed; that the sandbox lets a training run finish is not shown.

We feared that the runbook's restart, which can come before the drain's deadline, would leave the new process to exit at
that deadline. It does not: the server outside the guest, restarted 15 s before its deadline, stayed up.

## Second uses

Each runbook had worked when it was followed once. Following one after another found more:

| Steps | What happened | Change |
|---|---|---|
| Back up, replace a member, restore | The catalog lacked the new member, so nobody dialled it. While it led, no slot had a broker, and every health check passed | A member adds itself through the log. A step in the runbook would have left the default broken |
| Poll presence, remove a dead cell or open a room again, poll | The departed stayed listed, with `missed` false | The cursor holds the room's id, and a cell that has gone means `missed` |
| Drain one cell, then the other | Everybody was cut off, with exit status 0 | Refused unless forced. The check is before the log, so that old entries replay alike |

A member that is also a broker brings a slot with it, so a restore onto wholly new members leaves more slots than before. They do no harm.

## The demo's start

Seven JVMs load the same libraries, and on two cores that is nearly all of the wait: a registry member loads 9,300
classes. Seconds until the cluster is ready, one run each, where runs of one build differ by about 2 s:

| Change | s |
|---|---|
| None | 20.0, 17.6 |
| Bouncy Castle's jars without their signatures | 18.7 |
| No bytecode verification | 17.5, 15.6 |
| That, unsigned jars, and later compilation | 18.0 |
| No verification, and two registry members in the directories' processes (kept) | 14.7, 15.2, 15.8 |

Later, two demos at once on neighbouring pairs of cores, at a load average of 42, took 17.7 and 21.9 s. So a crowded host
can still miss 20 s.

A class-data archive should save more. It was not tried: it belongs to one JDK build, so a release cannot ship it, and
the first start is the one that counts.
