# The listeners of a host that was cut from its cell were missing, and no cell was named silent

**Found by** the fix of [a server that is cut from its directory](cut-off-server-loses-assignments.md), which left it.

**How it showed.** A voice server and a bridge share a host, as they do in a small cell. Cut from the rest of the cell but not from the brokers, it played on. After 3 s its listeners were off the list, which claimed to be whole.

**Cause.** From inside the cell that host looks just like a dead one. Only the broker that feeds its bridge can tell.

**Fix.** A directory's reply names the servers that it takes for dead without the word of every bridge. The registry names the cell silent if the brokers' census has one of them, or if it does not hear every broker that holds a slot.

**Considered.** Naming the cell silent whenever a bridge and a server are both away needs no broker, but would last as long as any dead host of a small cell does.

**Cost.** After such a host has died, its cell is named silent until the census has dropped it, which takes a few seconds. The listeners of one that is cut off are still left out, with the cell named.

**Test.** `TrueListsTest.aHostThatIsCutFromItsCell…`.
