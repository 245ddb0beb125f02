# The fan-out benchmark failed with 1,500 rooms

`bench fanout --listeners 1500 --rooms 1500` delivered nothing. The relay was not the cause: during the run each broker's thread was about 30% busy, and the benchmark's one thread of speakers was full.

A speaker sends 120 datagrams a second, and on loopback the sender also pays for the delivery. Once that thread was behind, each speaker sent every frame that it owed, so each turn took longer than the last.
Soon all frames were too old when they left, and no listener could finish joining.

Speakers now get a thread for each 750, connect a few at a time, and skip frames that are 200 ms overdue. `bench rooms` prints their lag, so that a starved load is not mistaken for a slow relay.
