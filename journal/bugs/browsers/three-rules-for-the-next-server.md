# Browsers dialled dead servers, or gave up beside live ones

**Found by** model-run tests of the browser client on real processes, and a model's review of the design.

**How it showed.** In five ways.

- Behind nginx, a listener whose server had died took the proxy's 502 for an answer, and never tried the servers that it had been named.
- A caster kept every URL that had ever worked. At a change of network it dialled servers that had left, and the room was silent for 5.5 s.
- A monitor dialled the addresses behind a proxy first, and was deaf for 12 s.
- One server that lacked a token key ended every client as `bad_token`. Three dead URLs made the first `no_such_room` final.
- A client with one URL under a path prefix, and no `public_url`, dialled that URL for ever once its server had left.

**Cause.** `Listener`, `Speaker` and `Monitor` each had a rule of their own, and each rule lacked something that another had.

**Fix.** One class, `Doors`, chooses for all three. A round covers the application's URLs and the servers that are known to be alive. After a round that fails, it tries one named machine, and after every eighth an address behind the proxy. A refusal that one server may be wrong about is final only once the others have been dialled.
A speaker does not dial its own last server first after `no_answer`, because it cannot tell a new network from a frozen server.

**Cost.** A bad token ends a client after one attempt for each URL, and a missing room after 3 s or more. If neither a route nor a node's own address is in reach, there is still no way in.

**Test.** `doors.test.ts`, in simulated time.
