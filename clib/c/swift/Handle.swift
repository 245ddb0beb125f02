@_exported import CStagecast
import Foundation

public struct StagecastError: Error, CustomStringConvertible {
    public let description: String

    static var last: StagecastError { StagecastError(description: String(cString: stagecast_error())) }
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
            DispatchQueue.main.async { receiver.handler(event) }
        }
        guard let opened = stagecast_open(&options) else { throw StagecastError.last }
        client = opened
        inbox = newInbox
    }

    deinit { stagecast_close(client) }
}
