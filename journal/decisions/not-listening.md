# Nobody is judged silent by a node that is not listening

## The problem

On the night of 50,000 rooms the registry dropped 55% of the datagrams sent to it. Three brokers that never stalled lost their slots together, and the lead moved nine times.
No log said why. Reading the code gave three ways:

- A probe's answer that the leader's own socket dropped counted as the broker's silence. Only a pause of the leader was allowed for.
- A bridge's report of 26 brokers took two datagrams, and each counted alone. With one lost, the bridge seemed to say that it heard none of the brokers in it.
- A leader that missed peers for 3 s handed over, even to a member that was as far behind.

Which of them struck on the night is not known. In `RegistryBehindTest`, the old build gives up the lead when its socket drops one broker's answers.

## Options

| Option | Result |
|---|---|
| A socket of their own for probes | Mends one judgement of six. The others are of voters, recorders, joined servers, cells' servers and the leader's own reach |
| The member sends itself a probe | Only a sample: at 55% loss, its own six can come while a broker's six do not. Not built |
| Start every silence again after a drop | One drop a second would keep a dead broker in its slot for ever. Not built |
| **A clock that stops** | Chosen |

`Hearing` counts the time in which a role was running, was under 100 ms behind its socket, and had no drop in the kernel's count. Silence is measured on that clock.
Whatever needs a peer to have been *heard* still uses the ordinary clock, so no barrier, lease or stand-in rests on it, and the models in `tools/model` are as they were.

- A leader that is not listening still deposes a broker of which the bridges say that they get nothing.
- A bridge's report counts only when it is whole. It is cut by bytes, so 26 brokers take one datagram.
- The leader keeps only 32 small rooms' writes open while datagrams wait 20 ms for it. That is what keeps it listening under overload.
- A member that is 500 ms behind refuses calls at once, if another is listening. Before, a main room's grant that came to it failed after 6 s.
- Each deposal is logged with its reason, and counted in `deposals_total`.

## The lead

"A leader that is not listening never hands over" was my first rule, and it is wrong: one slow machine would then stop all hand-offs.
A leader that is behind takes on almost no work. If it is still behind after 3 s, the fault is its own, and it hands over to a member that listens and is under half busy.
That happens once in 10 minutes at most. In `scenarios/slow-members.toml`, simulated, a hand-off under such a leader was silent for 1.7 s.

## The gain

In the simulation: 52 brokers, 48 bridges, 25 µs for each datagram at each member, and 12,000 hand-offs offered a second.

| | Finished a second | A small room's call, typical / worst | The main room's |
|---|---|---|---|
| Before | 3,011 | 295 / 461 ms | 263 / 276 ms |
| This change and [the recounts](recounts.md) | 3,055 | 154 / 213 ms | 68 / 87 ms |

On real processes, on seven shared cores, that scenario passed with a worst gap of 40 ms, and deposed nobody.

## What stands in the way

If *every* member is too slow even for an idle cluster's traffic, nobody is deposed and the lead stays, but no call finishes until that ends: 11 to 12 s in the last part of that scenario.
Their sockets hold seconds of stale datagrams. Discarding those unread would leave a lossy link, over which retries make progress. That is not built.
With 52 brokers the idle traffic is now 2,300 datagrams a second in and 1,700 out, so it takes a thread that spends 250 µs on each.
