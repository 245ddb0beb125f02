/** The receipts and tickets by which listeners resume. */
package com.stagecast.relay.media.voice.credential;
