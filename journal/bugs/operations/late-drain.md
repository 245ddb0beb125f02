# A drain that arrived late undid an undrain

**Found by** holding up the console's request, and draining and undraining the cell meanwhile. The held request then drained it again.

**Cause.** Floors, stages and recordings had revisions, and drains had none. Naming the expected deadline would not do, since it is 0 both before the drain and after the undrain.

**Fix.** The cluster has one `drain_revision`, which every drain and undrain raises, and the console sends it. A revision for each node and cell would need a table, and rules for names that are removed and used again.

**Cost.** A drain can be refused because another target was drained in the moment since the console looked, as when a joined server leaves. The operator then presses again.
