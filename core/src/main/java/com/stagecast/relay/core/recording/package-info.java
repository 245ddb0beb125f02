/** What recorders and the registry say to each other. */
package com.stagecast.relay.core.recording;
