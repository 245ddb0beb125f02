/** That the next build can take over from this one under a live show, and that a bad one harms only its own cell. */
package com.stagecast.relay.system.upgrade;
