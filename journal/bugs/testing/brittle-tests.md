# Four test classes failed now and then

**Found by** running three or four JVMs of them at once on two cores, and stopping each at random for up to 0.7 to 1.5 s.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `EdgesTest.refusesWith…` | 503 where it expected 401 or 404, in 4 runs of 20 | A server that is short of CPU, or has just stood still, rightly refuses before it looks at a token | The test comes again as `Retry-After` says. None of 32 runs then failed in this way |
| `EdgesTest.datesAHolders…` | "Output closed", in 2 runs of 52 | After about ten seconds of audio the JDK splits a message at the end of its buffer. The test read past that part, and the JDK closed the socket | It joins the parts. Made to listen for 25 s, it failed before and passes now |
| `OperatorTest`, and earlier `RestoreTest` | A backup failed with "has no leader" | The product: a leader that has stood still resigns, and `records backup` did not wait for the election | It waits up to 20 s. `RestoreTest` has lost its own retry. `BackupTest.aBackupWaitsForAnElection` |
| Any test with real nodes | A node could not bind, or `up` refused to start it | Ports were drawn at random, and looked free until a node started and whenever it restarted. Of 300 draws by two processes, 43 overlapped another | A process holds a claim on each block that it draws. `FreePortsTest` |

A wrong guess about the closed socket was that the server had ended the session, or taken the client for silent. It had sent no reason, and 53 runs of that test alone passed, since none lasted long enough.

**Not proven.** `UpDownTest.twoAtOnce…` passed all 9 starved runs after the fix of the ports. It stops its nodes and then needs all 40 ports again, while the Raft tests drew hundreds from the same range, so that is its likeliest cause.
No run of `OperatorTest` hung. [The two known ways to hang](test-waits-for-ever.md) were fixed earlier, and a hang now ends with [the watchdog](../../decisions/quick-test-loop.md).

Two tests of `OperatorTest` each failed once in 6 runs in which their whole JVM was stopped again and again.
`goesOnWritingWhileItWaits…` requires that the leader never resigns, and was right: [a lone leader had no cause to](../storage/lone-leader-resigns-after-a-pause.md).
`suchAGroupIsRecovered` failed when a stop of 1.5 s was aimed just after the leader had logged the change. The leader resigned, and then needed the vote of the newcomer from which the test had cut it. The test now cuts only a member that leads. That was no fault of the relay.
