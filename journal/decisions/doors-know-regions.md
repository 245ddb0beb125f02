# Doors that know regions and dead cells

A door drew the order of cells by weight alone. With five regions, four listeners in five went to another one, and a dead cell kept its share of first places, at two rounds of waiting each.

## Regions

A door does not know where its client is, so it assumes that the client has asked a near door, and ranks its own region first. DNS by location, or a URL for each region, makes that true.
Half of the six places stay with other regions. Otherwise a listener of a region with ten cells would know no door outside it when the region is lost.

Such a listener asked its known doors one at a time, in turn with the URL's dead ones. In `DoorsTest`, the worst gap was 2.2 to 2.9 s. Asking one door of every known cell at once, a single time, brought it under 1.5 s.
A first join still asks one door at a time, since a push would otherwise multiply its questions just when doors lag.

## Dead cells

| Option | Verdict |
|---|---|
| The registry marks the cell in the catalog | A lost region may take the registry's leader, so the news would wait for an election, and every flap would be a logged write |
| Doors ask each other's cells | It tests the right thing, but needs links between cells, and 2,000 doors would each poll 50 cells |
| Clients tell doors | Anybody could declare a cell dead |
| **Bridges report to brokers, which answer with the silent cells** | Chosen. It uses the links that exist, works with the registry down, and costs a voice server four datagrams a second from each bridge |

Only the last was built. A wrong verdict costs little, since a dead cell is ranked last and nobody is moved out of it.
