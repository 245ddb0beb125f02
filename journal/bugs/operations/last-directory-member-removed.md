# `remove-node` took the last member of a cell's directory

**Found by** a model's reading of the removal rules, and then shown on real processes.

**How it showed.** With a newcomer added but not yet made a member, removing the only old member exited 0. The cell then took no joins, and its assignments were out of reach.

**Cause.** `RemovalRules` judged every role but that one.

**Fix.** It refuses to take the only member that the registry hears, while the cell takes listeners. It asks the directory who its members are, since a newcomer runs too.

**Cost.** One more question to the cell for such a removal. To take a cell apart node by node, drain it first.

**Test.** `DrainRefusalTest.keepsTheLastMemberOfADirectoryThatWorksUntilItsCellIsDrained`.
