# One full cell with messages, with browsers, and rejoining

## Questions

One machine cannot play 200,000 listeners, so these need a real cell. They share one cluster of 45 machines.

1. Does a cell carry messages and a burst of reactions within the audio's limits, through its faults? What do they cost?
2. Does a cell with a fifth in browsers now get through its rejoin?
3. Do the rejoins with a killed leader, and with half of the servers replaced, now take under 3 s?
