# Mixers use libopus, in processes of their own, and only where a mix is needed

## The problem

A mix cost so much that a slot took four stages. Tracks end that for new clients, but released apps, stock players, recordings and finals still need one stream.
libopus is three to four times as quick as Concentus under the quick compiler. But it is C, it is given speakers' bytes, and both of a stage's mixers get the same bytes. Inside the brokers, one bad packet could end both lanes of thousands of rooms.

## Where the codec runs

Only the last was built. The costs of the others are estimates.

| Option | Why not, or why |
|---|---|
| Only the codec in a child, called through a pipe | Eight round trips for each block, each with two wake-ups on a machine whose time may be stolen |
| A process for each stage | 70 MiB and a second of CPU each, and a spare that takes a slot over would start two dozen at once |
| One child for all of a node's stages | One room's packets would silence a final, again and again |
| **One child for main rooms and one for the rest. A child that fails is replaced by two, which share its stages** | After at most five failures the room that causes them is alone. It needs no way to tell who is to blame, so it also serves for a loop or a leak |

A mixer was already an ordinary client of its two brokers, so nothing changed on the wire. The node writes the whole list of jobs, with tokens and the keys to trust, four times a second. The child answers with its counters after a turn of each of its threads, so the answer is also its heartbeat. It holds no key.
Time is counted in the supervisor's own looks, so a pause of the whole machine blames nobody. The same supervisor runs in the simulation, where `drill fuzz --sources` crashes and stalls its workers: 100 new seeds passed, with a worst gap of 398 ms.

A child takes about a second to start, so a node keeps a spare. A node on loopback at first started none before its first stage, which then began 1 to 2 s late, with a needless `mix_failed`. Every node now does, unless its warm-up is switched off, and a first process that is still starting is not reported. On a very busy machine the first mixer then reached its broker in 0.56 s, in one run.

At first a broker refused to start without libopus. That ended a rehearsal on fresh machines, whose one caster needed no mix. Now only the child fails, and says which package is missing.

## Which stages are mixed

| Kind | Places in a slot | Who decides | With no place |
|---|---|---|---|
| Main | 6 | The registry, as it applies the call | 409, with the reason |
| Recorded | 6 | The same, in either order of the two calls | 409 |
| On demand | 12 | Each broker, for those who ask first | The event `mix_limit_reached`, dead air, and a finding |

Separate places need no preemption, which would silence a room that is being heard. The listener of a released app is still told nothing: it hears silence.

Two things went wrong with demand.

- After a move, a broker chose its twelve afresh, and a room that had a mix lost it. Rooms that the other lane mixes now come first. That is also how a successor knows what to mix before any bridge has subscribed. It only starts a mixer, since two that kept each other running would never stop.
- A crashed mixer leaves its connection behind, so a room with no mixer looked mixed. Only one that was heard in the last 1.5 s counts.

A deposed broker's mixer used to stop at once, though its lane carries on until the barrier. It now runs until then. These are the gaps in ms, in the simulation, when the other broker is killed so long after a drain begins:

| Drained | | 0 | 30 | 100 | 400 | 900 |
|---|---|---|---|---|---|---|
| The live mixer's broker | before | 478 | 498 | 398 | 244 | 267 |
| | after | 225 | 225 | 225 | 164 | 244 |
| The waiting mixer's | before | **514** | 498 | 405 | 265 | 245 |
| | after | 471 | 454 | 405 | 264 | 245 |

That change cost a planned drain 60 ms, where the limit is 50: the deposed mixer stayed live until its lane was cut, and so could not say where it had left off. A live mixer now hands over as soon as its broker is deposed, and connects again as the one that waits.
The second row of the table was not measured again, and may be nearer to the first.

## The encoder's settings

With a microphone's settings, a steady voice vanished for one frame as another set in. One step more of complexity cured that, and made another test clip. So we counted both faults in 6,000 frames of random chords that start and stop, with libopus 1.3.1:

| Encoder | Clipped | Lost a voice | µs a frame, on a busy machine |
|---|---|---|---|
| Concentus, speech, complexity 5 | 1 | 9 | 859 |
| libopus, speech, 5 | 1 | 11 | 201 |
| The same at 6, and at 8 | 0, 1 | 14, 5 | 264, 330 |
| **Its own choice of mode, at 7** | 0 | 5 | 181, since half of the frames were CELT |
| CELT alone | 0 | 0 | 54 |

So SILK does this to pure tones in every setting, and the tests had passed with Concentus by luck. From 7 up, libopus codes tones and music in CELT, and speech in SILK with a copy of the last frame. That suits a mix with a game's sound in it.
CELT alone would be four times cheaper, but has no such copy, which players on lossy links use. Note that the tests' tones now mostly take CELT.

## What it gains

`bench stages --seconds 12`, old and new alternately on a quiet 32-core machine, three times. Four voices all talk, and three get monitors. Both brokers share the cores. The old build's limit was raised to 12, and its runs had more time stolen.

| Stages, cores | | Delivered | Added p99, ms | Stages for each core |
|---|---|---|---|---|
| 4, 2 | Concentus | 89, 100, 93% | 263, 160, 250 | 2.0, 2.3, 2.0 |
| | libopus | 100% each | 43, 42, 44 | 4.1, 5.2, 4.0 |
| 12, 4 | Concentus | 100% each | 229, 67, 170 | 3.7, 4.3, 3.6 |
| | libopus | 100% each | 45, 42, 48 | 5.3, 6.6, 5.2 |
| 12, 2 | Concentus | 9, 24, 16% | 366, 340, 366 | full |
| | libopus | 100, 100, **85%** | 169, 98, 260 | 6.5, 7.1, 6.2 |

Killing the live mixers' process cost 252 to 313 ms. The child has only the quick compiler: with the optimising one, a single run gave 2.3 stages for each core, against 5.5.

## What stands in the way

The codec alone takes about 0.55 ms for such a block, which would be 36 stages for each core. We are at six. Half of the CPU is the brokers', and two thirds of the mixers' half is not the codec.
Each voice goes by both brokers to both mixers, and each monitor back by both: about 30 sealed datagrams for each block. The runs are also short enough to include the brokers' compilers, which were not measured apart.
Sending a broker's voices to a mixer in one datagram, and none to the one that waits, is the next step. We left it, since tracks make mixes rare.
