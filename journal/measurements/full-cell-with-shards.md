# One full cell, with shards and one queue for joins

## The question

0.3.0 took 6.3 to 12 s to seat a full cell again, though its simulation took under 5. So the simulation lacks whatever made the difference, and 32 cores play a twentieth of the listeners.
Does the new path of a join seat 200,000 in 3 s by token and 2 s by resumption, and if not, where do they wait? And are the gaps of `final-one-cell.toml` the relay's or the rig's?

The smallest cluster that answers this is the one that 0.3.0 failed on: 44 machines of 8 cores. The plan was rehearsed on eight loopback hosts with 600 listeners.
