# After a restore one broker took every slot of its lane

A restore empties all slots. The leader then chose a broker for each in one round, before any choice was applied, so each went to the same idle broker.
On real processes with two brokers in a lane, one carried all of its rooms until the rebalancing, which waits 30 s. That is just when every room is granted again.

The leader now fills one slot of a lane at a time. Counting proposals that are under way would save a round for each further slot, but needs state that a change of leader must reset.
