/** A member's files on disk: their formats, their repair, and backups. */
package com.stagecast.relay.raft.store;
