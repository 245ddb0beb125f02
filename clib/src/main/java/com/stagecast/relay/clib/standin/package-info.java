/** What takes the place, in the translation, of the class of the same name in the JDK or the protocol. Each has only what a client uses. */
package com.stagecast.relay.clib.standin;
