/** Reactions and raised hands, from listeners to the API. */
package com.stagecast.relay.system.signals;
