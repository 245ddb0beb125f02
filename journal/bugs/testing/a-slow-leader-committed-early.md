# A simulated slow leader's commands reached the log before their time

**How it showed.** Random seed 21, with two shards, played 14 fenced frames, 0.1 s after the new fault `slow` hit the registry's leader.

**The cause** was in the simulation. Work puts a simulated thread's clock ahead of the world's. The leader measured a hand-off's remaining wait on that clock, and the stand-in for Raft took the command at the world's earlier time.
Followers applied it at once, so brokers began their countdown before the leader had, by its own clock, proposed it. No real process can do that.

**The fix.** What a slowed node sends, and what it submits to its log, now waits until the world has caught up. With only the sends held back the same run still failed, and with both it passes.
