/** The recorder: a role that takes rooms from its cell's bridges, and puts them in a store. */
package com.stagecast.relay.recorder;
