/** Lays a cluster out on hosts, and writes its systemd units. */
package com.stagecast.relay.server.install;
