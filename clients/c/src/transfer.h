/* One request of the sensor protocol, with block-wise transfer (RFC 7959) inside OSCORE.
 *
 * A payload is never whole in RAM. It is a list of segments, from which each block is copied when it is sent.
 */
#ifndef JF_TRANSFER_H
#define JF_TRANSFER_H

#include "coap.h"
#include "joulefed/sensor.h"

typedef struct {
    jf_error error;
    uint8_t code;
    jf_bytes payload; /* Of 2.04 and 4.09. */
} jf_reply;

/* Describe a request whose payload is the first `length` bytes of sensor->transfer.encoded. Before
 * jf_start_transfer, the caller may change `segments`, `first_row`, `expires_at_ms` and the reply's buffer.
 */
void jf_prepare_transfer(jf_sensor *sensor, unsigned gateway_index, const char *resource, size_t length);
jf_error jf_start_transfer(jf_sensor *sensor);

/* Both return true, and set `reply`, if the transfer has ended. */
bool jf_handle_transfer_timer(jf_sensor *sensor, jf_reply *reply);
bool jf_handle_transfer_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                                 jf_reply *reply);

#endif
