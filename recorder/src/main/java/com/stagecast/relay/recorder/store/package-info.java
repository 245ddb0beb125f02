/** Where recordings are kept: a folder, or a bucket that speaks the S3 protocol. */
package com.stagecast.relay.recorder.store;
