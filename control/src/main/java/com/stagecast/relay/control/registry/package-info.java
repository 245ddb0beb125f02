/** The registry, which records rooms, grants, broker slots and cells. Each package below it does one of its jobs. */
package com.stagecast.relay.control.registry;
