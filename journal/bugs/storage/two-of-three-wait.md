# Two members of three wait for the third

**Open, and no safe fix exists.** Known since [the disk rule](../../decisions/disk-rule.md), and shown on real processes by a model-run test of the operator's tools.

**How it shows.** One member is away, and another restarts. The two that run take no write until the third returns, or an operator runs `records stop-waiting`.

**Why it stays.** Take two histories. In the first, A is dead, and B restarts with its disk whole. In the second, C was cut off while A and B acknowledged a write; then A was cut off, and B returned on an older image.
B's disk and C's memory can be the same bytes in both, and so can all that they hear from then on. Whatever lets them write in the first history loses the acknowledged write in the second.
Only a witness that cannot be rolled back tells the two apart: A, a further member, or the operator.

**Considered.** Trusting C if it led and heard from B until B stopped. C cannot know that B had no other life in between, spent with A. A limit on the length of that gap would rest an acknowledged write on a clock.

**What helps.** A group of five has the further witness, and `init` gives the registry five members from five hosts up. Audio and failover go on meanwhile.

**Test.** `LostDiskTest.oneOfThreeRejoinsWhileAnotherIsGone`, expected to fail. `keepsAWriteWhoseOnlySoundCopyIsAway` is the second history.
