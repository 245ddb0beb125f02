/** Lets machines meet, take the parts of a plan, and play several shows back to back. */
package com.stagecast.relay.drill.meet;
