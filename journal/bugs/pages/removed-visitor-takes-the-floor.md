# A removed visitor could silence the room

The demo backend checked a token's signature and expiry, and then acted as an admin. So a removed visitor could be granted the floor, which the brokers would not let them use, and could also free anybody's grant by its number.
It also called the registry to make the room at every press, which brought ended rooms back and made listening depend on the registry.

It now judges a visitor by its node's catalog, as a join does, and frees only the caller's own grant. A visitor's token carries the invitation's date, so a fresh token does not outrun a removal.

An anonymous link cannot truly keep anybody out. Barring the whole link after one removal would, but it would bar every other guest too. The page instead stores part of its tag in the browser, and the backend refuses any name with that part.
