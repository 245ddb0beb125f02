import AVFoundation
import AudioToolbox
import CStagecast

/// The loudspeaker or the microphone, which runs for as long as this lives. Make and drop it on the main queue.
/// An audio queue converts the sample rate, follows changes of route, and calls back on an ordinary thread.
final class Device {
    private static let buffers = 6
    private static var players = 0
    private static var microphones = 0

    private let captures: Bool
    private var queue: AudioQueueRef?

    init(_ handle: Handle, captures: Bool) throws {
        self.captures = captures
        try count(1) // deinit undoes it, even if this throws
        let channels: UInt32 = captures ? 1 : 2
        let bytes = UInt32(2 * (captures ? STAGECAST_WRITE_VALUES : STAGECAST_READ_VALUES))
        var format = AudioStreamBasicDescription(
            mSampleRate: Double(STAGECAST_SAMPLE_RATE), mFormatID: kAudioFormatLinearPCM,
            mFormatFlags: kAudioFormatFlagIsSignedInteger | kAudioFormatFlagIsPacked,
            mBytesPerPacket: 2 * channels, mFramesPerPacket: 1, mBytesPerFrame: 2 * channels,
            mChannelsPerFrame: channels, mBitsPerChannel: 16, mReserved: 0)
        let thread = DispatchQueue(label: "stagecast-sound", qos: .userInteractive)
        let pass = { (audio: AudioQueueRef, buffer: AudioQueueBufferRef, start: AudioTimeStamp?) -> Void in
            let sound = buffer.pointee.mAudioData.assumingMemoryBound(to: Int16.self)
            if !captures {
                stagecast_read(handle.client, sound)
                buffer.pointee.mAudioDataByteSize = bytes
            } else if buffer.pointee.mAudioDataByteSize == bytes {
                if let start, start.mFlags.contains(.hostTimeValid) {
                    let nowNs = stagecast_now_ns()
                    let ageS = AVAudioTime.seconds(forHostTime: mach_absolute_time()) - AVAudioTime.seconds(forHostTime: start.mHostTime)
                    stagecast_write_at(handle.client, sound, nowNs - Int64((ageS - 0.02) * 1e9))
                } else {
                    stagecast_write(handle.client, sound)
                }
            }
            AudioQueueEnqueueBuffer(audio, buffer, 0, nil)
        }
        let status =
            captures
            ? AudioQueueNewInputWithDispatchQueue(&queue, &format, 0, thread, { audio, buffer, start, _, _ in pass(audio, buffer, start.pointee) })
            : AudioQueueNewOutputWithDispatchQueue(&queue, &format, 0, thread, { audio, buffer in pass(audio, buffer, nil) })
        try check(status)
        for _ in 0..<Device.buffers {
            var buffer: AudioQueueBufferRef?
            try check(AudioQueueAllocateBuffer(queue!, bytes, &buffer))
            pass(queue!, buffer!, nil)
        }
        try check(AudioQueueStart(queue!, nil))
        if !captures {
            var latencyMs = Double(10 * Device.buffers)
            #if os(iOS)
                latencyMs += 1000 * AVAudioSession.sharedInstance().outputLatency
            #endif
            stagecast_set_output_latency(handle.client, Int32(latencyMs))
        }
    }

    deinit {
        if let queue { AudioQueueDispose(queue, true) }
        try? count(-1)
    }

    private func check(_ status: OSStatus) throws {
        if status != noErr { throw StagecastError(description: "the sound device failed with status \(status)") }
    }

    /// The app has one audio session, which must suit all of its devices.
    private func count(_ change: Int) throws {
        if captures { Device.microphones += change } else { Device.players += change }
        #if os(iOS)
            let session = AVAudioSession.sharedInstance()
            if Device.microphones + Device.players == 0 {
                try session.setActive(false, options: .notifyOthersOnDeactivation)
                return
            }
            if Device.microphones > 0 {
                try session.setCategory(.playAndRecord, mode: .default, options: [.defaultToSpeaker, .allowBluetooth])
            } else {
                try session.setCategory(.playback, mode: .default)
            }
            try session.setPreferredIOBufferDuration(0.01)
            try session.setActive(true)
        #endif
    }
}
