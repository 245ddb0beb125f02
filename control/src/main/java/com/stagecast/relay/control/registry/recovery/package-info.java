/** Brings the registry and the running cluster back into step after a restore or the loss of disks. */
package com.stagecast.relay.control.registry.recovery;
