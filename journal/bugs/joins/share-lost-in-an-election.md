# A directory's new leader had no share of a capped room

**Found by** a model-run test of the cap's shares on real processes, and by reading their rules.

**How it showed.** A cell whose directory elected a leader while the registry was away admitted nobody to a capped room of several cells. And when one machine took the leaders of a directory and of the registry with it, while another cell's directory was down, a listener who had failed over was put out of a room for 1,000 that had 10.

**Cause.** Shares were only in the leader's memory, so its successor had to ask for them. The registry's new leader takes a silent cell to hold every seat, and so said that the room was full. A claim that came by a standby under 1.5 s old was refused for that.

**Fix.** The leader writes each share to the directory's log (`RecordedShares`), and its successor starts from there. It tells the registry of seats that it gives back only once that is committed, so no later leader can fill them.
A cell that was taken for dead must not trust its log. So a member inherits only if the cell has had audio ever since it last saw a leader at work, and otherwise erases the shares.
The registry also says when a share is in doubt. A cell that does not know its share then puts out nobody who hears.

**Not built.** Telling the shares to the voice servers would need an answer from each before a seat could be given back. A fixed least share refuses joins with no fault at all.

**Cost.** A recall waits for one commit in each cell that has empty seats. A directory that cannot commit gives none back. Each capped room takes a row in each of its cells' directories.

**Tests.** `CapThroughFaultsTest.aCellKeepsItsShare…` and `aTicketWhoseSeatNobodyTook…`. Three more there guard against filling a share that was given back.
