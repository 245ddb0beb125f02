# `BrokerSlotVacant` stayed quiet when all brokers died

**Found by** a model-run rehearsal of the alerts.

**How it showed.** With every broker killed the alert did not fire.

**Cause.** It watched slots with no holder. With no lane left the registry deposes nobody, on purpose, so every slot kept its dead holder.

**Fix.** Each member counts `slots_unanswered`, and the alert also fires when every member has one. One member that is cut off does not set it off.

**Cost.** None.

**Test.** `BrokerReplacementTest.countsItsSlotsAsUnansweredWhenEveryBrokerDies` checks the gauge. The rule itself has not been run in Prometheus.
