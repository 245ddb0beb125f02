import assert from "node:assert/strict";
import { test } from "node:test";
import { RelayError } from "../src/relay-error.js";
import { Transports } from "../src/transports.js";

/** The transport of the attempt after each of these refusals. */
function after(transports: Transports, ...reasons: string[]): string[] {
  return reasons.map((reason) => {
    transports.onTrouble(new RelayError(reason));
    return transports.next;
  });
}

function onceOnWebRtc(): Transports {
  const transports = new Transports(undefined, 2);
  transports.onConnected("webrtc");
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

test("a listener goes back to WebRTC when its sockets fail in any other way", () => {
  const tried = after(onceOnWebRtc(), "udp_blocked", "unreachable", "unreachable", "unreachable");
  assert.ok(tried.includes("webrtc"), "it stays on the socket");
});

test("a listener whose path falls silent comes back by WebSocket, and then returns to WebRTC", () => {
  const transports = onceOnWebRtc();
  assert.deepEqual(after(transports, "no_answer"), ["websocket"]);
  transports.onConnected("websocket");
  assert.equal(transports.next, "webrtc");
});

test("a restored listener that cannot decode a socket's audio tries WebRTC before it gives up", () => {
  const transports = new Transports(undefined, 2);
  transports.beginBySocket();
  const tried = after(transports, "unsupported_browser", "udp_blocked", "unsupported_browser");
  assert.deepEqual(tried, ["webrtc", "websocket", "websocket"]);
});
