/** Commands that call the API, for rooms, floors, cells, recordings and webhooks. */
package com.stagecast.relay.cli.admin;
