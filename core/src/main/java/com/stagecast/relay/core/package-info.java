/** What every role is started with: its context, its keys and the deny-list. */
package com.stagecast.relay.core;
