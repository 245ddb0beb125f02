# Replacing the cluster key under connected clients

## The problem

One Ed25519 key is in every client's URL, and each node's identity, each cell's ticket key and the core key derive from
it. After one stolen host the only remedy was a new cluster. Clients of 0.1.0 trust exactly one key and cannot be told of
another.

## What has to change after a theft

We first thought of a list of revoked certificates alone. It is not enough: the host also held its cell's key or the core
key, and clients would never see the list. Only a new cluster key ends all of that. So rotation is the remedy, and
revocation is the quick first step that cuts the host out of the mesh and the replica groups.

| Option | Verdict |
|---|---|
| A root that signs an intermediate key | A new certificate format, which old clients cannot read; and the root could still not be replaced |
| Short-lived certificates | Needs an issuer on line and true wall clocks, and audio depends on neither |
| Revocations in the catalog | The registry's own links would depend on what they carry, and the registry would gain power over identity |
| Files, as for the other keys | Chosen. The operator's key stays off the hosts, and it works with the registry down |

These were argued, not built.

## Three steps

With two steps, some host would seal a ticket under a key that its neighbour does not yet have. So nodes first trust the
new key, then use it, then drop the old. The command reads every node's `key_serial` before it goes on. The operator's
side is one file of steps, replaced atomically, from which every node's keys are derived again.

## Which certificate to show

A probe does not say which key its sender trusts.

- Two offers for one probe would be over its 400 bytes, and so amplify.
- A hint in the probe's padding serves new clients at once, but old ones could then use only one of the two URLs.
- Chosen: the first probe gets the key in use, and its repeat gets the other. A dialer already ignores an offer that it
  does not trust. Nothing changes on the wire, and 0.1.0's SDK works with both URLs. The price is the 120 ms until the
  repeat, in a handshake that a listener makes ahead of any failure.

A node goes on showing the retired identity. That gives a thief nothing, and spares applications a day on which every URL
must change.

## Links that are already open

A session outlives the certificate that opened it, so a thief's would too. Dialling again would be simplest, but a new
session forgets its clock bound and drops frames for a round trip, and both lanes would do so together. Instead a node
asks its peer to sign the session's binding under the new key. In the simulation, with 5% loss, every link comes through
all three steps on its first session. A link without that proof is cut at `retire`.

Raft's connections belong to gRPC, which gives no handle on them, and TLS resumption might skip our check. So a member
restarts its Ratis server in place. The trap was the rule for a member that starts: after revoking one of three, the other
two would have waited for it for ever. The process has stayed up, so it remembers what it promised and need not ask.
This costs an election at each step.

At first it simply kept its open gate, on the belief that the disk of a running member forgets nothing. A review showed otherwise: reopening is when
a file that rotted long ago is first read and cut back. With the leader away, such a member and one that was behind elected a leader without an
acknowledged write (`LostDiskTest`). Now the gate opens only if the log on disk reaches the last entry that the member remembers syncing, and never for a second vote in its last term.

## Left as it is

Tickets and receipts from before `use` die at `retire`. Renewing them needs a new message to listeners, which old clients
would not read. The operator chooses between waiting for the show to end and closing the leak.
