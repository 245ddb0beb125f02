/** Tests of directories, lists of listeners, drains and changes to cells. */
package com.stagecast.relay.system.cells;
