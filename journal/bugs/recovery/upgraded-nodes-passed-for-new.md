# Upgraded nodes passed for new ones

A node refused to start in a small layout if it had no data folder, on the guess that it had never run. Upgrading real clusters of 12 processes showed the guess wrong.
Brokers and voice servers kept no data in 0.1.0, so 7 of its 12 nodes did not start, and from 0.2.0 both brokers did not. A member that had lost its disk was refused too, which stopped a restore.

A node cannot start without keys, and `keys issue` already refuses such a layout. So the node's own check is deleted, and it only logs what the layout lacks.
