/** What directories and the registry tell each other of the rooms' listeners: how many there are, and how many each cell may have. */
package com.stagecast.relay.control.counts;
