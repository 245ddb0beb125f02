# A WHEP standby started a clock of its own

A recording of real clients showed a new WHEP player get frame 704, and then 696 to 704, under rising timestamps. It played them in that order.

A cohort's RTP clock read 0 at the first frame that its server sent. The standby gets the keys of a cohort's first player before any frame is sent.
If it took over before the owner's next mark, it began with its oldest frame and also called that 0. The two clocks then differed by up to the length of the backlog: 240 to 260 ms in `WhepFailoverTest`.

The clock now starts when the cohort is made, and the standby takes it from the mark that comes with the keys. As after a silence, the two clocks can differ by the time that this mark took to arrive.
The other option was to start such a standby at its newest frame. It was not built, since the clocks would still have differed by all that the owner had sent.
