/** Tests of stages and their mixers. */
package com.stagecast.relay.system.stage;
