/** Tests of speakers, brokers and lanes. */
package com.stagecast.relay.system.speak;
