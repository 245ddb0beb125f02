# Cheaper signatures

## The problem

A warm voice server spent 385 to 430 µs on a join, in `bench joins` at 3,000 a second on two cores of a busy machine. The floor is about 130. A profile divided it like this.

| Thread | µs | Of which |
|---|---|---|
| Workers | 195 | The token's signature 88, X25519 45, the receipt's signature 21, waking 12, JSON 9, hashes 5 |
| Shards | 122 | Sending 39, sleeping and waking 17, receiving 8. No method of ours has over 7 |
| The hub | 82 | System calls 27. No method of ours has over 7 |

Only the signatures stand out.

## Options

| Option | Check and sign, µs | Verdict |
|---|---|---|
| BoringSSL | 77 + 20 | Stays, for every other node and for a voice server's first seconds |
| **AWS-LC,** through Amazon's provider | 44 + 12 | Chosen |
| Tables of our own | 25 less | [Declined before](../measurements/the-cost-of-a-join.md#wake-ups-and-a-table-for-the-issuers-key): our own arithmetic would decide who gets in |
| Tokens under a MAC for each cell | About 1 + 20 | Not built. A cell could then mint its own listeners |

AWS-LC was declined before too, because loading it takes 640 ms of CPU, which a server that replaces another in a stampede cannot spare. But there is now a warm-up that waits for an idle moment, and it is loaded then.
Its jar has a library for one kind of processor, so arm64 goes on with BoringSSL. It has no X25519.

`bench joins --server-cpus` with two cores and `--rates 1000,2000,3000,3000,3000 --seconds 2` ran three times with each, in turn, with AWS-LC loaded at the start. The machine was shared and noisy. These are the µs a join of the last three rates.

| | First run | Second | Third |
|---|---|---|---|
| BoringSSL | 367, 361, 370 | 382, 339, 342 | 257, 284, 309 |
| AWS-LC | 321, 304, 299 | 273, 274, 249 | 288, 280, 285 |

The third pair shows no gain, so the 41 µs of the table above is the firmer figure. A node on loopback has no warm-up, so the benchmarks do not show it by themselves.

## What stands in the way of 130 µs

The curves still take 100 µs on these cores, which are about half as slow again as those on which the floor was counted. System calls take another 100, for about twelve datagrams and the hops between three threads.
The other 150 are spread over hundreds of methods.
