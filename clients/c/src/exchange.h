/* One protected message to the transfer's gateway, and its response: CoAP's retransmission (RFC 7252,
 * section 4), the negotiation of keys (RFC 8613, appendix B.2), and the change to a replacement gateway's
 * key.
 */
#ifndef JF_EXCHANGE_H
#define JF_EXCHANGE_H

#include "coap.h"
#include "joulefed/sensor.h"

typedef enum {
    JF_EXCHANGE_WAITING, /* The datagram was not an authentic response. */
    JF_EXCHANGE_RESEND,  /* The gateway has not executed the message. Send it again, under the new keys. */
    JF_EXCHANGE_ANSWERED,
    JF_EXCHANGE_FAILED
} jf_exchange_status;

typedef struct {
    jf_exchange_status status;
    jf_error error;
    jf_coap_message response; /* If answered, the decrypted message. */
} jf_exchange_result;

/* Call it before each message, but not before one is resent. */
void jf_reset_exchange(jf_sensor *sensor);
/* Write the outer message, and set `plaintext` to where the caller writes the inner one. */
jf_error jf_begin_message(jf_sensor *sensor, uint8_t **plaintext);
jf_error jf_send_message(jf_sensor *sensor, uint8_t *plaintext, size_t length);

uint64_t jf_get_exchange_timer(const jf_sensor *sensor);
/* Retransmit if that is due. Returns JF_ERROR_TIMEOUT once the exchange or the transfer has expired. */
jf_error jf_handle_exchange_timer(jf_sensor *sensor);
void jf_handle_exchange_datagram(jf_sensor *sensor, unsigned gateway_index, uint8_t *data, size_t length,
                                 jf_exchange_result *result);

#endif
