import assert from "node:assert/strict";
import { test } from "node:test";
import { RelayError } from "../src/relay-error.js";
import { Transports } from "../src/transports.js";

/** The transport of the attempt after each of these refusals. */
function after(transports: Transports, ...reasons: string[]): string[] {
  return reasons.map((reason) => {
    transports.turnsFrom(new RelayError(reason));
    return transports.next;
  });
}

function onceOnWebRtc(): Transports {
  const transports = new Transports(undefined, 2);
  transports.onConnected();
  return transports;
}

test("a client goes back to WebRTC once the socket has failed at every URL", () => {
  const tried = after(onceOnWebRtc(), "udp_blocked", "connection_lost", "overloaded", "connection_lost");
  assert.deepEqual(tried, ["websocket", "websocket", "websocket", "webrtc"]);
});

test("a browser that cannot decode a socket's audio goes back to WebRTC", () => {
  assert.deepEqual(after(onceOnWebRtc(), "udp_blocked", "unsupported_browser"), ["websocket", "webrtc"]);
});

test("a client stays on the socket where WebRTC has never worked", () => {
  const tried = after(new Transports(undefined, 1), "udp_blocked", "connection_lost", "unsupported_browser");
  assert.deepEqual(tried, ["websocket", "websocket", "websocket"]);
});

test("a client keeps the transport that it was given", () => {
  assert.deepEqual(after(new Transports("webrtc", 1), "udp_blocked"), ["webrtc"]);
});

test("known issue: a page whose worklet does not load goes back to WebRTC", () => {
  const tried = after(onceOnWebRtc(), "udp_blocked", "unreachable", "unreachable", "unreachable");

  const expected = () => assert.ok(tried.includes("webrtc"), "it stays on the socket");
  assert.throws(expected, /it stays on the socket/, "this is fixed: remove its mark, and its row in the README");
});
