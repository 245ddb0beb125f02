# A voice node could die as its edge was set up

**How it showed.** On a busy machine, a voice node that got its first catalog while it was starting ended with a `ConcurrentModificationException`. `RestoreTest` saw it as nodes that never became ready.

**Cause.** `Edge` was built on the voice thread, but `Edge.routes()` was called from the thread that starts the node, and built more: `StatusQueue` added a watcher to the catalog's feed,
and `SocketListeners` added one to `Absences`. Both lists belong to the voice thread, which was running by then.

**Tried.** A copy-on-write list in the feed stopped the one crash that had been seen, and left the same race in `Absences`.

**Fix.** The constructor builds everything, routes included, on the voice thread. `routes()` only hands over the result. The feed has a plain list again.

**Test.** `EdgeStartTest` takes the routes in the middle of a change, which is the worst moment that the other thread can hit. It failed with the same exception before the fix.
