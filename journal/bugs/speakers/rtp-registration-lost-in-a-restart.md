# An RTP registration did not outlive its node

**Found by.** A model-run test on real processes.

**How it showed.** After the node was back, none of 500 frames was heard. A plain RTP encoder cannot learn that it must register again.

**Cause.** Registrations were only in memory.

**Fix.** The node keeps each in `data/NODE/rtp-registrations`, with its name and a receipt that it renews each minute. Its next run shows that receipt as a browser would, so a removal or a room's end in between holds. A `DELETE` is answered once it is on disk.

**Still open.** Nothing is heard while the node is away, since a lone encoder sends to one address.

**Cost.** A `PUT` waits for the disk, for a second at most. Speakers' tokens are on that disk, readable by the node's user alone.

**Test.** `RtpRestartTest`.
