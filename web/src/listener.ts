import { Admission, type TokenSource } from "./admission.js";
import { canChangeOver, changeOver } from "./changeover.js";
import { Doors } from "./doors.js";
import { type Clock, Gate, MAX_AGE_MS } from "./gate.js";
import { type Events, Keeper, type Options } from "./keeper.js";
import { RtpLag } from "./lag.js";
import type { Status } from "./line.js";
import type { Link } from "./link.js";
import { notify } from "./notify.js";
import { checkedDelay, Output } from "./output.js";
import { watchRtpPulse } from "./pulse.js";
import { QualityMeter } from "./quality.js";
import { RelayError } from "./relay-error.js";
import { maySpeak, readResumption, writeResumption } from "./resumption.js";
import { RoomNews, type RoomNewsEvents } from "./room-news.js";
import { openSplitter, RtpTracks } from "./rtp-tracks.js";
import type { ServerClock } from "./server-clock.js";
import { SocketPair } from "./socket-pair.js";
import { SocketPlayer } from "./socket-player.js";
import { Splice } from "./splice.js";
import type { Tracks } from "./track.js";
import { type Transport, Transports } from "./transports.js";
import { watchUdp } from "./udp-watch.js";
import { baseUrls } from "./urls.js";
import { arrivals, delayMeter, peerConnection, play, type Receiving, readings } from "./webrtc.js";

/** A dead server's listeners come back spread over this long, while its standbys carry them. */
const SPREAD_MS = 3000;

/** By then a standby that has the room's feed has taken over, so it is the cell that has none. */
const UNFED_MS = 1500;

/** A standby that was not reached at the start never is. Each new try waits twice as long, since it may stay out of reach. */
const FIRST_STANDBY_WAIT_MS = 4000;

/** Sound comes out of a decoder this much later than its frame says. */
const OPUS_LOOK_AHEAD_MS = 6.5;

/** A message often names a frame's very start. It must not be taken for the frame before, which a stall may part from it. */
const INTO_FRAME_MS = 10;

export interface ListenerEvents extends Events, RoomNewsEvents {
  /** Called with the room's audio whenever that is another stream, for a level meter or a recorder. */
  onStream?(stream: MediaStream): void;
  /** Which voices of the room's stage are talking has changed. It comes with the sound, unless the relay mixes the stage. */
  onTalking?(participants: string[]): void;
}

export interface ListenerOptions extends Options, ListenerEvents {
  /** What `resumption()` of an earlier listener gave. One that is of no use, or empty, is ignored. */
  restoring?: string;
  /** How much later than live the room is played, from 0 to 60,000. */
  delayMs?: number;
}

/** Plays the room that a token names. Make it in a click handler, or the browser will not let it be heard. */
export class Listener extends Keeper {
  readonly #output = new Output((stream) => notify(() => this.#events.onStream?.(stream)));
  /** The element that plays, for its `volume`, `muted` and `setSinkId`. */
  readonly audio = this.#output.audio;
  #gate: Gate;
  readonly #splices = new WeakMap<Link, Splice>();
  #meter = new QualityMeter(performance.now());
  #events: ListenerEvents;
  #news: RoomNews;
  /** The link whose sound goes to the output. */
  #heard: Link | undefined;
  /** Plays the voices that WebRTC links bring, which the browser's own jitter buffer cannot. */
  #voices: SocketPlayer | undefined;
  /** Whether they came last, and not the room's own stream. */
  #hearsVoices = false;
  readonly #takeVoices = new WeakSet<Link>();
  readonly #urls: string[];
  readonly #transports: Transports;
  /** Where it last got in, and as whom. */
  #seat: { url: string; room: string; participant: string } | undefined;
  /** The resumption that it began from, so that a second reload in an outage loses nothing. */
  #restoring: string;
  /** A WebRTC link that is heard until its successor has come level with it. */
  #leaving: Link | undefined;
  #playsOut = false;
  #unfedSinceMs: number | undefined;
  #standbyWaitMs = FIRST_STANDBY_WAIT_MS;
  #standbyDueMs = Infinity;

  constructor(options: ListenerOptions) {
    const urls = baseUrls(options.url);
    const delayMs = checkedDelay(options.delayMs ?? 0);
    const restored = readResumption(options.restoring ?? "");
    const policy = { spreadMs: SPREAD_MS, quietAttempts: urls.length };
    super(new Admission(options.token, restored), new Doors(urls), policy, options);
    this.#events = options;
    this.#news = this.#openNews();
    this.#output.delayMs = delayMs;
    this.#restoring = restored ? (options.restoring ?? "") : "";
    this.#urls = urls;
    this.#transports = new Transports(options.transport, urls.length);
    if (options.transport !== "websocket") void openSplitter();
    if (restored?.udpBlocked) this.#transports.beginBySocket();
    // The token goes only to URLs that the application has given now.
    this.doors.beginAt(restored?.url);
    this.#gate = new Gate(restored ? performance.now() : undefined);
  }

  /**
   * A text for the option `restoring`. It is good for at least three minutes, so save it with a status now and then, and
   * when the page is hidden. Keep it as secret as the token. Before the first join it is the restored text, or empty.
   */
  resumption(): string {
    const { receipt } = this.admission;
    if (!receipt || !this.#seat) return this.#restoring;
    return writeResumption({ ...this.#seat, receipt, udpBlocked: this.udpBlocked });
  }

  /**
   * Leaves the present room, whose events end, and joins the one that the token names. It keeps its `audio`, its URL and its
   * transport, and needs no new click. It also works after the room has ended, but does nothing after `close()`.
   */
  changeRoom(token: TokenSource, events: ListenerEvents): void {
    if (!this.beginAgain(new Admission(token), events)) return;
    this.#events = events;
    this.#news = this.#openNews();
    this.doors.beginAt(this.doors.entered);
    this.#seat = undefined;
    this.#restoring = "";
    this.#gate = new Gate(performance.now());
    this.#meter = new QualityMeter(performance.now());
  }

  /**
   * Adds to the room's total of one of its reactions. The relay ignores a name that the room does not have. A seat adds five a
   * second, and whatever is beyond the 20 that may wait here is dropped.
   */
  react(name: string, count = 1): void {
    this.#news.signaller.react(name, count);
  }

  /** The hand stays up until `lowerHand`, `onHandLowered`, or the listener leaves the room. */
  raiseHand(): void {
    this.#news.signaller.setHand(true);
  }

  lowerHand(): void {
    this.#news.signaller.setHand(false);
  }

  get isHandRaised(): boolean {
    return this.#news.signaller.isHandUp;
  }

  /** Raising it makes a silence, and lowering it skips sound, but no message. */
  get delayMs(): number {
    return this.#output.delayMs;
  }

  set delayMs(ms: number) {
    this.#output.delayMs = ms;
  }

  /** Whether the room has ended, and its last sound is still in the delay. The state is `ended` only after that. */
  get playsOut(): boolean {
    return this.#playsOut;
  }

  get transport(): Transport {
    return this.link?.plays ? this.link.transport : this.#transports.next;
  }

  /** Whether the servers answer, and yet WebRTC does not get through. */
  get udpBlocked(): boolean {
    return this.#transports.udpBlocked;
  }

  /** Whether it takes a stage voice by voice. With a speaker's token, it then leaves out its participant's own. */
  get takesVoices(): boolean {
    return this.link !== undefined && this.#takeVoices.has(this.link);
  }

  /** From capture to the end of this browser's buffer, without the delay. Undefined while nobody speaks. */
  async latencyMs(): Promise<number | undefined> {
    return this.#voicesOf(this.link)?.takeLatencyMs() ?? this.link?.latencyMs();
  }

  protected override nextTransport(): Transport {
    return this.#transports.next;
  }

  protected override onRefused(refusal: RelayError, isFinal: boolean): "end" | "retry" | "retry now" {
    const tried = this.#transports.next;
    this.#transports.onTrouble(refusal);
    if (this.#transports.next === tried) return isFinal ? "end" : "retry";
    return tried === "webrtc" ? "retry now" : "retry";
  }

  protected override finish(cause: RelayError, end: () => void): void {
    this.#playsOut = cause.reason === "room_ended";
    if (!this.#playsOut) {
      end();
      return;
    }
    this.#news.onRoomEnded();
    // A callback may just have closed this listener, or changed its room.
    if (this.#playsOut) this.#output.after(end);
  }

  protected override onLost(_link: Link, cause: RelayError): void {
    this.#meter.onLost(performance.now());
    if (cause.reason !== "connection_lost") this.#transports.onTrouble(cause);
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    link.onSurvey = (line) => line.order(this.#meter.report(link.transport, line.clock.rttMs));
    const tracks = maySpeak(token) ? "always" : "unless-main";
    if (tracks === "always") this.#gate.ownVoice ??= "";
    this.#news.follow(link);
    const { wants } = this.#news;
    if (link.transport === "webrtc")
      return play(link, new URL(`play${wants && `?${wants}`}`, base), token, () => this.#makePeer(link, tracks));
    return this.#dialSockets(link, new URL(`listen?places&tracks=${tracks}${wants && `&${wants}`}`, base), token);
  }

  #openNews(): RoomNews {
    const rtpLag = new RtpLag(() => this.#heard);
    return new RoomNews(this.#events, {
      tell: (event) => this.#tell(event),
      lagMs: (participant, captureMs) => {
        const link = this.#heard;
        const player = link && (this.#voicesOf(link) ?? this.#splices.get(link)?.player);
        const momentMs = captureMs + INTO_FRAME_MS;
        const lagMs = player ? player.lagMs(participant, momentMs) : rtpLag.at(momentMs);
        // Until any sound has been played, none can be later than this.
        return (lagMs ?? MAX_AGE_MS) + OPUS_LOOK_AHEAD_MS + this.#output.deviceMs;
      },
    });
  }

  async #makePeer(link: Link, tracks: Tracks): Promise<Receiving> {
    const splitter = await openSplitter();
    const peer = peerConnection(link);
    const delayMs = delayMeter(peer);
    const { receiver } = peer.addTransceiver("audio", { direction: "recvonly" });
    link.stream = new MediaStream([receiver.track]);
    link.receiver = receiver;
    const voices = new RtpTracks(() => link.line?.clock.rttMs ?? 0, {
      onVoice: (message, clock) => this.#onVoice(link, message, clock),
      onStream: () => link === this.link && this.#setHearsVoices(false),
    });
    if (splitter) {
      link.onClose(voices.attach(splitter, receiver));
      this.#takeVoices.add(link);
    }
    const audio = () => (receiver.getSynchronizationSources()[0]?.rtpTimestamp ?? 0) + voices.packets;
    watchRtpPulse(link, audio, () => arrivals(peer));
    watchUdp(link, () => arrivals(peer));
    const takeReading = readings(peer);
    link.takeReading = async () => {
      const reading = await takeReading();
      return { ...reading, delayMs: reading.delayMs && reading.delayMs + (link.status?.ageMs ?? 0) };
    };
    link.latencyMs = async () => {
      const here = await delayMs();
      return here === undefined ? undefined : here + (link.status?.ageMs ?? 0);
    };
    return { peer, tracks: splitter && tracks };
  }

  #onVoice(link: Link, message: ArrayBuffer, clock: Clock): void {
    // A link that has yet to be adopted must not take frames from the player that is heard.
    if (this.link?.plays && this.link.transport !== "webrtc") return;
    const frame = this.#gate.admit(message, clock);
    const complaint = this.#gate.takeComplaint();
    if (complaint) link.line?.order(complaint);
    if (!frame) return;
    this.#voices ??= new SocketPlayer(this.#talkingTeller());
    this.#voices.play(frame, () => clock.ageMs(frame.captureMs));
    this.#setHearsVoices(true);
  }

  #setHearsVoices(hears: boolean): void {
    if (hears === this.#hearsVoices) return;
    this.#hearsVoices = hears;
    if (this.link) this.#play(this.link);
  }

  /** The player that is heard in place of this link's own stream, if any is. */
  #voicesOf(link: Link | undefined): SocketPlayer | undefined {
    return this.#hearsVoices && link?.transport === "webrtc" ? this.#voices : undefined;
  }

  #streamOf(link: Link | undefined): MediaStream | undefined {
    return this.#voicesOf(link)?.stream ?? link?.stream;
  }

  /** It tells only the events of the present room. */
  #talkingTeller(): (participants: string[]) => void {
    const events = this.#events;
    return (participants) => this.#tell(() => events.onTalking?.(participants));
  }

  /** The application hears of it with the sound that is now leaving the buffer. */
  #tell(event: () => void): void {
    if (this.state !== "ended") this.#output.after(() => notify(event));
  }

  #dialSockets(link: Link, url: URL, token: string): Promise<void> {
    const former = this.link?.plays && this.link.transport === "websocket" ? this.link : undefined;
    const splice = (former && this.#splices.get(former)) ?? new Splice(this.#gate, this.#talkingTeller());
    this.#splices.set(link, splice);
    this.#takeVoices.add(link);
    splice.add(link);
    const { player } = splice;
    link.stream = player.stream;
    link.latencyMs = async () => player.takeLatencyMs();
    link.takeReading = async () => player.takeReading();
    const onAudio = (message: ArrayBuffer, clock: ServerClock) => {
      splice.onAudio(link, message, clock);
      const complaint = this.#gate.takeComplaint();
      if (complaint) pair.server.order(complaint);
    };
    const pair = new SocketPair(link, url, token, onAudio, this.#urls);
    if (former) pair.succeed(former);
    return pair.ready;
  }

  /** The new server sends nothing that it got before the join. The old one may yet, for as long as a frame lives. */
  protected override retire(former: Link, successor: Link): void {
    this.#leaving?.close();
    const isFed = former.plays && (former.status?.speakerState ?? "unknown") !== "unknown";
    if (isFed && this.#streamOf(former) === this.#streamOf(successor)) {
      const timer = setTimeout(() => former.close(), MAX_AGE_MS);
      former.onClose(() => clearTimeout(timer));
      successor.onClose(() => former.close());
    } else if (this.#output.source === former.stream && canChangeOver(former, successor)) {
      this.#leaving = former;
      changeOver(former, successor, () => successor === this.link && this.#play(successor));
    } else {
      former.close();
    }
  }

  protected override onStatus(link: Link, status: Status): void {
    this.#seat = { url: this.doors.entered ?? "", room: status.room, participant: status.participant };
    if (this.#gate.ownVoice !== undefined) this.#gate.ownVoice = status.participant;
    this.#news.onStatus(status);
    const meter = this.#meter;
    const ofVoices = this.#voicesOf(link)?.takeReading();
    // A peer that has been closed meanwhile may refuse to give its counters.
    link.takeReading().then(
      (reading) => meter.add(ofVoices ?? reading, performance.now()),
      () => {},
    );
    this.#watchStandby(link, status, performance.now());
    this.#watchFeed(link, status, performance.now());
  }

  #watchStandby(link: Link, status: Status, nowMs: number): void {
    if (status.standby) {
      this.#standbyWaitMs = FIRST_STANDBY_WAIT_MS;
      this.#standbyDueMs = Infinity;
    } else if (nowMs >= this.#standbyDueMs) {
      this.#standbyWaitMs *= 2;
      this.#standbyDueMs = Infinity;
      link.move();
    }
  }

  #watchFeed(link: Link, status: Status, nowMs: number): void {
    if (status.speakerState !== "unknown") {
      this.#unfedSinceMs = undefined;
      return;
    }
    this.#unfedSinceMs ??= nowMs;
    if (nowMs - this.#unfedSinceMs >= UNFED_MS) link.lose(new RelayError("unavailable"));
  }

  protected override onLink(link: Link | undefined): void {
    this.#unfedSinceMs = undefined;
    this.#standbyDueMs = link?.standbyOffered ? performance.now() + this.#standbyWaitMs : Infinity;
    if (link) this.#meter.onConnected(performance.now());
    if (link) this.#transports.onConnected(link.transport);
    if (link && link.transport !== this.#transports.next) link.move();
    if (link?.transport !== "webrtc") {
      this.#voices?.close();
      this.#voices = undefined;
      this.#hearsVoices = false;
    }
    if (!link) {
      this.#playsOut = false;
      this.#heard = undefined;
      this.#news.close();
      this.#output.clear();
    } else if (!this.#leaving || this.#leaving.isClosed) {
      this.#play(link);
    }
  }

  #play(link: Link): void {
    this.#heard = link;
    if (this.#events.onMessage) this.#output.measureDevice();
    this.#output.play(this.#streamOf(link));
  }
}
