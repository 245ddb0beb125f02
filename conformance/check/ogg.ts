const HEADER_BYTES = 27;

/** Takes an Ogg stream in chunks, and gives out its packets. */
export function oggReader(onPacket: (packet: Buffer) => void): (chunk: Buffer) => void {
  let unread = Buffer.alloc(0);
  let segments: Buffer[] = [];
  return (chunk) => {
    unread = Buffer.concat([unread, chunk]);
    while (unread.length >= HEADER_BYTES) {
      let at = HEADER_BYTES + unread.readUInt8(HEADER_BYTES - 1);
      const lengths = unread.subarray(HEADER_BYTES, at);
      if (unread.length < lengths.reduce((sum, length) => sum + length, at)) return;
      for (const length of lengths) {
        segments.push(unread.subarray(at, at + length));
        at += length;
        if (length === 255) continue;
        onPacket(Buffer.concat(segments));
        segments = [];
      }
      unread = unread.subarray(at);
    }
  };
}
