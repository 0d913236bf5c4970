/* The devices of QEMU's mps2-an386: two timers, and a UART to a modem.
 *
 * A frame on the UART is SLIP (RFC 1055): the gateway's index in one byte, then a UDP payload.
 */
#ifndef BOARD_H
#define BOARD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define BOARD_TICKS_PER_MS 25000

void initialize_board(void);
/* It must be called at least every 171 s, as receive_frame does. */
uint64_t get_ticks(void);
void send_frame(unsigned gateway_index, const uint8_t *data, size_t length);
/* Sleep until a frame is complete, and return its length; or return 0 at `until_ticks`. A partial frame stays
 * in `frame` for the next call. */
size_t receive_frame(uint8_t *frame, size_t capacity, uint64_t until_ticks);

void fill_unused_stack(void);
/* The most stack that has been in use since fill_unused_stack. */
size_t measure_stack_bytes(void);

#endif
