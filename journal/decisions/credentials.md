# Credentials that end when what they stand for does

## The problem

Receipts, tickets and passes had no date. A listener who had left could resume for the room's whole life, a replaced device could hear from its standby uncounted, and a pass
opened a later room of the same name. They also failed the other way: each only excused a token's expiry, so removing an old token key ended a live caster at its next
reconnection, and a browser had none of them. `CredentialsTest` and `KeptCredentialsTest` show each of these on the earlier code.

## Renewal

Anything with a date must be renewed with no control node, at 8,000 listeners a core. On a busy virtual AMD EPYC core, in thread CPU time over 10,000 calls,
signing a receipt took 31 to 39 µs, verifying one 83 to 87 µs, and sealing a ticket 2.6 µs.

| Option | Cost for 8,000 listeners | Verdict |
|---|---|---|
| With each pong | 2,700 signatures a second, a tenth of the core | Too dear |
| The server pushes one every 90 s | 89 a second, under 0.4% | A lost one must be kept for each seat, or signed again blind |
| The listener asks every 60 to 120 s, until answered | the same | Chosen. The server keeps 16 bytes more a seat |
| One signature over a Merkle tree of all seats | one signature a round | A path of 13 hashes does not fit a hello beside a token |
| A tag under a key of all cells | about 1 µs, also to check | Every installed node would need new key files, and revoking one node would not end what it can forge |

Only the chosen one was built. A join with a fresh receipt checks that signature instead of the token's, so it costs one check where an expired token cost two.

## A token whose key is gone

The receipt signs the token's digest, and at first every cell read the claims of such a token unchecked. That let a cell which was broken into forge a token and a receipt, and take any seat in any other cell, against P8.
Now only the receipt's own cell does so. The others check the token's signature, if need be under a retired key. A good token costs a rejoin one check, and an expired one two.

Each voice server remembers retired keys in a file of its own. The catalog would also tell a server that was added later, but for a new stored record, and a registry that reads the key set for every node.

## A replaced device

Five minutes of life alone would leave it five minutes of cover. Tickets of a few seconds would end resuming by ticket after a tunnel, which is the only way back while the directories are down.
Having a standby claim the seat when it covers would put every false alarm into the directory's log. So the server that the directory tells of a replacement tells its peers, which refuse that
generation for a ticket's life.

## Clocks

With each server's own wall clock, one that is an hour behind would issue tickets that no standby takes, and its death would then be a long gap. Servers therefore tell each other their clocks once a second, and use the median.

## A removal, and a backend whose clock is ahead

A token dated 30 s after a removal may have been minted before it by a fast clock, or after it by a true one. Dating a token by when it was first shown ends the live session, but the same token gets
back in 30 s later at any server that never saw it. Refusing it until its `iat` would delay every join of such a backend. So a removal covers the whole leeway, and letting somebody back within a minute takes a token dated ahead.

## What went wrong

The first version noted the time of a `Renew` before it checked that the session had a seat, so a standby could prolong itself by asking. The test of a lapsing standby found it.
