/** Tests of the floor, hand-offs, barriers and the replacement of brokers. */
package com.stagecast.relay.system.fencing;
