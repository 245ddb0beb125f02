# The torture test copied a member that was still running

`TortureTest` ended with an exception in one run of CI, after 27.2 s. CI had kept only the test's name, so the cause below is inferred. It was no lost write and no wait that ran out, since both of those are assertions.

## How it was found

With its seed, the test starts the fault `AMBUSH` after about 26.5 s. That fault sends a member `SIGSTOP` and copies its folder at once.

| Trial | Result |
|---|---|
| 2,500 such copies, 5 ms apart, twice | None failed. The members hardly ran in between |
| 600 signals on a busy machine, with the threads' states read afterwards | In 316, a thread was still running, for up to 37 ms |
| 1,200 copies, 25 ms apart, with log files of 4 KB | One `NoSuchFileException`: the open log file was renamed between the listing and the copy |

The other suspect was the fault before it, which tears each open log file and would throw on a half-written copy of one. That needs a kill during a repair, and the test waits for every member to be ready first.

## The fix

A pause now waits until every thread has stopped. The drill's disk faults had the same race, and wait too. No limit, seed or fault has changed.
The summary of a test run now prints the start of each failure's message and stack.

## Also seen

With 15 members and three busy loops on four cores, a wiped member refilled more slowly than the others wrote, and was not ready after 90 s. It advanced in bursts about 10 s apart, and it neither voted nor answered meanwhile.
