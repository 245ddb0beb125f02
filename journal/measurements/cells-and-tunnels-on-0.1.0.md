# Cell rehearsals and tunnel failovers on 0.1.0

These runs were made on 0.1.0, and say nothing certain about later builds.

## Failover through the SDK's tunnels

With UDP filtered and TLS on, two kills and two pauses of a listener's server each cost 61 to 63 ms and no frame.

## Rehearsals of cell operations

These [scenarios](../../docs/drills.md) passed on real processes, with no violation, on virtual AMD EPYC cores. Each is one run of `./stagecast drill scenarios/NAME.toml`.

| Scenario | Cores | Worst gap | Also |
|---|---|---|---|
| `bad-cell` | 5 | 124 ms in the other cells, and no frame lost | The bad cell's listeners heard again within 3.3 s. 4,075 forged grants and 5,954 forged reports were refused |
| `drains` | 5 | 40 ms | No frame lost |
| `sick-cell` | 5 | 399 ms | 8 frames lost among 400 listeners |
| `lane-by-lane` | 5 | 30 ms | No frame lost |
| `rolling-cell` | 8 | 60 ms | No frame lost. On 5 cores the run was void |
| `overload` | 8 | 51 ms | All heard 10.4 s after the new cell was started. On 5 cores that took 20.4 s, over the limit of 20, nearly all of it for the cell's nodes to start |

Five cores are barely enough. In a second run, `drains` and `lane-by-lane` passed on them again, while `bad-cell` and `sick-cell` were void: their clients fell 200 and 292 ms behind before the first fault.

`ten-thousand-rooms` has passed in simulation, with a gap of 24 ms. [performance.md](../../docs/performance.md#many-rooms) has its real runs.
