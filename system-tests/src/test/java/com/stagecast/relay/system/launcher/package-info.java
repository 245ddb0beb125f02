/** Tests of commands that run through the launcher script. */
package com.stagecast.relay.system.launcher;
