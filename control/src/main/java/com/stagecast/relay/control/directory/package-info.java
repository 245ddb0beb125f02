/** What a cell's directory commits: which participants are assigned to the cell, and under which generation. */
package com.stagecast.relay.control.directory;
