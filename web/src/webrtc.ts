import type { Link } from "./link.js";
import { MessageStandby } from "./message-standby.js";
import { type Reading, RtpReader } from "./quality.js";
import { RelayError } from "./relay-error.js";
import type { Tracks } from "./track.js";
import type { Arrivals } from "./udp-watch.js";

/** ICE and DTLS take four round trips, and the server may wait 400 ms for its standby. */
const CONNECT_MS = 3000;
const HTTP_MS = 6000;

/** How the relay refuses an offer as such. Any other answer that is not in its words comes from something in between. */
const BAD_OFFER = [400, 413, 415, 422];

/** A listener's peer connection, and how it asks for a stage's voices, if it can take them. */
export interface Receiving {
  peer: RTCPeerConnection;
  tracks: Tracks | undefined;
}

/** Makes a peer connection, which the caller gives its one audio transceiver. */
export function peerConnection(link: Link): RTCPeerConnection {
  requireWebRtc();
  let peer: RTCPeerConnection;
  try {
    peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  } catch {
    // Chromium allows a page 500, and counts the closed ones until it has collected them.
    throw new RelayError("too_many_peer_connections");
  }
  link.onClose(() => peer.close());
  return peer;
}

/**
 * Sends a listener's offer on the socket that then brings its status, and waits until media can flow. `makePeer` is called
 * only once a server has been reached, so the tries of an outage use up no peer connections.
 */
export async function play(link: Link, url: URL, token: string, makePeer: () => Promise<Receiving>): Promise<void> {
  requireWebRtc();
  let peer: RTCPeerConnection | undefined;
  let session: URL | undefined;
  link.onClose(() => {
    if (session && !link.status) deleteSession(session);
    else link.line?.order("leave");
  });
  const answered = new Promise<string>((resolve) => {
    link.onAnswer = (sdp, name) => {
      session = new URL(`sessions/${name}`, url);
      link.standby = new MessageStandby(link, url, name);
      resolve(sdp);
    };
  });
  const ready = link.openLine(url, async () => {
    const made = await makePeer();
    peer = made.peer;
    const offer = await offerOf(peer);
    return `${token}\n${offer}a=stagecast-beacons:padding\r\n${made.tracks ? `a=stagecast-tracks:${made.tracks}\r\n` : ""}`;
  });
  const answer = await answered;
  link.standbyOffered = answer.split("a=candidate:").length > 2;
  await Promise.all([ready, peer && connect(link, peer, answer)]);
}

/** Posts a speaker's offer to a WHIP endpoint, waits until media can flow, and follows the session's status. */
export async function publish(link: Link, peer: RTCPeerConnection, endpoint: URL, token: string): Promise<void> {
  const offer = await offerOf(peer);
  const response = await fetch(endpoint, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" },
    body: offer,
    signal: AbortSignal.timeout(HTTP_MS),
  });
  const body = await response.text();
  if (response.status !== 201) throw refusal(response, body);

  const session = new URL(response.headers.get("Location") ?? "", response.url);
  link.onClose(() => deleteSession(session));
  const ready = link.openLine(new URL("../follow", session), session.pathname.split("/").at(-1) ?? "");
  await Promise.all([ready, connect(link, peer, body)]);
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

function requireWebRtc(): void {
  if (typeof RTCPeerConnection === "undefined") throw new RelayError("udp_blocked");
}

/** If the server has died, its standby finds out that we left when we stop answering. */
function deleteSession(session: URL): void {
  fetch(session, { method: "DELETE", keepalive: true }).catch(() => {});
}

async function offerOf(peer: RTCPeerConnection): Promise<string> {
  await peer.setLocalDescription(askForStereo(await peer.createOffer()));
  return peer.localDescription?.sdp ?? "";
}

/** Chromium mixes what it receives down to mono, unless its own offer says otherwise. */
function askForStereo({ type, sdp = "" }: RTCSessionDescriptionInit): RTCSessionDescriptionInit {
  const opus = /a=rtpmap:(\d+) opus\//i.exec(sdp)?.[1];
  return { type, sdp: sdp.replace(new RegExp(`a=fmtp:${opus} (?!.*stereo=)`), "$&stereo=1;") };
}

async function connect(link: Link, peer: RTCPeerConnection, answer: string): Promise<void> {
  await peer.setRemoteDescription({ type: "answer", sdp: answer });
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
