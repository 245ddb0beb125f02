/** The cluster file: how it is read and written, and which layouts it may describe. */
package com.stagecast.relay.server.config;
