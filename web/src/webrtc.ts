import type { Link } from "./link.js";
import { type Reading, RtpReader } from "./quality.js";
import { RelayError } from "./relay-error.js";
import type { Arrivals } from "./udp-watch.js";

/** ICE and DTLS take four round trips, and the server may wait 400 ms for its standby. */
const CONNECT_MS = 3000;
const HTTP_MS = 6000;

/** How the relay refuses an offer as such. Any other answer that is not in its words comes from something in between. */
const BAD_OFFER = [400, 413, 415, 422];

/** Makes a peer connection, which the caller gives its one audio transceiver before it calls `negotiate`. */
export function peerConnection(link: Link): RTCPeerConnection {
  if (typeof RTCPeerConnection === "undefined") throw new RelayError("udp_blocked");
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  link.onClose(() => peer.close());
  return peer;
}

/** Posts an offer to a WHIP or WHEP endpoint, waits until media can flow, and follows the session's status. */
export async function negotiate(link: Link, peer: RTCPeerConnection, endpoint: URL, token: string): Promise<void> {
  await peer.setLocalDescription(askForStereo(await peer.createOffer()));
  const response = await fetch(endpoint, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" },
    body: peer.localDescription?.sdp,
    signal: AbortSignal.timeout(HTTP_MS),
  });
  const body = await response.text();
  if (response.status !== 201) throw refusal(response, body);

  const session = new URL(response.headers.get("Location") ?? "", response.url);
  // If the server has died, its standby finds out that we left when we stop answering.
  link.onClose(() => void fetch(session, { method: "DELETE", keepalive: true }).catch(() => {}));
  const ready = link.openLine(new URL("../follow", session), session.pathname.split("/").at(-1) ?? "");
  link.standbyOffered = body.split("a=candidate:").length > 2;
  await peer.setRemoteDescription({ type: "answer", sdp: body });
  await Promise.all([ready, connected(link, peer)]);
}

/** The mean time that audio has lately spent in the network and the jitter buffer. */
export function delayMeter(peer: RTCPeerConnection): () => Promise<number | undefined> {
  let last = { jitterBufferDelay: 0, jitterBufferEmittedCount: 0 };
  return async () => {
    const reports = [...(await peer.getStats()).values()];
    const audio = reports.find((report) => report.type === "inbound-rtp");
    const path = reports.find((report) => report.type === "candidate-pair" && report.nominated);
    if (!audio || audio.jitterBufferEmittedCount === last.jitterBufferEmittedCount) return undefined;
    const bufferedS =
      (audio.jitterBufferDelay - last.jitterBufferDelay) /
      (audio.jitterBufferEmittedCount - last.jitterBufferEmittedCount);
    last = audio;
    return 1000 * (bufferedS + (path?.currentRoundTripTime ?? 0) / 2);
  };
}

export async function arrivals(peer: RTCPeerConnection): Promise<Arrivals> {
  const { packetsReceived = 0, timestamp = 0, lastPacketReceivedTimestamp = -Infinity } = await inbound(peer);
  return { count: packetsReceived, quietMs: timestamp - lastPacketReceivedTimestamp };
}

export function readings(peer: RTCPeerConnection): () => Promise<Reading> {
  const reader = new RtpReader();
  const delayMs = delayMeter(peer);
  return async () => reader.take(await inbound(peer), (await delayMs()) ?? 0);
}

async function inbound(peer: RTCPeerConnection): Promise<Partial<RTCInboundRtpStreamStats>> {
  return [...(await peer.getStats()).values()].find((report) => report.type === "inbound-rtp") ?? {};
}

/** Chromium mixes what it receives down to mono, unless its own offer says otherwise. */
function askForStereo({ type, sdp = "" }: RTCSessionDescriptionInit): RTCSessionDescriptionInit {
  const opus = /a=rtpmap:(\d+) opus\//i.exec(sdp)?.[1];
  return { type, sdp: sdp.replace(new RegExp(`a=fmtp:${opus} (?!.*stereo=)`), "$&stereo=1;") };
}

function connected(link: Link, peer: RTCPeerConnection): Promise<void> {
  const timer = setTimeout(() => link.lose(new RelayError("udp_blocked")), CONNECT_MS);
  link.onClose(() => clearTimeout(timer));
  return new Promise((resolve) => {
    let wasConnected = false;
    peer.onconnectionstatechange = () => {
      if (peer.connectionState === "connected") {
        wasConnected = true;
        clearTimeout(timer);
        resolve();
      } else if (peer.connectionState === "disconnected" || peer.connectionState === "failed") {
        // A server that still reports by TCP is not what has failed.
        link.lose(new RelayError(wasConnected && !link.status ? "connection_lost" : "udp_blocked"));
      }
    };
  });
}

function refusal(response: Response, body: string): RelayError {
  const reason =
    /^([a-z_]+): /.exec(body)?.[1] ?? (BAD_OFFER.includes(response.status) ? "bad_request" : "unavailable");
  return new RelayError(reason, 1000 * Number(response.headers.get("Retry-After")) || 0);
}
