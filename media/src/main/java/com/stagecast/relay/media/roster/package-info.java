/** A voice server's dealings with the rest of its cell: its claims at the directory, its peers' loads, and its listeners' standbys. */
package com.stagecast.relay.media.roster;
