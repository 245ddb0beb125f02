/** The roll call, by which bridges tell a cell which of its voice servers are absent. */
package com.stagecast.relay.media.roll;
