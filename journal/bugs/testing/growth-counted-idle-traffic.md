# A test of growth counted the servers' idle traffic as load

**Found by** CI.

**How it showed.** `GrowthTest` first checks that ten times the listeners do bring more traffic. It asked for three times the voice servers' bytes, and got 2.999.

**Cause.** Most of the smaller figure was traffic between nodes, so the ratio had been only 3.009. Fixes that added 0.4% to that traffic tipped it.

**Fix.** The check counts only the bytes to and from clients, and asks for nine times as many. The limits on the registry, the brokers and the directories are unchanged.

**Cost.** None.

**Test.** `GrowthTest.asksNoMoreOfTheRegistry…`.
