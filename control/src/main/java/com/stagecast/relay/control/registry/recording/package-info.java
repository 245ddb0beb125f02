/** The registry's side of recording: it hears the recorders, and tells them what to do. */
package com.stagecast.relay.control.registry.recording;
