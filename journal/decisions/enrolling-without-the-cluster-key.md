# The registry's members keep the cluster key

## The problem

Once a join token has been minted, each member of the registry holds the cluster key, with which it signs [joined servers' identities](joined-servers.md). Whoever steals one member's files can then pose as any node of any cell, and can mint join tokens. `KeyFilesTest.aMemberThatEnrolsServersIsNotGivenTheClusterKey` shows it, and is expected to fail.

Released clients must go on working, and no new hole may open.

## What was tried

The first and the third option were tried in a small program against the classes of 0.4.0. The others were judged from the code. None was built into a node.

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

## The decision

The bug stays open. The stock with a key for each process is the way to narrow it. Closing it needs an enroller inside each cell, so that no host outside a cell has that cell's key.

A cluster that mints no join token is not affected. A stolen joined server, unlike a stolen member, [can now be revoked](../bugs/keys/joined-identity-not-revocable.md).
