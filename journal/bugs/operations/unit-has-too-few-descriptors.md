# The unit allowed fewer descriptors than the node allows connections

**Found by** a reading of the code.

**How it showed.** Not run. Eight threads take 80,000 connections, and the unit allowed 65,536 descriptors, so a crowd could have left the node unable to open a file.

**Cause.** The limit was set before connections were counted for each thread.

**Fix.** The unit allows 524,288.

**Cost.** `keys issue` and `install.sh` must be run to get the new unit.

**Test.** `InstallTest.theUnitAllowsADescriptorForEveryConnectionAndItsTunnel`.
