# `remove-node` took the last broker that worked

**Found by** a model-run test of the operator's tools.

**How it showed.** With lane B's broker dead, naming lane A's by mistake exited 0 and silenced every room. A cell's last working bridge could go the same way.

**Cause.** Only voice servers were judged.

**Fix.** `RemovalRules` judges every role of every node that would go. For a broker it asks the warden's own rule for deposing one. A drained server with a speaker on air is refused too.

**Cost.** A broker that is needed cannot be removed until the other lane works, or it is stopped.

**Tests.** `DrainRefusalTest`: `keepsTheLastBrokerThatWorks`, `keepsTheLastBridgeOfACellThatWorks`.
