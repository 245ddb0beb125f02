/** The votes that bridges and voice servers give for brokers' leases. */
package com.stagecast.relay.media.vote;
