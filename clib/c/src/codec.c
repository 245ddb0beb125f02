/* The core's Opus, from libopus. A result takes the place of its input, and its length is returned, or 0 on failure. */
#include "client.h"
#include <opus.h>
#include <string.h>

#define STEREO 2
#define LONGEST_PACKET 1500

void sc_start_decoder(stagecast_client *client, int number) {
    if (!client->decoders[number]) client->decoders[number] = sc_allocate(opus_decoder_get_size(STEREO));
    opus_decoder_init(client->decoders[number], STAGECAST_SAMPLE_RATE, STEREO);
}

int sc_decode(stagecast_client *client, int number, void *bytes, size_t length, int most_samples, bool copy) {
    unsigned char packet[LONGEST_PACKET];
    if (length > sizeof packet) return 0;
    memcpy(packet, bytes, length);
    OpusDecoder *decoder = client->decoders[number];
    int samples = opus_decode(decoder, length ? packet : NULL, (opus_int32) length, bytes, most_samples, copy);
    return samples < 0 ? 0 : samples * STEREO * (int) sizeof(opus_int16);
}

void sc_start_encoder(stagecast_client *client, int bit_rate, int expected_loss_percent, int complexity) {
    if (!client->encoder) client->encoder = sc_allocate(opus_encoder_get_size(1));
    opus_encoder_init(client->encoder, STAGECAST_SAMPLE_RATE, 1, OPUS_APPLICATION_VOIP);
    opus_encoder_ctl(client->encoder, OPUS_SET_BITRATE(bit_rate));
    opus_encoder_ctl(client->encoder, OPUS_SET_SIGNAL(OPUS_SIGNAL_VOICE));
    opus_encoder_ctl(client->encoder, OPUS_SET_INBAND_FEC(1));
    opus_encoder_ctl(client->encoder, OPUS_SET_PACKET_LOSS_PERC(expected_loss_percent));
    opus_encoder_ctl(client->encoder, OPUS_SET_COMPLEXITY(complexity));
}

int sc_encode(stagecast_client *client, void *bytes, size_t length, int most_bytes) {
    opus_int16 sound[STAGECAST_WRITE_VALUES];
    if (length != sizeof sound) return 0;
    memcpy(sound, bytes, length);
    int packet_bytes = opus_encode(client->encoder, sound, STAGECAST_WRITE_VALUES, bytes, most_bytes);
    return packet_bytes < 0 ? 0 : packet_bytes;
}
