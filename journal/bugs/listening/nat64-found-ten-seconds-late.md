# A Java client found a new network's NAT64 ten seconds late

**Found by** a model-run test of the players.

**How it showed.** Despite `networkChanged()`, the first frame came 8.2 s after the new network did.

**Cause.** Losing the route started a look-up, whose failure the JVM kept for 10 s. It keeps an answer for 30 s, and the relay's own names in the same way.

**Fix.** Each look-up spells its name with other capitals, which DNS ignores and the JVM's cache does not. Switching that cache off would change it for the whole app, and guessing `64:ff9b::/96` misses other prefixes. A new network is also asked at once, and a failure no longer erases a good prefix.

**Cost.** A name that does not resolve is asked for twice.

**Test.** `UncachedNamesTest`, `Nat64Test.aNewNetworkIsAskedAtOnceThoughTheOldOneHasNotAnswered` and `.keepsThePrefixThroughALookUpThatFails`.

## With a name service that minds the case

The test that found it uses the JVM's hosts file, which answers only to the true spelling, and so it still failed. That spelling was asked for after each failure, also between networks, and the JVM kept that failure too. No public call gets past its cache.

**Fix.** The true spelling of `ipv4only.arpa` is asked for only while the device has an IPv6 address beyond its link, without which no NAT64 is of use. The first frame then came 66 ms after `networkChanged()`.

**Cost.** A failed search lists the device's interfaces. Such a name service is still up to 10 s late if the device had IPv6 when it was last asked in vain. DNS is not.

**Test.** `UncachedNamesTest.andTellsOfANewNetworksNat64ThoughItWasAskedBetweenNetworks`. `alsoIfTheDeviceHadIpv6WhenItWasAsked` shows what is left, with a stand-in for the JVM's cache, and is expected to fail.
