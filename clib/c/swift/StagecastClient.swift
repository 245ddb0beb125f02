import AVFoundation
import CStagecast
import Network

/// Plays a room, or speaks into it, for as long as it lives. Use it on the main queue, where its events come too.
public final class StagecastClient {
    public enum Role { case player, microphone }

    /// Asks the app's backend for a token. It is asked again if it throws, and when a token has expired.
    public typealias Tokens = () async throws -> String

    private let handle: Handle
    private let captures: Bool
    private let onEvent: (StagecastEvent) -> Void
    private let paths = NWPathMonitor()
    private var tokens: Tokens
    private var resumption: String
    private var device: Device?
    private var fetch: Task<Void, Never>?
    private var interruptions: NSObjectProtocol?
    private var resets: NSObjectProtocol?
    private var isInterrupted = false
    private var isHandRaised = false
    private var renewed = Date.distantPast

    public init(
        _ role: Role, relayURL: String, authorityFile: URL? = nil, resumption: String = "", wants: StagecastWants = [],
        tokens: @escaping Tokens, onEvent: @escaping (StagecastEvent) -> Void
    ) throws {
        let itsRole = role == .microphone ? STAGECAST_SPEAKER : STAGECAST_PLAYER
        handle = try Handle(role: itsRole, relayURL: relayURL, authorityFile: authorityFile)
        if role == .player { stagecast_want(handle.client, wants.rawValue) }
        captures = role == .microphone
        self.tokens = tokens
        self.resumption = resumption
        self.onEvent = onEvent
        handle.inbox.handler = { [weak self] in self?.take($0) }
        watchNetwork()
        watchInterruptions()
        watchResets()
        resume()
    }

    deinit {
        fetch?.cancel()
        paths.cancel()
        if let interruptions { NotificationCenter.default.removeObserver(interruptions) }
        if let resets { NotificationCenter.default.removeObserver(resets) }
    }

    /// Gives up the seat and the device. A phone call does this by itself.
    public func suspend() {
        stop()
        stagecast_leave(handle.client)
    }

    /// Goes on after `suspend`, or after the client has ended.
    public func resume() {
        guard device == nil else { return }
        isInterrupted = false
        renewed = .distantPast
        do {
            device = try Device(handle, captures: captures)
            join()
        } catch {
            fail(error)
        }
    }

    /// The present room goes on until the first new token has come.
    public func changeRoom(tokens: @escaping Tokens) {
        self.tokens = tokens
        isHandRaised = false
        if device != nil { join() }
    }

    /// Plays the sound and the messages up to 60,000 ms later. It may be changed while playing.
    public func setDelay(ms: Int32) throws {
        if !stagecast_set_delay(handle.client, ms) { throw StagecastError.last }
    }

    public func react(_ name: String, count: Int32 = 1) throws {
        if !stagecast_react(handle.client, name, count) { throw StagecastError.last }
    }

    /// Call it once the client listens. The hand goes down with a change of room, and `handLowered` follows a suspension.
    public func setHand(raised: Bool) {
        isHandRaised = raised
        stagecast_set_hand(handle.client, raised)
    }

    /// For a microphone. A `sendResult` with this tag follows.
    public func sendMessage(topic: String, data: Data, captureNs: Int64? = nil, retain: Bool = false, tag: Int64 = 0) throws {
        let isTaken = data.withUnsafeBytes {
            stagecast_send_message(handle.client, topic, $0.baseAddress, $0.count, captureNs ?? Int64.min, retain, tag)
        }
        if !isTaken { throw StagecastError.last }
    }

    private func join(renews: Bool = false) {
        fetch?.cancel()
        fetch = Task { @MainActor [weak self, tokens] in
            var waitS = 0.5
            while !Task.isCancelled {
                let token = try? await tokens()
                if Task.isCancelled { return }
                if let token {
                    if renews { self?.renewed = Date() }
                    self?.join(with: token)
                    return
                }
                self?.onEvent(.warning("the source of tokens failed, and will be asked again"))
                try? await Task.sleep(nanoseconds: UInt64(Double.random(in: (waitS / 2)...waitS) * 1e9))
                waitS = min(2 * waitS, 15)
            }
        }
    }

    private func join(with token: String) {
        fetch = nil
        if !stagecast_join(handle.client, token, resumption) { fail(StagecastError.last) }
        if isHandRaised { take(.handLowered) } // the backend may have lowered it meanwhile, so it is not raised again
        resumption = "" // the library keeps a newer one
    }

    private func take(_ event: StagecastEvent) {
        if case .handLowered = event { isHandRaised = false }
        if case .state(let state, let cause) = event, state == STAGECAST_ENDED, cause != STAGECAST_CAUSE_LEFT {
            if fetch != nil { return } // the next room's token is on its way
            let hadExpiredWhenGiven = abs(renewed.timeIntervalSinceNow) < 5
            let isOutdated = cause == STAGECAST_CAUSE_TOKEN_EXPIRED || cause == STAGECAST_CAUSE_BAD_TOKEN
            if isOutdated && !hadExpiredWhenGiven && device != nil {
                return join(renews: true)
            }
            stop()
        }
        onEvent(event)
    }

    private func stop() {
        isInterrupted = false
        fetch?.cancel()
        fetch = nil
        device = nil
    }

    private func fail(_ error: Error) {
        suspend()
        onEvent(.warning("\(error)"))
        onEvent(.state(STAGECAST_ENDED, STAGECAST_CAUSE_FAILED))
    }

    private func watchNetwork() {
        var isFirst = true // it only says how things stand
        paths.pathUpdateHandler = { [weak self] _ in
            if let self, !isFirst {
                stagecast_network_changed(self.handle.client)
                if self.fetch != nil { self.join() } // its request may hang on the network that is gone
            }
            isFirst = false
        }
        paths.start(queue: .main)
    }

    /// A reset of the media services kills every audio queue.
    private func watchResets() {
        #if os(iOS)
            let name = AVAudioSession.mediaServicesWereResetNotification
            resets = NotificationCenter.default.addObserver(forName: name, object: nil, queue: .main) { [weak self] _ in
                guard let self, self.device != nil else { return }
                self.device = nil
                do {
                    self.device = try Device(self.handle, captures: self.captures)
                } catch {
                    self.fail(error)
                }
            }
        #endif
    }

    private func watchInterruptions() {
        #if os(iOS)
            let name = AVAudioSession.interruptionNotification
            interruptions = NotificationCenter.default.addObserver(forName: name, object: nil, queue: .main) { [weak self] note in
                guard let self else { return }
                let kind = note.userInfo?[AVAudioSessionInterruptionTypeKey] as? UInt
                let options = note.userInfo?[AVAudioSessionInterruptionOptionKey] as? UInt ?? 0
                if kind == AVAudioSession.InterruptionType.began.rawValue {
                    let wasOn = self.device != nil || self.isInterrupted
                    self.suspend()
                    self.isInterrupted = wasOn
                } else if self.isInterrupted && AVAudioSession.InterruptionOptions(rawValue: options).contains(.shouldResume) {
                    self.resume()
                }
            }
        #endif
    }
}
