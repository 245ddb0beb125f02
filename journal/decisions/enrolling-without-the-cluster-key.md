# The registry's members keep the cluster key

## The problem

Once a join token has been minted, each member of the registry holds the cluster key, with which it signs [joined servers' identities](joined-servers.md). Whoever steals one member's files can then pose as any node of any cell, and can mint join tokens. `KeyFilesTest.aMemberThatEnrolsServersIsNotGivenTheClusterKey` shows it, and is expected to fail.

Released clients must go on working, and no new hole may open.

## What was tried

The first and the third option were tried in a small program against the classes of 0.4.0. The others were judged from the code. Two more are [below](#an-enrolment-key).

| Option | Result |
|---|---|
| A signing key for each cell | The `Trust` of 0.4.0 refuses such a certificate, so released apps could use no joined server |
| One certificate for all of a cell's joined servers, shown only to clients | A listener checks the name of the standby that it was given (`Line`), so it would refuse every joined standby |
| A stock of identities, signed in advance and kept by the members | The `Trust` of 0.4.0 accepts them. 4,096 of them take 2.6 MB in a rotation, and 4.4 s to sign on a busy machine. See below |
| The key sealed on the members' disks, and opened by a secret in the token | It guards a copied folder, but not a host that is broken into, which sees the key at every renewal. An old token and a copied folder would open it for good |
| The stock, sealed under a key that only a cell's join tokens hold and that is never sent | A member's thief could use nothing. But it has the stock's troubles below, the tokens of 0.4.0 lack that key, and a member could no longer give running servers their identities after a rotation, which ends every token |
| A second signature, by a key that stays with the operator, on every fixed node | Nodes would refuse a forged broker, but released clients would not, and every cluster would need new identities |

The stock came nearest. The first guess was that its size would rule it out, and that was wrong. The trouble is what happens to an identity after its server has gone:

- If it is never used again, 40 pods that restart every 10 s use up 4,096 in 17 minutes, and then no server can join until the operator copies files. A restore also forgets which were spent.
- If it is used again, whoever held it before is trusted again, long after their token has expired. Today such an identity ends for good. Closing that needs a second key for each process, in the catalog and in every handshake between nodes, and a rule for two servers that claim one name after a restore.

It also closes only half of the hole. Each identity in the stock comes with its cell's secret key, as it must, so the thief could still pose as a voice server in every cell that takes joined servers.

## An enrolment key

[A patch](enrolling-without-the-cluster-key.patch) derives a second key from the cluster key, signs joined servers' identities with it, and has nodes accept its word for a joined voice server and nothing else. It stops short of taking the cluster key out of the members' files, because this half already fails.

It ran on real processes: a cell with two servers of 10 seats in the cluster file, two joined servers of 100 seats, and 60 listeners on the SDK of 0.4.0.

| Build | Joined servers | Listeners who hear |
|---|---|---|
| Unchanged | Both up | 60, of whom 53 on joined servers |
| With the enrolment key | Both up | 20. The other 40 stay `JOINING`, with the cause `UNREACHABLE` |

A released client takes only a certificate that the key in its URL has signed, and takes any such certificate, whatever its roles. So whoever can make new identities for those clients can make any. Keeping old apps to the fixed servers would take most of a final's seats from them.

A joined server could show clients a second identity, from a small pool that is signed in advance. But a listener both checks the names that it is given and sends them back, and its app is told them, so every such message would need translating. The members would still hold each cell's key.

## A key that is split among the members

Ed25519 signatures can be made jointly. In a small program, the cluster key's scalar was split so that any two of three shares sign. The `Trust` of 0.4.0 accepted a certificate from each of the three pairs, and refused one from a single share.
This is the only option found that needs no stock and keeps released clients. It was not built, for these reasons:

- A safe version needs a protocol such as FROST, in constant time. No Java library for it was found, and the trial's own arithmetic is not fit to guard a key.
- Every enrolment and every step of a rotation would need two members with files of the same issue, and a registry of one gains nothing.
- The cells' keys would have to be split too, and put together only at the joined server.

## The decision

The bug stays open. The stock with a key for each process would narrow it, and a split key would close it. The enrolment key will do once clients that know it have replaced the released ones.

A cluster that mints no join token is not affected. A stolen joined server, unlike a stolen member, [can now be revoked](../bugs/keys/joined-identity-not-revocable.md).
