@_exported import CStagecast
import Foundation

public struct StagecastError: Error, CustomStringConvertible {
    public let description: String

    static var last: StagecastError { StagecastError(description: String(cString: stagecast_error())) }
}

/// A message to the room. Its times are on `stagecast_now_ns`.
public struct StagecastMessage {
    /// The participant who sent it, or nil for the backend.
    public let speaker: String?
    public let topic: String
    public let data: Data
    public let captureNs: Int64?
    public let isRetained: Bool
    let expiresNs: Int64

    public var text: String { String(decoding: data, as: UTF8.self) }

    init(_ event: stagecast_event) {
        speaker = event.grant == 0 ? nil : String(cString: event.text)
        topic = String(cString: event.message.topic)
        data = Data(bytes: event.message.data, count: event.message.data_bytes)
        captureNs = event.message.capture_ns == Int64.min ? nil : event.message.capture_ns
        isRetained = event.message.retained
        expiresNs = event.message.expires_ns
    }
}

/// What a player asks for besides sound.
public struct StagecastWants: OptionSet {
    public let rawValue: UInt32
    public init(rawValue: UInt32) { self.rawValue = rawValue }

    public static let messages = StagecastWants(rawValue: UInt32(STAGECAST_WANT_MESSAGES))
    public static let listenerCount = StagecastWants(rawValue: UInt32(STAGECAST_WANT_LISTENER_COUNT))
    public static let reactions = StagecastWants(rawValue: UInt32(STAGECAST_WANT_REACTIONS))
}

/// The events of stagecast.h, without the frames.
public enum StagecastEvent {
    case state(stagecast_state, stagecast_cause)
    case presence(stagecast_presence)
    case speakerNamed(String)
    case talking([String])
    case resumption(String)
    case floor(grant: Int64)
    case cue(stagecast_cue, atNs: Int64)
    case lanes(Int)
    case warning(String)
    case message(StagecastMessage)
    case messagesMissed(speaker: String?, count: Int64)
    case sendResult(stagecast_send_result, tag: Int64)
    case listenerCount(Int)
    case reaction(String, total: Int64)
    case handLowered

    /// A speaker may lose the floor while the main queue is busy.
    var unlessExpired: StagecastEvent {
        guard case .message(let message) = self, stagecast_now_ns() >= message.expiresNs else { return self }
        return .messagesMissed(speaker: message.speaker, count: 1)
    }

    init?(_ event: stagecast_event) {
        switch event.kind {
        case STAGECAST_EVENT_STATE: self = .state(event.state, event.cause)
        case STAGECAST_EVENT_PRESENCE: self = .presence(event.presence)
        case STAGECAST_EVENT_SPEAKER_NAMED: self = .speakerNamed(String(cString: event.text))
        case STAGECAST_EVENT_TALKING: self = .talking(String(cString: event.text).split(separator: "\n").map(String.init))
        case STAGECAST_EVENT_RESUMPTION: self = .resumption(String(cString: event.text))
        case STAGECAST_EVENT_FLOOR: self = .floor(grant: event.grant)
        case STAGECAST_EVENT_CUE: self = .cue(event.cue, atNs: event.cue_ns)
        case STAGECAST_EVENT_LANES: self = .lanes(Int(event.lanes))
        case STAGECAST_EVENT_WARNING: self = .warning(String(cString: event.text))
        case STAGECAST_EVENT_MESSAGE: self = .message(StagecastMessage(event))
        case STAGECAST_EVENT_MESSAGES_MISSED:
            self = .messagesMissed(speaker: event.grant == 0 ? nil : String(cString: event.text), count: event.count)
        case STAGECAST_EVENT_SEND_RESULT: self = .sendResult(event.result, tag: event.tag)
        case STAGECAST_EVENT_LISTENER_COUNT: self = .listenerCount(Int(event.count))
        case STAGECAST_EVENT_REACTION: self = .reaction(String(cString: event.text), total: event.count)
        case STAGECAST_EVENT_HAND_LOWERED: self = .handLowered
        default: return nil
        }
    }
}

/// Owns a C client. That is closed with the last reference, so no thread can use it afterwards.
final class Handle {
    /// Its handler is set and called on the main queue.
    final class Inbox {
        var handler: (StagecastEvent) -> Void = { _ in }
    }

    let client: OpaquePointer
    let inbox: Inbox

    init(role: stagecast_role, relayURL: String, authorityFile: URL?) throws {
        let newInbox = Inbox()
        let url = strdup(relayURL)
        let authority = authorityFile.flatMap { strdup($0.path) }
        defer {
            free(url)
            free(authority)
        }
        var options = stagecast_options()
        options.role = role
        options.relay_url = UnsafePointer(url)
        options.authority_file = UnsafePointer(authority)
        options.context = Unmanaged.passUnretained(newInbox).toOpaque()
        options.on_event = { context, given in
            guard let context, let given, let event = StagecastEvent(given.pointee) else { return }
            let receiver = Unmanaged<Inbox>.fromOpaque(context).takeUnretainedValue()
            DispatchQueue.main.async { receiver.handler(event.unlessExpired) }
        }
        guard let opened = stagecast_open(&options) else { throw StagecastError.last }
        client = opened
        inbox = newInbox
    }

    deinit { stagecast_close(client) }
}
